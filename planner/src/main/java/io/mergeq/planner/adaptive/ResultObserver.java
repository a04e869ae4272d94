package io.mergeq.planner.adaptive;

import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.ReportedFailure;
import io.mergeq.core.model.TestResults;
import io.mergeq.core.state.AttributionView;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.planner.PlannerParameters;
import io.mergeq.planner.inference.OutcomeModel;
import io.mergeq.planner.prior.DurationPrior;
import io.mergeq.planner.prior.TestPriors;
import java.util.List;
import java.util.Objects;

/** Passes the results of builds to the outcome model: each failed test once, as soon as it is reported, and the passes at the end. */
final class ResultObserver {
    /** A cause involves at most two changes, and the later entries of a hint are mostly wrong. */
    private static final int MAX_HINT_COUNT = 2;

    private final AttributionView attribution;
    private final OutcomeModel model;
    private final HeadGraph graph;
    private final TestPriors tests;
    private final DurationPrior durations;
    private final PlannerParameters parameters;

    ResultObserver(
            AttributionView attribution,
            OutcomeModel model,
            HeadGraph graph,
            QueuePriors priors,
            PlannerParameters parameters) {
        this.attribution = attribution;
        this.model = model;
        this.graph = graph;
        this.tests = priors.failures.getTests();
        this.durations = priors.durations;
        this.parameters = parameters;
    }

    /** Returns whether the result of {@code build} can be interpreted without the changes that have left the queue. */
    static boolean isSelfContained(BuildRecord build) {
        return build.failedTargets().isEmpty()
                ? build.result() == BuildResult.PASSED || !build.isContradicted()
                : build.failedTargets().stream().noneMatch(build::isContradictedOn);
    }

    /** Observes a build that was funded before its head entered the model. */
    void restoreBuild(Head head, TrackedBuild tracked) {
        BuildRecord record = tracked.build.getRecord();
        if (record.result() != null) {
            if (isSelfContained(record)) {
                observeResult(head, tracked);
            }
        } else if (record.listFailedTests().stream().map(FailedTest::target).noneMatch(record::isContradictedOn)) {
            observeReportedFailures(head, tracked);
        }
    }

    /** Observes the new failures of a running build. Those that name no target of the head wait for its result. */
    void observeReportedFailures(Head head, TrackedBuild tracked) {
        BuildRecord record = tracked.build.getRecord();
        for (ReportedFailure failure : record.reportedFailures()) {
            if (!tests.isTolerated(failure.test())) {
                observeFailedTest(head, tracked, failure.test());
            }
        }
    }

    void observeResult(Head head, TrackedBuild tracked) {
        BuildRecord record = tracked.build.getRecord();
        if (record.result() == BuildResult.PASSED) {
            if (tracked.hasFailedTests()) {
                tracked.failedTests.forEach(tests::learnToleratedFailure);
                head.builds.forEach(other -> discardToleratedFailures(head, other));
            }
            model.observePass(tracked.tree, record.spec().listReusedTargets());
        } else if (record.result() == BuildResult.FAILED
                && !record.isMergeFailureOfDependency()
                && head.change.getConclusiveBuilds().contains(tracked.build)) {
            observeFailure(head, tracked);
        } else {
            return;
        }
        head.finishedProbeCount += tracked.isProbe() ? 1 : 0;
    }

    private void discardToleratedFailures(Head head, TrackedBuild tracked) {
        if (tracked.hasFailedTests()
                && tracked.build.getRecord().result() != BuildResult.FAILED
                && tracked.failedTests.stream().allMatch(tests::isTolerated)) {
            tracked.failedTests.clear();
            model.discardFailures(head.belief, tracked.build.getId()::equals);
        }
    }

    private void observeFailure(Head head, TrackedBuild tracked) {
        BuildRecord record = tracked.build.getRecord();
        List<ChangeId> hintedChanges =
                record.hintedChanges().stream().limit(MAX_HINT_COUNT).toList();
        hintedChanges.stream().map(graph::findHead).filter(Objects::nonNull).forEach(hinted -> hinted.hinted = true);
        model.observeHints(tracked.tree, hintedChanges);
        TestResults results = record.getTestResults();
        // The build's duration now shows how early each failure was.
        tracked.failedTests.forEach(test -> model.updateFailedTest(
                tracked.tree, test, getFlakeFactor(head, record, record.getFailureDelayMs(test::isSameTest))));
        results.failedTests().forEach(test -> observeFailedTest(head, tracked, test));
        List<String> soundTargets = record.failedTargets().stream()
                .filter(target -> !attribution.hasMainlineFaultOn(List.of(target)))
                .toList();
        boolean isExplained =
                attribution.hasMainlineFaultOn(BuildFailure.of(tracked.build).getTargets())
                        && soundTargets.stream().noneMatch(head.change.getSpec()::listsTarget);
        if (!tracked.hasFailedTests() && !isExplained) {
            model.observeFailure(tracked.tree, soundTargets, getFlakeFactor(head, record, record.getDurationMs()));
        }
        model.observePartialPass(tracked.tree, results);
    }

    private void observeFailedTest(Head head, TrackedBuild tracked, FailedTest test) {
        BuildRecord record = tracked.build.getRecord();
        if (!test.target().isEmpty()
                && !test.target().equals(ChangeSpec.ALL_TARGETS)
                && head.change.getSpec().affectsTarget(test.target())
                && tracked.failedTests.stream().noneMatch(test::isSameTest)) {
            tracked.failedTests.add(test);
            if (!attribution.hasMainlineFaultOn(List.of(test.target()))) {
                model.observeFailedTest(
                        tracked.tree, test, getFlakeFactor(head, record, record.getFailureDelayMs(test::isSameTest)));
            }
        }
    }

    private double getFlakeFactor(Head head, BuildRecord record, long delayMs) {
        return Math.pow(durations.getFlakeRatio(head.change, record, delayMs), parameters.timingExponent());
    }
}
