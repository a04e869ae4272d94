package io.mergeq.protocol.storage;

import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeOutcome;
import io.mergeq.core.queue.FailureReason;
import io.mergeq.core.queue.FinalChange;
import io.mergeq.core.queue.Submission;
import io.mergeq.core.queue.Verdict;
import java.nio.ByteBuffer;
import java.util.Optional;

/** Converts final changes to and from history rows. The history store versions and checksums its rows. */
public final class FinalChangeCodec {
    private FinalChangeCodec() {}

    public static byte[] encodeChange(FinalChange change) {
        ChangeOutcome outcome = change.outcome();
        return TypesProto.FinalChange.newBuilder()
                .setSubmission(ChangeCodec.encodeSubmission(change.toSubmission()))
                .setSequence(outcome.sequence())
                .setAcceptedAtMs(outcome.acceptedAtMs())
                .setResolvedAtMs(outcome.resolvedAtMs())
                .setVerdict(encodeVerdict(outcome.verdict()))
                .addAllBuilds(BuildCodec.encodeRecords(outcome.builds()))
                .build()
                .toByteArray();
    }

    public static FinalChange decodeChange(byte[] bytes) {
        var message = Envelope.parseMessage(ByteBuffer.wrap(bytes), TypesProto.FinalChange.parser(), "final change");
        Submission submission = ChangeCodec.decodeSubmission(message.getSubmission());
        ChangeOutcome outcome = new ChangeOutcome(
                submission.spec(),
                message.getSequence(),
                message.getAcceptedAtMs(),
                message.getResolvedAtMs(),
                decodeVerdict(message.getVerdict()),
                BuildCodec.decodeRecords(message.getBuildsList()));
        return new FinalChange(outcome, submission.payload(), submission.submitter(), submission.contentDigest());
    }

    static TypesProto.Verdict encodeVerdict(Verdict verdict) {
        var message = TypesProto.Verdict.newBuilder();
        if (verdict instanceof Verdict.Landed landed) {
            message.getLandedBuilder().setBuildId(landed.build().value()).setMainlineIndex(landed.mainlineIndex());
            Optional.ofNullable(landed.commit()).ifPresent(message.getLandedBuilder()::setCommit);
        } else if (verdict instanceof Verdict.Failed failed) {
            var failure = message.getFailedBuilder()
                    .setReason(EnumCodec.convertEnum(failed.reason(), TypesProto.Verdict.Failed.Reason.class))
                    .setMessage(failed.message())
                    .addAllConflictCandidates(ChangeCodec.encodeIds(failed.conflictCandidates()));
            if (failed.build() != null) {
                failure.setBuildId(failed.build().value());
            }
            if (failed.target() != null) {
                failure.setTarget(failed.target());
            }
            if (failed.conflictsWith() != null) {
                failure.setConflictsWith(failed.conflictsWith().value());
            }
        } else if (verdict instanceof Verdict.Cancelled cancelled) {
            message.getCancelledBuilder().setActor(cancelled.actor());
            if (cancelled.supersededBy() != null) {
                message.getCancelledBuilder()
                        .setSupersededBy(cancelled.supersededBy().value());
            }
        } else {
            throw new IllegalArgumentException("unsupported verdict " + verdict);
        }
        return message.build();
    }

    static Verdict decodeVerdict(TypesProto.Verdict message) {
        return switch (message.getTypeCase()) {
            case LANDED -> {
                var landed = message.getLanded();
                yield new Verdict.Landed(
                        new BuildId(landed.getBuildId()),
                        landed.getMainlineIndex(),
                        landed.hasCommit() ? landed.getCommit() : null);
            }
            case FAILED -> {
                var failed = message.getFailed();
                yield new Verdict.Failed(
                        EnumCodec.convertEnum(failed.getReason(), FailureReason.class),
                        failed.getMessage(),
                        failed.hasBuildId() ? new BuildId(failed.getBuildId()) : null,
                        failed.hasTarget() ? failed.getTarget() : null,
                        failed.hasConflictsWith() ? new ChangeId(failed.getConflictsWith()) : null,
                        ChangeCodec.decodeIds(failed.getConflictCandidatesList()));
            }
            case CANCELLED -> {
                var cancelled = message.getCancelled();
                yield new Verdict.Cancelled(
                        cancelled.getActor(),
                        cancelled.hasSupersededBy() ? new ChangeId(cancelled.getSupersededBy()) : null);
            }
            case TYPE_NOT_SET ->
                throw new StoredFormatException("verdict has a type that this release does not support");
        };
    }
}
