/** The metrics of a run, for simulations and cluster replays alike. */
@NullMarked
package io.mergeq.simulator.metrics;

import org.jspecify.annotations.NullMarked;
