/**
 * Shadow mode. The queue's mainline is an earlier commit of the host's, and each merge after it is a change. Landing a change
 * moves the queue's mainline to the commit that the host has already made, so nothing is pushed.
 */
@NullMarked
package io.mergeq.coordinator.shadow;

import org.jspecify.annotations.NullMarked;
