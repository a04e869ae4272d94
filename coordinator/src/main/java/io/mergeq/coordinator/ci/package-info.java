/** Starts, follows and stops the runs on the team's CI. See docs/internals/architecture.md. */
@NullMarked
package io.mergeq.coordinator.ci;

import org.jspecify.annotations.NullMarked;
