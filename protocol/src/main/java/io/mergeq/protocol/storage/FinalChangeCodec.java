package io.mergeq.protocol.storage;

import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.Submission;
import io.mergeq.core.model.Verdict;
import java.nio.ByteBuffer;
import java.util.List;

/** Converts final changes to and from history rows. The history store versions and checksums its rows. */
public final class FinalChangeCodec {
    private static final MessageMapper<Row, TypesProto.FinalChange> MAPPER =
            Mappers.createFactory().createMapper(Row.class, TypesProto.FinalChange.getDefaultInstance());

    private record Row(
            Submission submission,
            long sequence,
            long acceptedAtMs,
            long resolvedAtMs,
            Verdict verdict,
            List<BuildRecord> builds,
            QueueName queue) {}

    private FinalChangeCodec() {}

    public static byte[] encodeChange(FinalChange change) {
        ChangeOutcome outcome = change.outcome();
        return MAPPER.encodeValue(new Row(
                        change.toSubmission(),
                        outcome.sequence(),
                        outcome.acceptedAtMs(),
                        outcome.resolvedAtMs(),
                        outcome.verdict(),
                        outcome.builds(),
                        change.queue()))
                .toByteArray();
    }

    public static FinalChange decodeChange(byte[] bytes) {
        Row row = MAPPER.decodeMessage(
                Envelope.parseMessage(ByteBuffer.wrap(bytes), TypesProto.FinalChange.parser(), "final change"));
        Submission submission = row.submission();
        ChangeOutcome outcome = new ChangeOutcome(
                submission.spec(), row.sequence(), row.acceptedAtMs(), row.resolvedAtMs(), row.verdict(), row.builds());
        return new FinalChange(
                outcome, submission.payload(), submission.submitter(), submission.contentDigest(), row.queue());
    }
}
