/** Starts and stops the services of each queue and repository, as the replicated state adds and removes queues. */
@NullMarked
package io.mergeq.coordinator.queues;

import org.jspecify.annotations.NullMarked;
