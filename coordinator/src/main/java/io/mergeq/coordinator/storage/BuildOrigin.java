package io.mergeq.coordinator.storage;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.mergeq.core.model.QueueName;
import java.nio.charset.StandardCharsets;

/** The queue of a build or a run, and the event that funded it. The default queue's are not stored, and have the sequence 0. */
public record BuildOrigin(QueueName queue, long eventSequence) {
    static final BuildOrigin DEFAULT = new BuildOrigin(QueueName.DEFAULT, 0);

    byte[] encodeRow() {
        return Bytes.concat(Longs.toByteArray(eventSequence), queue.value().getBytes(StandardCharsets.UTF_8));
    }

    static BuildOrigin decodeRow(byte[] row) {
        return new BuildOrigin(
                new QueueName(new String(row, Long.BYTES, row.length - Long.BYTES, StandardCharsets.UTF_8)),
                Longs.fromByteArray(row));
    }
}
