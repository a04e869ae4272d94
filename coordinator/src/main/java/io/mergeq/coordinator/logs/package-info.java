/** Stores and serves build logs, outside the replicated log and the state thread. */
@NullMarked
package io.mergeq.coordinator.logs;

import org.jspecify.annotations.NullMarked;
