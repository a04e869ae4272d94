/** Lands changes on the git remote, on a thread of its own. */
@NullMarked
package io.mergeq.coordinator.landing;

import org.jspecify.annotations.NullMarked;
