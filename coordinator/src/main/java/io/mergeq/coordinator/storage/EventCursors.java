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
    static final EventCursors INITIAL = new EventCursors(new TreeMap<>(Map.of(0L, Long.MAX_VALUE)), Map.of());

    private final NavigableMap<Long, Long> lastSequencesByOffset;

    /** Lowers the last valid sequence of an epoch that ended with uncommitted entries, whose sequences a lost majority also used. */
    private final Map<Long, Long> committedSequencesByOffset;

    private EventCursors(NavigableMap<Long, Long> lastSequencesByOffset, Map<Long, Long> committedSequencesByOffset) {
        this.committedSequencesByOffset = committedSequencesByOffset;
        this.lastSequencesByOffset = lastSequencesByOffset;
    }

    public long toCursor(long sequence) {
        return lastSequencesByOffset.lastKey() + sequence;
    }

    /** Returns the sequence of a non-negative {@code cursor}. */
    public long toSequence(long cursor) throws CursorExpiredException {
        Map.Entry<Long, Long> epoch = Objects.requireNonNull(lastSequencesByOffset.floorEntry(cursor));
        long lastSequence = epoch.getValue() == Long.MAX_VALUE
                ? Long.MAX_VALUE
                : committedSequencesByOffset.getOrDefault(epoch.getKey(), epoch.getValue());
        if (cursor - epoch.getKey() > lastSequence) {
            throw new CursorExpiredException(
                    "cursor " + cursor
                            + " follows events that a restore discarded; the restored log continues from cursor "
                            + toCursor(lastSequence),
                    lastSequence + 1);
        }
        return cursor - epoch.getKey();
    }

    /** Starts an epoch after {@code lastSequence}. No log has 1,000 events per millisecond, and cursors stay below 2^53. */
    EventCursors withNewEpoch(long timeMs, long lastSequence, long committedSequence) {
        Map<Long, Long> committedSequences = new TreeMap<>(committedSequencesByOffset);
        if (committedSequence < lastSequence) {
            committedSequences.put(lastSequencesByOffset.lastKey(), committedSequence);
        }
        NavigableMap<Long, Long> epochs = new TreeMap<>(lastSequencesByOffset);
        epochs.put(epochs.lastKey(), lastSequence);
        epochs.put(Math.max(timeMs * 1_000, toCursor(lastSequence) + 1), Long.MAX_VALUE);
        return new EventCursors(epochs, committedSequences);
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
        return new EventCursors(epochs, committedSequencesByOffset);
    }

    byte[] encodeRow() {
        return encodeSequences(lastSequencesByOffset);
    }

    byte[] encodeCommittedRow() {
        return encodeSequences(committedSequencesByOffset);
    }

    static EventCursors decodeRows(byte[] row, byte[] committedRow) {
        return new EventCursors(decodeSequences(row), decodeSequences(committedRow));
    }

    private static byte[] encodeSequences(Map<Long, Long> sequencesByOffset) {
        ByteBuffer row = ByteBuffer.allocate(2 * Long.BYTES * sequencesByOffset.size());
        sequencesByOffset.forEach((offset, sequence) -> row.putLong(offset).putLong(sequence));
        return row.array();
    }

    private static NavigableMap<Long, Long> decodeSequences(byte[] bytes) {
        NavigableMap<Long, Long> sequencesByOffset = new TreeMap<>();
        for (ByteBuffer row = ByteBuffer.wrap(bytes); row.hasRemaining(); ) {
            sequencesByOffset.put(row.getLong(), row.getLong());
        }
        return sequencesByOffset;
    }
}
