package io.mergeq.core;

import io.mergeq.core.attribution.AttributionSnapshot;
import io.mergeq.core.ledger.BuildRecord;
import io.mergeq.core.ledger.RequiredJob;
import io.mergeq.core.ledger.SessionId;
import io.mergeq.core.ledger.WorkerSession;
import io.mergeq.core.mainline.HoldReason;
import io.mergeq.core.mainline.MainlineSnapshot;
import io.mergeq.core.queue.ChangeHistory;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ControlState;
import io.mergeq.core.queue.FinalState;
import io.mergeq.core.queue.HoldHistory;
import io.mergeq.core.queue.Submission;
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
        int rulesVersion,
        boolean initialized,
        ControlState controls,
        long timeMs,
        long nextSequence,
        long nextBuildId,
        long lastConclusiveResultAtMs,
        int budget,
        Map<FinalState, Long> finalCounts,

        List<WorkerSession> sessions,
        List<SessionId> closedSessions,
        List<String> drainedWorkers,
        MainlineSnapshot mainline,
        AttributionSnapshot attribution,
        List<Change> changes,
        List<BuildRecord> orphanedBuilds,
        List<RequiredJob> requiredJobs,
        List<BuildRecord> jobRuns) {
    /** One pending change. The order of {@code builds} is significant. */
    public record Change(
            Submission submission,
            long sequence,
            long acceptedAtMs,
            boolean urgent,
            @Nullable HoldReason holdReason,
            int fundedBuildCount,
            List<BuildRecord> builds,
            @Nullable Long moveBarrier,
            List<ChangeId> landedReferrers,
            @Nullable HoldHistory holdHistory) {}
}
