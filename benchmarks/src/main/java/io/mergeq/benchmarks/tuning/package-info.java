/** Compares and tunes the parameters of the default policy in the simulator. */
@NullMarked
package io.mergeq.benchmarks.tuning;

import org.jspecify.annotations.NullMarked;
