/** Computes explanations, statistics and search results from copies of the state, outside the state thread. */
@NullMarked
package io.mergeq.coordinator.reporting;

import org.jspecify.annotations.NullMarked;
