package io.mergeq.coordinator.lease;

import io.mergeq.protocol.session.CoordinatorMessage;

/** The sending side of one worker's stream. Messages may be lost. */
public interface WorkerStream {
    void sendMessage(CoordinatorMessage message);
}
