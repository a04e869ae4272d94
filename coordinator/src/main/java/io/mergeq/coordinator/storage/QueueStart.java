package io.mergeq.coordinator.storage;

import java.nio.ByteBuffer;

/**
 * Where the history of a queue starts. Whatever has its name before that belongs to a removed queue, possibly of another repository.
 *
 * @param queueIndex the {@link FinalChangeSummary#queueIndex} of its first final change
 */
public record QueueStart(long eventSequence, long queueIndex) {
    static final QueueStart FIRST = new QueueStart(0, 0);

    byte[] encodeRow() {
        return ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(eventSequence)
                .putLong(queueIndex)
                .array();
    }

    static QueueStart decodeRow(byte[] row) {
        ByteBuffer buffer = ByteBuffer.wrap(row);
        return new QueueStart(buffer.getLong(), buffer.getLong());
    }
}
