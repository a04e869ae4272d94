package io.mergeq.coordinator.storage;

import io.mergeq.core.event.QueueEvent;

/**
 * One row of the event log.
 *
 * @param sequence counts events from 1 without gaps, and is the same on every replica
 * @param timeMs the queue's clock at the transition that emitted {@code event}
 */
public record LoggedEvent(long sequence, long timeMs, QueueEvent event) {}
