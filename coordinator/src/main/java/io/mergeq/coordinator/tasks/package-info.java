/** Runs the blocking work of all queues on shared threads, so that an idle queue has none and a stalled one cannot take them all. */
@NullMarked
package io.mergeq.coordinator.tasks;

import org.jspecify.annotations.NullMarked;
