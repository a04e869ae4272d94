/** Connects the replicated queue and the git mirror to a code host. */
@NullMarked
package io.mergeq.coordinator.pullrequests;

import org.jspecify.annotations.NullMarked;
