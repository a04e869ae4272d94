/** The fixed-probability policies that the default policy is compared with. */
@NullMarked
package io.mergeq.planner.baseline;

import org.jspecify.annotations.NullMarked;
