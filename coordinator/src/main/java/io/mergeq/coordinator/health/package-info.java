/** Detects the faults that the queue's state does not show, and shares them among the coordinators. */
@NullMarked
package io.mergeq.coordinator.health;

import org.jspecify.annotations.NullMarked;
