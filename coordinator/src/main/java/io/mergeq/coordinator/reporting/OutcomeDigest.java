package io.mergeq.coordinator.reporting;

import io.mergeq.api.BranchDetail;
import io.mergeq.api.QueueStatistics;
import io.mergeq.coordinator.storage.FinalChangeSummary;
import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.FinalChange;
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
 * @param buildTimesMs the slot time of its retained builds, and its share of that of each group
 * @param allTargetsCauses the paths, or else the reason, that made it affect all targets
 */
record OutcomeDigest(
        FinalChangeSummary summary,
        OutcomeSample sample,
        SearchEntry searchEntry,
        List<String> flakyTargets,
        Map<BuildKind, Long> buildTimesMs,
        Map<QueueStatistics.WaitCause, Long> waitingTimesMs,
        List<String> allTargetsCauses,
        TestRuns testRuns) {
    static final int MAX_TARGETS = 100;

    static OutcomeDigest read(HistoryReader history, WaitingTimes waits, FinalChangeSummary summary) {
        FinalChange change = Objects.requireNonNull(history.findChange(summary.id()));
        ChangeOutcome outcome = change.outcome();
        Map<BuildKind, Long> buildTimesMs = new EnumMap<>(BuildKind.class);
        for (BuildRecord build : outcome.builds()) {
            buildTimesMs.merge(build.spec().kind(), outcome.computeSlotShareMs(build), Long::sum);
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
                waits.computeTimesMs(summary.index(), outcome),
                listAllTargetsCauses(change),
                TestRuns.of(outcome));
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
