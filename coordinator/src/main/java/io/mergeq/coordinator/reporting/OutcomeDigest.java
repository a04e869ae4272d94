package io.mergeq.coordinator.reporting;

import io.mergeq.coordinator.storage.FinalChangeSummary;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildRecord;
import io.mergeq.core.queue.ChangeOutcome;
import io.mergeq.core.queue.FinalChange;
import io.mergeq.planner.estimate.OutcomeSample;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * What reports need of one final change. Its size is bounded.
 *
 * @param flakyTargets one element for each target that each flaky build named
 * @param buildTimesMs the slot time of its retained builds
 */
record OutcomeDigest(
        FinalChangeSummary summary,
        OutcomeSample sample,
        SearchEntry searchEntry,
        List<String> flakyTargets,
        Map<BuildKind, Long> buildTimesMs) {
    static final int MAX_TARGETS = 100;

    static OutcomeDigest of(FinalChangeSummary summary, FinalChange change) {
        ChangeOutcome outcome = change.outcome();
        Map<BuildKind, Long> buildTimesMs = new EnumMap<>(BuildKind.class);
        for (BuildRecord build : outcome.builds()) {
            long endMs = build.completion() == null
                    ? outcome.resolvedAtMs()
                    : build.completion().finishedAtMs();
            buildTimesMs.merge(build.spec().kind(), endMs - build.spec().fundedAtMs(), Long::sum);
        }
        return new OutcomeDigest(
                summary,
                OutcomeSample.of(outcome),
                SearchEntry.of(change),
                OutcomeSample.findFlakes(outcome).stream()
                        .flatMap(build -> build.failedTargets().stream())
                        .limit(MAX_TARGETS)
                        .toList(),
                buildTimesMs);
    }
}
