package io.mergeq.planner.grouping;

import io.mergeq.core.model.BuildCompletion;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.MergeFailure;
import io.mergeq.core.model.TestResults;
import java.util.List;
import java.util.Objects;

/** Applies the results of builds, and the failures that they report while they run, to the changes and to the inference. */
final class BuildResults {
    private final ChangeModel model;
    private final FailureInference inference;
    private final FaultPeriods faults;

    BuildResults(ChangeModel model, FailureInference inference, FaultPeriods faults) {
        this.model = model;
        this.inference = inference;
        this.faults = faults;
    }

    void observeResult(ModeledBuild build, BuildCompletion completion) {
        BuildReport report = completion.report();
        MergeFailure mergeFailure = report.mergeFailure();
        if (build.build.getKind() == BuildKind.SPECULATIVE) {
            model.refutedShare.addSample(report.result() == BuildResult.CANCELLED ? 1 : 0);
        }
        if (report.result() == BuildResult.PASSED) {
            observePass(build);
        } else if (mergeFailure != null) {
            ModeledChange change = model.findChange(mergeFailure.change());
            if (change != null) {
                change.hasMergeFailure = true;
                change.hadMergeFailure = true;
                change.hasOwnFailure |= AcceptanceOrder.isOwnFailure(build, change, List.of());
            }
        } else if (build.build.getRecord().isTimeout()
                && report.failedTargets().isEmpty()
                && model.sizeLimit.observeTimeout(build)) {
            build.members.forEach(ModeledChange::recordSetback);
        } else if (report.result() == BuildResult.FAILED) {
            observeFailure(build, report);
        } else if (report.result() == BuildResult.LOST && completion.attributable()) {
            build.members.forEach(member -> member.lostBuildCount++);
        }
    }

    /** Reports are used only once a build with them has failed. A failure without a target says nothing until the build ends. */
    void observeReportedFailures(ModeledBuild build) {

        build.reportedTests = build.build.getRecord().listFailedTests();
        List<String> targets = build.reportedTests.stream()
                .filter(test -> !model.tests.isTolerated(test))
                .map(FailedTest::target)
                .filter(target -> !target.isEmpty())
                .distinct()
                .toList();
        if (!targets.isEmpty() && model.tests.getCompleteShare() > 0) {
            recordFailure(
                    build,
                    targets,
                    build.members.stream()
                            .filter(member -> targets.stream().anyMatch(member.spec::affectsTarget))
                            .toList());
        }
    }

    /** Records that the build with {@code spec} has failed for an outage or a fault of the mainline. */
    void observeFaultyBuild(BuildSpec spec) {
        model.lastFaultyBuildFundedAtMs = Math.max(model.lastFaultyBuildFundedAtMs, spec.fundedAtMs());
    }

    private void observePass(ModeledBuild build) {
        // The command has retried the tests that it reported, or they are quarantined.
        build.reportedTests.forEach(model.tests::learnToleratedFailure);
        if (!build.reportedTests.isEmpty()) {

            inference.discardFailures(
                    (cluster, failure) -> failure.build.getRecord().result() != BuildResult.FAILED
                            && failure.reportedTests.stream().allMatch(model.tests::isTolerated));
        }
        faults.observePass(build);
        build.failedMembers.clear();
        build.members.forEach(member -> member.recordPass(build));
        model.sizeLimit.observePass(build);
        model.durations.learnDuration(build.members.size(), build.work, (double)
                build.build.getRecord().getDurationMs());
        inference.observePass(build, model.markTargets(build.members));
    }

    private void observeFailure(ModeledBuild build, BuildReport report) {
        TestResults results = report.testResults();

        model.opaqueShare.addSample(report.failedTargets().isEmpty() ? 1 : 0);

        TargetMarks passedTargets = new TargetMarks(model.createMark());
        results.passedTargets().stream()
                .filter(name -> build.build.affectsTarget(name)
                        && !report.failedTargets().contains(name))
                .map(model::findTarget)
                .filter(target -> target != null && target != model.wildcard)
                .forEach(target -> passedTargets.addTarget(Objects.requireNonNull(target)));
        List<ModeledChange> failedMembers = build.members.stream()
                .filter(member -> !passedTargets.containsTargetsOf(member))
                .toList();
        if (passedTargets.targets.isEmpty() || report.failedTargets().isEmpty() || failedMembers.isEmpty()) {
            // The reports do not show what has failed.
            recordFailure(build, report.failedTargets(), build.members);
            return;
        }
        build.members.stream()
                .filter(member -> !failedMembers.contains(member))
                .forEach(member -> member.recordPass(build));
        inference.observePass(build, passedTargets);
        recordFailure(build, report.failedTargets(), failedMembers);
    }

    private void recordFailure(ModeledBuild build, List<String> failedTargets, List<ModeledChange> failedMembers) {
        boolean isEvidence = !faults.explainsFailure(build, failedTargets);

        for (ModeledChange member : failedMembers) {
            if (!build.failedMembers.contains(member)) {
                build.failedMembers.add(member);
                member.recordFailure(model.nowMs, isEvidence);
                if (isEvidence && build.build.isGroup()) {
                    member.recordSetback();
                }
            }
            if (isEvidence && AcceptanceOrder.isOwnFailure(build, member, failedTargets)) {
                member.recordOwnFailure(build.build.getId());
            }
        }
        if (isEvidence) {
            inference.observeFailure(build, failedTargets);
        } else {
            observeFaultyBuild(build.build.getSpec());
        }
    }
}
