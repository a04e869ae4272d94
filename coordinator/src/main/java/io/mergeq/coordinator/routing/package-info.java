/** Batches commands and routes them to the leader. */
@NullMarked
package io.mergeq.coordinator.routing;

import org.jspecify.annotations.NullMarked;
