package io.mergeq.protocol.storage;

import io.mergeq.core.attribution.AttributionCheck;
import io.mergeq.core.attribution.AttributionSnapshot;
import io.mergeq.core.attribution.DeferredFailure;
import io.mergeq.core.attribution.FailureStreak;
import io.mergeq.core.attribution.Fault;
import io.mergeq.core.attribution.Outage;
import io.mergeq.core.attribution.WorkerHealth;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.queue.ChangeId;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Converts the attribution state of a snapshot to and from a Protobuf message. */
final class AttributionSnapshotCodec {
    private AttributionSnapshotCodec() {}

    static AttributionProto.AttributionSnapshot encodeSnapshot(AttributionSnapshot snapshot) {
        var message = AttributionProto.AttributionSnapshot.newBuilder()
                .addAllChanges(snapshot.changes().stream()
                        .map(AttributionSnapshotCodec::encodeChange)
                        .toList())
                .addAllUncheckedChanges(ChangeCodec.encodeIds(snapshot.uncheckedChanges()))
                .addAllUnconfirmedChanges(ChangeCodec.encodeIds(snapshot.unconfirmedChanges()))
                .addAllRunningChecks(encodeChecks(snapshot.runningChecks()))
                .addAllPassedChecks(encodeChecks(snapshot.passedChecks()))
                .addAllPassFundingTimesMs(snapshot.passFundingTimesMs())
                .addAllQuarantines(snapshot.quarantines().stream()
                        .map(AttributionSnapshotCodec::encodeFault)
                        .toList())
                .setFarmStreak(encodeStreak(snapshot.farmStreak()))
                .setFailedCheckDurationMs(snapshot.failedCheckDurationMs())
                .setMeanPassDurationMs(snapshot.meanPassDurationMs())
                .setNextBaselineAtMs(snapshot.nextBaselineAtMs());
        new TreeMap<>(snapshot.workers())
                .forEach((name, health) -> message.addWorkersBuilder()
                        .setWorkerName(name)
                        .setLastPassedBuildId(health.lastPassedBuild().value())
                        .setStreak(encodeStreak(health.streak())));
        Optional.ofNullable(snapshot.mainlineFault())
                .map(AttributionSnapshotCodec::encodeFault)
                .ifPresent(message::setMainlineFault);
        Optional.ofNullable(snapshot.breakage())
                .map(MainlineCodec::encodeBreakage)
                .ifPresent(message::setBreakage);
        Outage outage = snapshot.outage();
        if (outage != null) {
            message.getOutageBuilder()
                    .setSinceMs(outage.sinceMs())
                    .setBuildId(outage.build().value())
                    .setPausesFunding(outage.pausesFunding());
        }
        return message.build();
    }

    static AttributionSnapshot decodeSnapshot(AttributionProto.AttributionSnapshot message) {
        var outage = message.getOutage();
        return new AttributionSnapshot(
                message.getChangesList().stream()
                        .map(AttributionSnapshotCodec::decodeChange)
                        .toList(),
                ChangeCodec.decodeIds(message.getUncheckedChangesList()),
                ChangeCodec.decodeIds(message.getUnconfirmedChangesList()),
                decodeChecks(message.getRunningChecksList()),
                decodeChecks(message.getPassedChecksList()),
                List.copyOf(message.getPassFundingTimesMsList()),
                message.getWorkersList().stream()
                        .collect(Collectors.toUnmodifiableMap(
                                AttributionProto.AttributionSnapshot.WorkerHealth::getWorkerName,
                                health -> new WorkerHealth(
                                        new BuildId(health.getLastPassedBuildId()), decodeStreak(health.getStreak())))),
                message.getQuarantinesList().stream()
                        .map(AttributionSnapshotCodec::decodeFault)
                        .toList(),
                message.hasMainlineFault() ? decodeFault(message.getMainlineFault()) : null,
                message.hasBreakage() ? MainlineCodec.decodeBreakage(message.getBreakage()) : null,
                message.hasOutage()
                        ? new Outage(outage.getSinceMs(), new BuildId(outage.getBuildId()), outage.getPausesFunding())
                        : null,
                decodeStreak(message.getFarmStreak()),
                message.getFailedCheckDurationMs(),
                message.getMeanPassDurationMs(),
                message.getNextBaselineAtMs());
    }

