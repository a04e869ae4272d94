/** Runs the planner on its own thread, against a copy of the queue. */
@NullMarked
package io.mergeq.coordinator.planning;

import org.jspecify.annotations.NullMarked;
