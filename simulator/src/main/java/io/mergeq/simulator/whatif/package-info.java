/** Replays a recorded history at other budgets. It infers a workload from results and durations, and reads no payload. */
@NullMarked
package io.mergeq.simulator.whatif;

import org.jspecify.annotations.NullMarked;
