/** Workloads, virtual-time runs and the history checker. */
@NullMarked
package io.mergeq.simulator;

import org.jspecify.annotations.NullMarked;
