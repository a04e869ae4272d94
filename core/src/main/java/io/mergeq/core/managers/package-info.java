/** Applies submissions, controls, landings and the lifecycle of sessions, and passes each command to its manager. */
@NullMarked
package io.mergeq.core.managers;

import org.jspecify.annotations.NullMarked;
