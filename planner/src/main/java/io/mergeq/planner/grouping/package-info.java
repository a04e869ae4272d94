/** The default policy under overload: it verifies changes in probes outside the queue, and lands the verified ones in groups. */
@NullMarked
package io.mergeq.planner.grouping;

import org.jspecify.annotations.NullMarked;
