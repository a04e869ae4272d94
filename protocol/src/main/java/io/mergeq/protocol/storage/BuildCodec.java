package io.mergeq.protocol.storage;

import com.google.protobuf.ByteString;
import io.mergeq.core.ledger.BuildCompletion;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildRecord;
import io.mergeq.core.ledger.BuildReport;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.ledger.BuildSpec;
import io.mergeq.core.ledger.CancelReason;
import io.mergeq.core.ledger.JobClaim;
import io.mergeq.core.ledger.MergeFailure;
import io.mergeq.core.ledger.SessionId;
import io.mergeq.core.ledger.WorkerSession;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeList;
import io.mergeq.core.queue.FailureReason;
import io.mergeq.core.queue.SequenceSet;
import java.util.List;

/** Converts builds and worker sessions to and from Protobuf messages. */
public final class BuildCodec {
    private BuildCodec() {}

    public static TypesProto.BuildReport encodeReport(BuildReport report) {
        var message = TypesProto.BuildReport.newBuilder()
                .setResult(EnumCodec.convertEnum(report.result(), TypesProto.BuildReport.Result.class))
                .addAllFailedTargets(report.failedTargets())
                .setMessage(report.message());
        MergeFailure failure = report.mergeFailure();
        if (failure != null) {
            message.getMergeFailureBuilder()
                    .setChange(failure.change().value())
                    .setReason(EnumCodec.convertEnum(failure.reason(), TypesProto.Verdict.Failed.Reason.class));
        }
        return message.build();
    }

    public static BuildReport decodeReport(TypesProto.BuildReport message) {
        var failure = message.getMergeFailure();
        return new BuildReport(
                EnumCodec.convertEnum(message.getResult(), BuildResult.class),
                message.getFailedTargetsList(),
                message.getMessage(),
                message.hasMergeFailure()
                        ? new MergeFailure(
                                new ChangeId(failure.getChange()),
                                EnumCodec.convertEnum(failure.getReason(), FailureReason.class))
                        : null);
    }

    static TypesProto.BuildSpec encodeSpec(BuildSpec spec) {
        var message = TypesProto.BuildSpec.newBuilder()
                .setId(spec.id().value())
                .setHead(spec.head().value())
                .setKind(EnumCodec.convertEnum(spec.kind(), TypesProto.BuildKind.class))
                .setOrdinal(spec.ordinal())
                .addAllAssumesLanded(encodeIds(spec.assumesLanded()))
                .addAllAssumesLandedSequences(encodeSequences(spec.assumesLanded()))
                .addAllAssumesNotLanded(encodeIds(spec.assumesNotLanded()))
                .addAllAssumesNotLandedSequences(encodeSequences(spec.assumesNotLanded()))
                .setMainlineLength(spec.mainlineLength())
                .setSession(spec.session().value())
                .setWorkerName(spec.workerName())
                .setFundedAtMs(spec.fundedAtMs());
        if (spec.mainlineCommit() != null) {
            message.setMainlineCommit(spec.mainlineCommit());
        }
        return message.build();
    }

    static BuildSpec decodeSpec(TypesProto.BuildSpec message) {
        return new BuildSpec(
                new BuildId(message.getId()),
                new ChangeId(message.getHead()),
                EnumCodec.convertEnum(message.getKind(), BuildKind.class),
                message.getOrdinal(),
                decodeChanges(message.getAssumesLandedList(), message.getAssumesLandedSequencesList()),
                decodeChanges(message.getAssumesNotLandedList(), message.getAssumesNotLandedSequencesList()),
                message.getMainlineLength(),
                new SessionId(message.getSession()),
                message.getWorkerName(),
                message.getFundedAtMs(),
                message.hasMainlineCommit() ? message.getMainlineCommit() : null);
    }

    static List<TypesProto.BuildRecord> encodeRecords(List<BuildRecord> records) {
        return records.stream().map(BuildCodec::encodeRecord).toList();
    }

    static List<BuildRecord> decodeRecords(List<TypesProto.BuildRecord> messages) {
        return messages.stream().map(BuildCodec::decodeRecord).toList();
    }

    static TypesProto.WorkerSession encodeSession(WorkerSession session) {
        var message = TypesProto.WorkerSession.newBuilder()
                .setId(session.id().value())
                .setWorkerName(session.workerName())
                .setSlotCount(session.slotCount())
                .setLeaseMs(session.leaseMs())
                .setSuspected(session.suspected());
        if (session.claim() != null) {
            message.setClaim(encodeClaim(session.claim()));
        }
        return message.build();
    }

    static TypesProto.JobClaim encodeClaim(JobClaim claim) {
        var message = TypesProto.JobClaim.newBuilder().setId(claim.id());
        if (claim.url() != null) {
            message.setUrl(claim.url());
        }
        return message.build();
    }

    static JobClaim decodeClaim(TypesProto.JobClaim message) {
        return new JobClaim(message.getId(), message.hasUrl() ? message.getUrl() : null);
    }

    static WorkerSession decodeSession(TypesProto.WorkerSession message) {
        return new WorkerSession(
                new SessionId(message.getId()),
                message.getWorkerName(),
                message.getSlotCount(),
                message.getLeaseMs(),
                message.getSuspected(),
                message.hasClaim() ? decodeClaim(message.getClaim()) : null);
    }

    private static TypesProto.BuildRecord encodeRecord(BuildRecord record) {
        var message = TypesProto.BuildRecord.newBuilder()
                .setSpec(encodeSpec(record.spec()))
                .addAllContradictedTargets(record.contradictedTargets());
        if (record.cancelReason() != null) {
            message.setCancelReason(EnumCodec.convertEnum(record.cancelReason(), TypesProto.CancelReason.class));
        }
        if (record.jobUrl() != null) {
            message.setJobUrl(record.jobUrl());
        }
        BuildCompletion completion = record.completion();
        if (completion != null) {
            message.getCompletionBuilder()
                    .setReport(encodeReport(completion.report()))
                    .setFinishedAtMs(completion.finishedAtMs())
                    .setAttributable(completion.attributable());
        }
        return message.build();
    }

    private static BuildRecord decodeRecord(TypesProto.BuildRecord message) {
        return new BuildRecord(
                decodeSpec(message.getSpec()),
                message.hasCancelReason() ? EnumCodec.convertEnum(message.getCancelReason(), CancelReason.class) : null,
                message.hasCompletion() ? decodeCompletion(message.getCompletion()) : null,
                message.getContradictedTargetsList(),
                message.hasJobUrl() ? message.getJobUrl() : null);
    }

    private static BuildCompletion decodeCompletion(TypesProto.BuildCompletion message) {
        return new BuildCompletion(
                decodeReport(message.getReport()), message.getFinishedAtMs(), message.getAttributable());
    }

    private static List<String> encodeIds(ChangeList changes) {
        return changes instanceof ChangeList.Ids list ? ChangeCodec.encodeIds(list.ids()) : List.of();
    }

    private static List<ByteString> encodeSequences(ChangeList changes) {
        return changes instanceof ChangeList.Sequences list
                ? list.segments().stream()
                        .map(segment -> ByteString.copyFrom(segment.toBytes()))
                        .toList()
                : List.of();
    }

    private static ChangeList decodeChanges(List<String> ids, List<ByteString> segments) {
        return segments.isEmpty()
                ? new ChangeList.Ids(ChangeCodec.decodeIds(ids))
                : new ChangeList.Sequences(segments.stream()
                        .map(bytes -> SequenceSet.fromBytes(bytes.asReadOnlyByteBuffer()))
                        .toList());
    }
}
