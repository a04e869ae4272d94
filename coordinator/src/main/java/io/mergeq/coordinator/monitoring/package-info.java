/** Prometheus metrics and the operator's log, derived from the queue's state and events. */
@NullMarked
package io.mergeq.coordinator.monitoring;

import org.jspecify.annotations.NullMarked;
