/** Benchmarks of the planner, and the baselines that it is compared with. */
@NullMarked
package io.mergeq.benchmarks.planner;

import org.jspecify.annotations.NullMarked;
