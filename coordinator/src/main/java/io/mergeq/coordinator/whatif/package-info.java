/** Replays the history of the cluster at other budgets, in a separate process. */
@NullMarked
package io.mergeq.coordinator.whatif;

import org.jspecify.annotations.NullMarked;
