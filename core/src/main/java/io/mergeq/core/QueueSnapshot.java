package io.mergeq.core;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An immutable copy of the replicated state, without the {@link ChangeHistory}.
 *
 * @param changes the pending and held changes in queue order
 * @param orphanedBuilds the cancelling builds whose heads are final
 */
public record QueueSnapshot(
        boolean initialized,
        ControlLog controlLog,
        long timeMs,
        long nextSequence,
        long nextBuildId,
        long lastConclusiveResultAtMs,
        int budget,
        Map<FinalState, Long> finalCounts,
        @Nullable LandingPause landingPause,
        List<WorkerSession> sessions,
        List<SessionId> closedSessions,
        List<String> drainedWorkers,
        MainlineSnapshot mainline,
        List<Change> changes,
        List<BuildRecord> orphanedBuilds) {
    /** One pending change. The order of {@code builds} is significant. */
    public record Change(
            Submission submission,
            long sequence,
            long acceptedAtMs,
            boolean urgent,
            @Nullable HoldReason holdReason,
            int fundedBuildCount,
            List<BuildRecord> builds) {}

    /** Returns this state without the closed sessions, and with no future build id below {@code minBuildId}. */
    public QueueSnapshot withNewEpoch(long minBuildId) {
        return new QueueSnapshot(
                initialized,
                controlLog,
                timeMs,
                nextSequence,
                Math.max(minBuildId, nextBuildId),
                lastConclusiveResultAtMs,
                budget,
                finalCounts,
                landingPause,
                sessions,
                List.of(),
                drainedWorkers,
                mainline,
                changes,
                orphanedBuilds);
    }
}
