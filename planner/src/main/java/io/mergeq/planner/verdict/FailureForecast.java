package io.mergeq.planner.verdict;

import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells a policy what {@link EvidenceAccount} will find missing once the dependencies of a change are final. The policy can then
 * fund those builds while the change waits, and not one after another along a chain of defective changes.
 */
public final class FailureForecast {
    private final QueueView queue;
    private final PassHistory passes;
    private final WorkerHistory workers;
    private final FlakeRule flakes;
    private final CheckReports checkReports;
    private final ChangeFailures candidates;

    /** The test that the change is expected to fail, and that only a failure of the same test repeats. */
    private final @Nullable FailedTest expectedTest;

    FailureForecast(
            QueueView queue,
            PassHistory passes,
            WorkerHistory workers,
            FlakeRule flakes,
            CheckReports checkReports,
            ChangeFailures candidates,
            @Nullable FailedTest expectedTest) {
        this.queue = queue;
        this.passes = passes;
        this.workers = workers;
        this.flakes = flakes;
        this.checkReports = checkReports;
        this.candidates = candidates;
        this.expectedTest = expectedTest;
    }

    /**
     * Returns the number of further failed builds that a verdict needs if all dependencies but {@code omitted} land. It omits a build
     * that would not count if it were funded now, because a check must precede it.
     */
    public int countMissingFailures(List<PendingChange> omitted) {
        return countMissingFailures(omitted, /* expectsRepetition= */ false);
    }

    /** Like {@link #countMissingFailures(List)}. With {@code expectsRepetition}, a running build will fail in the same way. */
    public int countMissingFailures(List<PendingChange> omitted, boolean expectsRepetition) {
        CountedFailures failures = CountedFailures.selectOnPath(candidates, omitted);
        if (failures.hasMergeFailure()) {
            return 0;
        } else if (failures.own.isEmpty()) {
            boolean isRepeated = failures.streamRepetitions().anyMatch(this::hasExpectedTest);
            return Math.max(isRepeated || expectsRepetition ? 1 : 2, new WorkerQuorum(workers).countMissingFailures());
        } else if (expectsRepetition && !workers.hasMostlySingleSlots()) {
            return 0;
        }
        EvidenceAccount account =
                new EvidenceAccount(queue, passes, workers, flakes, checkReports, failures, /* isForecast= */ true);
        List<Baseline> baselines = account.listBaselines(/* includesRunning= */ true);
        if (baselines.isEmpty() && failures.own.stream().anyMatch(account::wasFarmWorking)) {
            baselines = account.listBaselines(failure -> List.of(createNextCheck(failure)));
        }
        if (baselines.isEmpty() || account.findEvidence(baselines) != null) {
            return 0;
        }
        BuildFailure latest = failures.own.get(failures.own.size() - 1);
        return Math.max(
                expectsRepetition ? 0 : 1, account.trust.createQuorum(latest).countMissingFailures());
    }

    private boolean hasExpectedTest(BuildFailure failure) {
        return expectedTest == null
                || failure.build().getRecord().getTestResults().failedTests().stream()
                        .anyMatch(expectedTest::isSameTest);
    }

    /** Returns the check that the leader is about to fund for {@code failure}. */
    private AttributionCheck createNextCheck(BuildFailure failure) {
        return new AttributionCheck(
                new BuildId(queue.getLastBuildId() + 1),
                AttributionCheck.Purpose.BASELINE,
                /* workerName= */ "",
                queue.getTimeMs(),
                failure.getTargets(),
                candidates.change.getId(),
                failure.getJob(),
                /* isCiJob= */ false,
                /* passedAtMs= */ 0);
    }
}
