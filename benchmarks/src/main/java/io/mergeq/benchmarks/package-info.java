/** Benchmarks, which {@code benchmarks/run} starts by the names in {@code benchmarks/registry.txt}. */
@NullMarked
package io.mergeq.benchmarks;

import org.jspecify.annotations.NullMarked;
