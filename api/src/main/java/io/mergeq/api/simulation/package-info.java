/** The ground truth of simulated changes. Executors and checkers read it; the planner cannot. */
@NullMarked
package io.mergeq.api.simulation;

import org.jspecify.annotations.NullMarked;
