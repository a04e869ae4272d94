/** Sends outgoing webhooks from the leader, at least once, from a replicated cursor for each receiver. */
@NullMarked
package io.mergeq.coordinator.notifications;

import org.jspecify.annotations.NullMarked;
