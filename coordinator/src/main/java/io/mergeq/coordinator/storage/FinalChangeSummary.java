package io.mergeq.coordinator.storage;

import com.google.protobuf.InvalidProtocolBufferException;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.QueueName;
import io.mergeq.protocol.storage.HistoryProto;

/**
 * What a list shows of a final change. Its size does not depend on the number of targets or builds.
 *
 * @param index the number of changes that became final before this one
 * @param queueIndex the number of those that were in a queue of the same name
 */
public record FinalChangeSummary(
        long index,
        QueueName queue,
        long queueIndex,
        ChangeId id,
        FinalState state,
        long sequence,
        String author,
        String title,
        long acceptedAtMs,
        long resolvedAtMs,
        int targetCount,
        long admissionDelayMs) {
    /** The {@code index} of a change that was found by its id. */
    private static final long UNKNOWN_INDEX = -1;

    /** Summarizes a change that was found by its id, and so has no known indexes. */
    public static FinalChangeSummary fromChange(FinalChange change) {
        return fromChange(change, UNKNOWN_INDEX, UNKNOWN_INDEX);
    }

    static FinalChangeSummary fromChange(FinalChange change, long index, long queueIndex) {
        ChangeOutcome outcome = change.outcome();
        ChangeSpec spec = outcome.spec();
        return new FinalChangeSummary(
                index,
                change.queue(),
                queueIndex,
                spec.id(),
                outcome.verdict().state(),
                outcome.sequence(),
                spec.author(),
                spec.title(),
                outcome.acceptedAtMs(),
                outcome.resolvedAtMs(),
                spec.targets().size(),
                spec.admissionDelayMs());
    }

    /** Returns the time from when the change qualified until its verdict. */
    public long getLatencyMs() {
        return resolvedAtMs - acceptedAtMs + admissionDelayMs;
    }

    byte[] encodeSummary() {
        return HistoryProto.FinalChangeSummary.newBuilder()
                .setIndex(index)
                .setQueue(queue.equals(QueueName.DEFAULT) ? "" : queue.value())
                .setOtherQueueCount(index - queueIndex)
                .setId(id.value())
                .setSequence(sequence)
                .setAuthor(author)
                .setTitle(title)
                .setAcceptedAtMs(acceptedAtMs)
                .setResolvedAtMs(resolvedAtMs)
                .setTargetCount(targetCount)
                .setAdmissionDelayMs(admissionDelayMs)
                .build()
                .toByteArray();
    }

    static FinalChangeSummary decodeSummary(byte[] value, FinalState state) {
        try {
            var row = HistoryProto.FinalChangeSummary.parseFrom(value);
            return new FinalChangeSummary(
                    row.getIndex(),
                    row.getQueue().isEmpty() ? QueueName.DEFAULT : new QueueName(row.getQueue()),
                    row.getIndex() - row.getOtherQueueCount(),
                    new ChangeId(row.getId()),
                    state,
                    row.getSequence(),
                    row.getAuthor(),
                    row.getTitle(),
                    row.getAcceptedAtMs(),
                    row.getResolvedAtMs(),
                    row.getTargetCount(),
                    row.getAdmissionDelayMs());
        } catch (InvalidProtocolBufferException exception) {
            throw new StorageException("a change's summary in the history is corrupt", exception);
        }
    }
}
