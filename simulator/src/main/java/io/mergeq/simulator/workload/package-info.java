/** Workloads and their file format. */
@NullMarked
package io.mergeq.simulator.workload;

import org.jspecify.annotations.NullMarked;
