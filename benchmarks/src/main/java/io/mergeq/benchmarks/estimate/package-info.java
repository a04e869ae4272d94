/** Measures the error of estimated land times. */
@NullMarked
package io.mergeq.benchmarks.estimate;

import org.jspecify.annotations.NullMarked;
