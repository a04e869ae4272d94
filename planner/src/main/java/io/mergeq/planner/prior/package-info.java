/** Rates and durations learned from final changes. */
@NullMarked
package io.mergeq.planner.prior;

import org.jspecify.annotations.NullMarked;
