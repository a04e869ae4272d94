package io.mergeq.core.snapshot;

import io.mergeq.core.model.AttributionSnapshot;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.ChangeHistory;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.CiLedger;
import io.mergeq.core.model.ControlState;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.HoldHistory;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.PassRecord;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueuePosition;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.RunRecord;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.MainlineSnapshot;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An immutable copy of one queue, without the {@link ChangeHistory}.
 *
 * @param settings null if they have never been set
 * @param orderCurrent whether no move of an urgent change is due
 * @param changes the pending and held changes in queue order
 * @param orphanedBuilds the checks, and the cancelling builds whose heads are final
 * @param ci null for {@link CiLedger#INITIAL}
 */
public record QueueSnapshot(
        QueueName name,
        @Nullable QueueSettings settings,
        ControlState controls,
        boolean orderCurrent,
        long firstSequence,
        long nextSequence,
        long lastConclusiveResultAtMs,
        Map<FinalState, Long> finalCounts,

        MainlineSnapshot mainline,
        AttributionSnapshot attribution,
        List<Change> changes,
        List<BuildRecord> orphanedBuilds,
        List<RequiredJob> requiredJobs,
        List<RunRecord> jobRuns,
        List<BuildRecord> groups,
        @Nullable CiLedger ci) {
    /** One pending change. The order of {@code builds} is significant, and {@code passRecord} is null if it is empty. */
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
            @Nullable HoldHistory holdHistory,
            @Nullable QueuePosition position,
            boolean unconfirmed,
            @Nullable String separationReason,
            @Nullable PassRecord passRecord) {}
}
