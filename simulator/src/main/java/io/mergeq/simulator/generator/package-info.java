/** Synthetic workloads, generated from a description of the load and a seed. */
@NullMarked
package io.mergeq.simulator.generator;

import org.jspecify.annotations.NullMarked;
