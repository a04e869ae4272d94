/** The time with which the leader stamps log entries. */
@NullMarked
package io.mergeq.coordinator.clock;

import org.jspecify.annotations.NullMarked;
