package io.mergeq.coordinator.reporting;

import com.google.common.collect.Range;
import io.mergeq.api.BranchDetail;
import io.mergeq.api.QueueStatistics;
import io.mergeq.coordinator.storage.FinalChangeSummary;
import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildRecord;
import io.mergeq.core.queue.ChangeOutcome;
import io.mergeq.core.queue.FinalChange;
import io.mergeq.git.targets.UnownedPaths;
import io.mergeq.planner.estimate.OutcomeSample;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * What reports need of one final change. Its size is bounded.
 *
 * @param flakyTargets one element for each target that each flaky build named
 * @param buildTimesMs the slot time of its retained builds
 * @param allTargetsCauses the paths, or else the reason, that made it affect all targets
 */
record OutcomeDigest(
        FinalChangeSummary summary,
        OutcomeSample sample,
        SearchEntry searchEntry,
        List<String> flakyTargets,
        Map<BuildKind, Long> buildTimesMs,
        Map<QueueStatistics.WaitCause, Long> waitingTimesMs,
        List<String> allTargetsCauses) {
    static final int MAX_TARGETS = 100;

    static OutcomeDigest read(HistoryReader history, FinalChangeSummary summary) {
        FinalChange change = Objects.requireNonNull(history.findChange(summary.id()));
        ChangeOutcome outcome = change.outcome();
        Map<BuildKind, Long> buildTimesMs = new EnumMap<>(BuildKind.class);
        for (BuildRecord build : outcome.builds()) {
            Range<Long> interval = WaitingTimes.getInterval(build, outcome);
            long slotTimeMs = build.jobs().isEmpty()
                    ? interval.upperEndpoint() - interval.lowerEndpoint()
                    : build.jobs().stream()
                            .mapToLong(job -> job.computeSlotTimeMs(interval.upperEndpoint()))
                            .sum();
            buildTimesMs.merge(build.spec().kind(), slotTimeMs, Long::sum);
        }
        return new OutcomeDigest(
                summary,
                OutcomeSample.of(outcome),
                SearchEntry.of(change),
                OutcomeSample.findFlakes(outcome).stream()
                        .flatMap(build -> build.failedTargets().stream())
                        .limit(MAX_TARGETS)
                        .toList(),
                buildTimesMs,
                WaitingTimes.computeTimesMs(history, summary.index(), outcome),
                listAllTargetsCauses(change));
    }

    private static List<String> listAllTargetsCauses(FinalChange change) {
        BranchDetail branch = ChangeMapper.findBranch(change.toSubmission());
        String reason = branch == null ? null : branch.allTargetsReason();
        if (reason == null) {
            return List.of();
        }
        List<String> paths = UnownedPaths.parseReason(reason);
        return paths.isEmpty() ? List.of(reason) : paths;
    }
}
