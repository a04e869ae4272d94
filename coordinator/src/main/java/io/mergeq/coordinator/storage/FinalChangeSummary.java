package io.mergeq.coordinator.storage;

import com.google.protobuf.InvalidProtocolBufferException;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeOutcome;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.FinalState;
import io.mergeq.protocol.storage.HistoryProto;

/**
 * What a list shows of a final change. Its size does not depend on the number of targets or builds.
 *
 * @param index the number of changes that became final before this one
 */
public record FinalChangeSummary(
        long index,
        ChangeId id,
        FinalState state,
        long sequence,
        String author,
        String title,
        long acceptedAtMs,
        long resolvedAtMs,
        int targetCount) {
    /** The {@code index} of a change that was found by its id. */
    public static final long UNKNOWN_INDEX = -1;

    public static FinalChangeSummary fromOutcome(ChangeOutcome outcome, long index) {
        ChangeSpec spec = outcome.spec();
        return new FinalChangeSummary(
                index,
                spec.id(),
                outcome.verdict().state(),
                outcome.sequence(),
                spec.author(),
                spec.title(),
                outcome.acceptedAtMs(),
                outcome.resolvedAtMs(),
                spec.targets().size());
    }

    byte[] encodeSummary() {
        return HistoryProto.FinalChangeSummary.newBuilder()
                .setIndex(index)
                .setId(id.value())
                .setSequence(sequence)
                .setAuthor(author)
                .setTitle(title)
                .setAcceptedAtMs(acceptedAtMs)
                .setResolvedAtMs(resolvedAtMs)
                .setTargetCount(targetCount)
                .build()
                .toByteArray();
    }

    static FinalChangeSummary decodeSummary(byte[] value, FinalState state) {
        try {
            var row = HistoryProto.FinalChangeSummary.parseFrom(value);
            return new FinalChangeSummary(
                    row.getIndex(),
                    new ChangeId(row.getId()),
                    state,
                    row.getSequence(),
                    row.getAuthor(),
                    row.getTitle(),
                    row.getAcceptedAtMs(),
                    row.getResolvedAtMs(),
                    row.getTargetCount());
        } catch (InvalidProtocolBufferException exception) {
            throw new StorageException("a change's summary in the history is corrupt", exception);
        }
    }
}
