/** Estimates when a pending change lands, from the queue's state and recent outcomes. */
@NullMarked
package io.mergeq.planner.estimate;

import org.jspecify.annotations.NullMarked;
