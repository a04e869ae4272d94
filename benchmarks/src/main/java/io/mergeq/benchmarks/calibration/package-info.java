/** Measures how well the outcome model predicts. */
@NullMarked
package io.mergeq.benchmarks.calibration;

import org.jspecify.annotations.NullMarked;
