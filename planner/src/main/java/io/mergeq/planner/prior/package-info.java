/** Rates and durations learned from final changes. They are a pure function of the sequence of outcomes. */
@NullMarked
package io.mergeq.planner.prior;

import org.jspecify.annotations.NullMarked;
