package io.mergeq.protocol.storage;

import io.mergeq.core.ControlLog;
import io.mergeq.core.FinalState;
import io.mergeq.core.HoldReason;
import io.mergeq.core.LandingPause;
import io.mergeq.core.QueueSnapshot;
import io.mergeq.core.SessionId;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Converts the pending state to and from bytes that hold a format version and a checksum. */
public final class SnapshotCodec {
    private SnapshotCodec() {}

    /** Encodes {@code snapshot}. Equal snapshots give equal bytes. */
    public static byte[] encodeSnapshot(QueueSnapshot snapshot) {
        var message = SnapshotProto.QueueSnapshot.newBuilder()
                .setQueueInitialized(snapshot.initialized())
                .setControlVersion(snapshot.controlLog().version())
                .addAllRecentControls(snapshot.controlLog().recentRequests().stream()
                        .map(CommandCodec::encodeControl)
                        .toList())
                .setTimeMs(snapshot.timeMs())
                .setNextSequence(snapshot.nextSequence())
                .setNextBuildId(snapshot.nextBuildId())
                .setLastConclusiveResultAtMs(snapshot.lastConclusiveResultAtMs())
                .setBudget(snapshot.budget())
                .setMainline(MainlineCodec.encodeSnapshot(snapshot.mainline()))
                .addAllDrainedWorkers(snapshot.drainedWorkers())
                .addAllOrphanedBuilds(BuildCodec.encodeRecords(snapshot.orphanedBuilds()));
        new TreeMap<>(snapshot.finalCounts())
                .forEach((state, count) -> message.addFinalCountsBuilder()
                        .setState(EnumCodec.convertEnum(state, SnapshotProto.QueueSnapshot.FinalCount.State.class))
                        .setCount(count));
        LandingPause pause = snapshot.landingPause();
        if (pause != null) {
            message.getLandingPauseBuilder()
                    .setActor(pause.actor())
                    .setReason(pause.reason())
                    .setPausedAtMs(pause.pausedAtMs());
        }
        snapshot.sessions().forEach(session -> message.addSessions(BuildCodec.encodeSession(session)));
        snapshot.closedSessions().forEach(session -> message.addClosedSessions(session.value()));
        snapshot.changes().forEach(change -> message.addChanges(encodeChange(change)));
        return Envelope.wrapMessage(message.build());
    }

    /** Decodes a snapshot, or throws a {@link StoredFormatException} that names {@code sourceName}. */
    public static QueueSnapshot decodeSnapshot(byte[] bytes, String sourceName) {
        var message = Envelope.unwrapMessage(bytes, SnapshotProto.QueueSnapshot.parser(), sourceName);
        Map<FinalState, Long> finalCounts = message.getFinalCountsList().stream()
                .collect(Collectors.toUnmodifiableMap(
                        count -> EnumCodec.convertEnum(count.getState(), FinalState.class),
                        SnapshotProto.QueueSnapshot.FinalCount::getCount));
        var pause = message.getLandingPause();
        return new QueueSnapshot(
                message.getQueueInitialized(),
                new ControlLog(
                        message.getControlVersion(),
                        message.getRecentControlsList().stream()
                                .map(CommandCodec::decodeControl)
                                .toList()),
                message.getTimeMs(),
                message.getNextSequence(),
                message.getNextBuildId(),
                message.getLastConclusiveResultAtMs(),
                message.getBudget(),
                finalCounts,
                message.hasLandingPause()
                        ? new LandingPause(pause.getActor(), pause.getReason(), pause.getPausedAtMs())
                        : null,
                message.getSessionsList().stream()
                        .map(BuildCodec::decodeSession)
                        .toList(),
                message.getClosedSessionsList().stream().map(SessionId::new).toList(),
                List.copyOf(message.getDrainedWorkersList()),
                MainlineCodec.decodeSnapshot(message.getMainline()),
                message.getChangesList().stream()
                        .map(SnapshotCodec::decodeChange)
                        .toList(),
                BuildCodec.decodeRecords(message.getOrphanedBuildsList()));
    }

    private static SnapshotProto.QueueSnapshot.Change encodeChange(QueueSnapshot.Change change) {
        var message = SnapshotProto.QueueSnapshot.Change.newBuilder()
                .setSubmission(ChangeCodec.encodeSubmission(change.submission()))
                .setSequence(change.sequence())
                .setAcceptedAtMs(change.acceptedAtMs())
                .setUrgent(change.urgent())
                .setFundedBuildCount(change.fundedBuildCount())
                .addAllBuilds(BuildCodec.encodeRecords(change.builds()));
        if (change.holdReason() != null) {
            message.setHoldReason(EnumCodec.convertEnum(change.holdReason(), MainlineProto.HoldReason.class));
        }
        return message.build();
    }

    private static QueueSnapshot.Change decodeChange(SnapshotProto.QueueSnapshot.Change message) {
        return new QueueSnapshot.Change(
                ChangeCodec.decodeSubmission(message.getSubmission()),
                message.getSequence(),
                message.getAcceptedAtMs(),
                message.getUrgent(),
                message.hasHoldReason() ? EnumCodec.convertEnum(message.getHoldReason(), HoldReason.class) : null,
                message.getFundedBuildCount(),
                BuildCodec.decodeRecords(message.getBuildsList()));
    }
}