    private static AttributionProto.AttributionSnapshot.Change encodeChange(AttributionSnapshot.Change change) {
        var message = AttributionProto.AttributionSnapshot.Change.newBuilder()
                .setId(change.id().value())
                .setRequiredPassCount(change.requiredPassCount());
        DeferredFailure failure = change.deferredFailure();
        if (failure != null) {
            var failureMessage = message.getDeferredFailureBuilder()
                    .addAllConflictCandidates(ChangeCodec.encodeIds(failure.conflictCandidates()));
            Optional.ofNullable(failure.conflictsWith())
                    .map(ChangeId::value)
                    .ifPresent(failureMessage::setConflictsWith);
        }
        return message.build();
    }

    private static AttributionSnapshot.Change decodeChange(AttributionProto.AttributionSnapshot.Change message) {
        var failure = message.getDeferredFailure();
        ChangeId conflictsWith = failure.hasConflictsWith() ? new ChangeId(failure.getConflictsWith()) : null;
        return new AttributionSnapshot.Change(
                new ChangeId(message.getId()),
                message.getRequiredPassCount(),
                message.hasDeferredFailure()
                        ? new DeferredFailure(conflictsWith, ChangeCodec.decodeIds(failure.getConflictCandidatesList()))
                        : null);
    }

    private static List<AttributionProto.AttributionCheck> encodeChecks(List<AttributionCheck> checks) {
        return checks.stream()
                .map(check -> AttributionProto.AttributionCheck.newBuilder()
                        .setBuildId(check.build().value())
                        .setPurpose(
                                EnumCodec.convertEnum(check.purpose(), AttributionProto.AttributionCheck.Purpose.class))
                        .setWorkerName(check.workerName())
                        .setFundedAtMs(check.fundedAtMs())
                        .addAllTargets(check.targets())
                        .setTrigger(check.trigger().value())
                        .build())
                .toList();
    }

    private static List<AttributionCheck> decodeChecks(List<AttributionProto.AttributionCheck> messages) {
        return messages.stream()
                .map(message -> new AttributionCheck(
                        new BuildId(message.getBuildId()),
                        EnumCodec.convertEnum(message.getPurpose(), AttributionCheck.Purpose.class),
                        message.getWorkerName(),
                        message.getFundedAtMs(),
                        message.getTargetsList(),
                        new ChangeId(message.getTrigger())))
                .toList();
    }

    private static AttributionProto.Fault encodeFault(Fault fault) {
        return AttributionProto.Fault.newBuilder()
                .addAllTargets(fault.targets())
                .setTrigger(fault.trigger().value())
                .setBuildId(fault.build().value())
                .setWorkerName(fault.workerName())
                .setSinceMs(fault.sinceMs())
                .setNextCheckAtMs(fault.nextCheckAtMs())
                .build();
    }

    private static Fault decodeFault(AttributionProto.Fault message) {
        return new Fault(
                message.getTargetsList(),
                new ChangeId(message.getTrigger()),
                new BuildId(message.getBuildId()),
                message.getWorkerName(),
                message.getSinceMs(),
                message.getNextCheckAtMs());
    }

    private static AttributionProto.FailureStreak encodeStreak(FailureStreak streak) {
        return AttributionProto.FailureStreak.newBuilder()
                .setScore(streak.score())
                .addAllTargets(streak.targets())
                .build();
    }

    private static FailureStreak decodeStreak(AttributionProto.FailureStreak message) {
        return new FailureStreak(message.getScore(), message.getTargetsList());
    }
}
