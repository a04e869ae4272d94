package io.mergeq.protocol.storage;

import com.google.common.collect.Iterables;
import com.google.common.io.ByteSource;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import io.mergeq.core.ControlLog;
import io.mergeq.core.QueueSnapshot;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.attribution.AttributionSnapshot;
import io.mergeq.core.ledger.SessionId;
import io.mergeq.core.mainline.HoldReason;
import io.mergeq.core.queue.FinalState;
import io.mergeq.core.queue.LandingPause;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Converts the pending state to and from an {@link Envelope}, one change at a time. Under rules version 1, each build repeats the
 * ids of its dependencies, so the encoded state can be ten times larger than the state on the heap.
 */
public final class SnapshotCodec {
    private static final int READ_BUFFER_BYTES = 64 << 10;

    private SnapshotCodec() {}

    /** Writes {@code snapshot} to {@code output}, which stays open. Equal snapshots give equal bytes. */
    public static void writeSnapshot(QueueSnapshot snapshot, OutputStream output) throws IOException {
        var changeParts = Iterables.transform(
                snapshot.changes(),
                change -> SnapshotProto.QueueSnapshot.newBuilder()
                        .addChanges(encodeChange(change))
                        .build());
        Envelope.writeMessageParts(Iterables.concat(List.of(encodeOtherFields(snapshot)), changeParts), output);
    }

    /** Reads a snapshot, or throws a {@link StoredFormatException} that names {@code sourceName}. */
    public static QueueSnapshot readSnapshot(ByteSource source, String sourceName) throws IOException {
        List<QueueSnapshot.Change> changes = new ArrayList<>();
        UnknownFieldSet.Builder otherFields = UnknownFieldSet.newBuilder();
        try (InputStream stream = Envelope.verifyEnvelope(source, sourceName).openStream()) {
            CodedInputStream input = CodedInputStream.newInstance(stream, READ_BUFFER_BYTES);
            for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
                if (WireFormat.getTagFieldNumber(tag) == SnapshotProto.QueueSnapshot.CHANGES_FIELD_NUMBER) {
                    changes.add(decodeChange(SnapshotProto.QueueSnapshot.Change.parseFrom(input.readByteArray())));
                } else {
                    otherFields.mergeFieldFrom(tag, input);
                }
                // The stream otherwise refuses input beyond 2 GiB.
                input.resetSizeCounter();
            }
            return decodeSnapshot(
                    SnapshotProto.QueueSnapshot.parseFrom(otherFields.build().toByteArray()), List.copyOf(changes));
        } catch (InvalidProtocolBufferException exception) {
            throw new StoredFormatException(sourceName + " is corrupt: " + exception.getMessage(), exception);
        }
    }

    private static SnapshotProto.QueueSnapshot encodeOtherFields(QueueSnapshot snapshot) {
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
        message.setRulesVersion(snapshot.rulesVersion());
        new TreeMap<>(snapshot.finalCounts())
                .forEach((state, count) -> message.addFinalCountsBuilder()
                        .setState(EnumCodec.convertEnum(state, SnapshotProto.QueueSnapshot.FinalCount.State.class))
                        .setCount(count));
        if (!snapshot.attribution().equals(AttributionSnapshot.EMPTY)) {
            message.setAttribution(AttributionSnapshotCodec.encodeSnapshot(snapshot.attribution()));
        }
        LandingPause pause = snapshot.landingPause();
        if (pause != null) {
            message.getLandingPauseBuilder()
                    .setActor(pause.actor())
                    .setReason(pause.reason())
                    .setPausedAtMs(pause.pausedAtMs())
                    .setAllowUrgent(pause.allowUrgent());
        }
        snapshot.sessions().forEach(session -> message.addSessions(BuildCodec.encodeSession(session)));
        snapshot.closedSessions().forEach(session -> message.addClosedSessions(session.value()));
        return message.build();
    }

    private static QueueSnapshot decodeSnapshot(
            SnapshotProto.QueueSnapshot message, List<QueueSnapshot.Change> changes) {
        Map<FinalState, Long> finalCounts = message.getFinalCountsList().stream()
                .collect(Collectors.toUnmodifiableMap(
                        count -> EnumCodec.convertEnum(count.getState(), FinalState.class),
                        SnapshotProto.QueueSnapshot.FinalCount::getCount));
        var pause = message.getLandingPause();
        return new QueueSnapshot(
                message.hasRulesVersion() ? message.getRulesVersion() : RulesVersion.V1,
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
                        ? new LandingPause(
                                pause.getActor(), pause.getReason(), pause.getPausedAtMs(), pause.getAllowUrgent())
                        : null,
                message.getSessionsList().stream()
                        .map(BuildCodec::decodeSession)
                        .toList(),
                message.getClosedSessionsList().stream().map(SessionId::new).toList(),
                List.copyOf(message.getDrainedWorkersList()),
                MainlineCodec.decodeSnapshot(message.getMainline()),
                AttributionSnapshotCodec.decodeSnapshot(message.getAttribution()),
                changes,
                BuildCodec.decodeRecords(message.getOrphanedBuildsList()));
    }

    private static SnapshotProto.QueueSnapshot.Change encodeChange(QueueSnapshot.Change change) {
        var message = SnapshotProto.QueueSnapshot.Change.newBuilder()
                .setSubmission(ChangeCodec.encodeSubmission(change.submission()))
                .setSequence(change.sequence())
                .setAcceptedAtMs(change.acceptedAtMs())
                .setUrgent(change.urgent())
                .setPrioritized(change.prioritized())
                .addAllLandedReferrers(ChangeCodec.encodeIds(change.landedReferrers()))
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
                BuildCodec.decodeRecords(message.getBuildsList()),
                message.getPrioritized(),
                ChangeCodec.decodeIds(message.getLandedReferrersList()));
    }
}
