package io.mergeq.coordinator.storage;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Converts between event sequences and the cursors that clients see. A recovery or restore reuses the sequences of the events that it
 * discards, so each starts an epoch whose cursors are the sequence plus a new offset. A cursor of an earlier epoch
 * stays valid only if its event was kept.
 */
public final class EventCursors {
    static final EventCursors INITIAL = new EventCursors(new TreeMap<>(Map.of(0L, Long.MAX_VALUE)));

    private final NavigableMap<Long, Long> lastSequencesByOffset;

    private EventCursors(NavigableMap<Long, Long> lastSequencesByOffset) {
        this.lastSequencesByOffset = lastSequencesByOffset;
    }

    public long toCursor(long sequence) {
        return lastSequencesByOffset.lastKey() + sequence;
    }

    /** Returns the sequence of a non-negative {@code cursor}. */
    public long toSequence(long cursor) throws CursorExpiredException {
        Map.Entry<Long, Long> epoch = Objects.requireNonNull(lastSequencesByOffset.floorEntry(cursor));
        if (cursor - epoch.getKey() > epoch.getValue()) {
            throw new CursorExpiredException(
                    "cursor " + cursor
                            + " follows events that a restore discarded; the restored log continues from cursor "
                            + toCursor(epoch.getValue()),
                    epoch.getValue() + 1);
        }
        return cursor - epoch.getKey();
    }

    /** Starts an epoch after {@code lastSequence}. No log has 1,000 events per millisecond, and cursors stay below 2^53. */
    EventCursors withNewEpoch(long timeMs, long lastSequence) {
        NavigableMap<Long, Long> epochs = new TreeMap<>(lastSequencesByOffset);
        epochs.put(epochs.lastKey(), lastSequence);
        epochs.put(Math.max(timeMs * 1_000, toCursor(lastSequence) + 1), Long.MAX_VALUE);
        return new EventCursors(epochs);
    }

    /** Discards the epochs that have no event up to {@code lastSequence}. A checkpoint can hold later ones than its snapshot. */
    EventCursors truncateEpochs(long lastSequence) {
        NavigableMap<Long, Long> epochs = new TreeMap<>();
        for (Map.Entry<Long, Long> epoch : lastSequencesByOffset.entrySet()) {
            boolean isLast = epoch.getValue() >= lastSequence;
            epochs.put(epoch.getKey(), isLast ? Long.MAX_VALUE : epoch.getValue());
            if (isLast) {
                break;
            }
        }
        return new EventCursors(epochs);
    }

    byte[] encodeRow() {
        ByteBuffer row = ByteBuffer.allocate(2 * Long.BYTES * lastSequencesByOffset.size());
        lastSequencesByOffset.forEach(
                (offset, lastSequence) -> row.putLong(offset).putLong(lastSequence));
        return row.array();
    }

    static EventCursors decodeRow(byte[] bytes) {
        NavigableMap<Long, Long> epochs = new TreeMap<>();
        for (ByteBuffer row = ByteBuffer.wrap(bytes); row.hasRemaining(); ) {
            epochs.put(row.getLong(), row.getLong());
        }
        return new EventCursors(epochs);
    }
}
