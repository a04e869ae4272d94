/** Benchmarks that drive a cluster of real processes through its HTTP API. They read {@code /proc}, so they need Linux. */
@NullMarked
package io.mergeq.benchmarks.cluster;

import org.jspecify.annotations.NullMarked;
