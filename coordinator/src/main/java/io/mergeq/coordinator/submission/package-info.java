/** Runs branch submissions and the cleanup of their pins off the state thread. */
@NullMarked
package io.mergeq.coordinator.submission;

import org.jspecify.annotations.NullMarked;
