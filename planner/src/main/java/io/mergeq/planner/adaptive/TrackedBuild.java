package io.mergeq.planner.adaptive;

import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.PendingChange;
import io.mergeq.planner.inference.BuildTree;
import io.mergeq.planner.inference.ChangeBelief;
import java.util.ArrayList;
import java.util.List;

/** A build of a head, and its tree. */
final class TrackedBuild {
    final Build build;
    final BuildTree tree;

    /** The failed tests that the outcome model has. A running build with one is expected to fail. */
    final List<FailedTest> failedTests = new ArrayList<>(0);

    private final List<Head> excluded = new ArrayList<>(0);

    /** The dependencies whose {@link Head#poolCoverage} counts this probe. */
    private final List<Head> pooled = new ArrayList<>(0);

    private final double pooledShare;

    TrackedBuild(Build build, Head head, HeadGraph graph) {
        this.build = build;
        List<ChangeBelief> listed = new ArrayList<>();
        for (PendingChange change : isProbe() ? build.getIncludedDependencies() : build.getOmittedDependencies()) {
            Head dependency = graph.findHead(change.getId());
            if (dependency == null) {
                // The same transition has moved it, and addDependency follows.
                continue;
            }
            listed.add(dependency.belief);
            (isProbe() ? pooled : excluded).add(dependency);
        }
        this.tree = new BuildTree(build.getSpec(), head.belief, listed);
        this.pooledShare = pooled.size() / (head.dependencyCount + 1.0);
        pooled.forEach(dependency -> dependency.poolCoverage += pooledShare);
    }

    /** Adds a dependency that was moved. */
    void addDependency(Head dependency) {
        boolean isIncluded = build.includesDependency(dependency.change);
        tree.addDependency(dependency.belief, isIncluded);
        if (!isIncluded && !isProbe()) {
            excluded.add(dependency);
            excluded.sort(Head.QUEUE_ORDER);
        }
    }

    /** Records that the build no longer runs. */
    void markStopped() {
        pooled.forEach(dependency -> dependency.poolCoverage -= pooledShare);
        pooled.clear();
    }

    boolean hasFailedTests() {
        return !failedTests.isEmpty();
    }

    /** Returns whether this running path has reported a failure on a target where it has the same changes as the path without {@code omitted}. */
    boolean isFailingOn(List<Head> omitted) {
        if (!hasFailedTests() || isProbe() || build.getRecord().state() != BuildState.RUNNING) {
            return false;
        }
        List<Head> mismatches = new ArrayList<>(getExcluded());
        mismatches.removeAll(omitted);
        omitted.stream().filter(dependency -> !excluded.contains(dependency)).forEach(mismatches::add);
        return failedTests.stream()
                .anyMatch(test -> mismatches.stream()
                        .noneMatch(dependency -> dependency.change.getSpec().affectsTarget(test.target())));
    }

    /** Returns whether the build, or one of its jobs, ran on the worker with {@code workerKey}. */
    boolean ranOnWorker(String workerKey) {
        return build.getSpec().getWorkerKey().equals(workerKey)
                || build.getRecord().jobs().stream()
                        .anyMatch(job -> job.workerName() != null
                                && workerKey.equals(WorkerSession.createWorkerKey(job.workerName(), job.name())));
    }

    boolean isProbe() {
        return build.getKind() == BuildKind.PROBE;
    }

    /** Returns the unresolved dependencies that the build's path omits, in queue order. A probe has no path. */
    List<Head> getExcluded() {
        excluded.removeIf(dependency -> dependency.resolved);
        return excluded;
    }

    /** Returns whether the build holds a slot, has failures, or has a pass that could land its head. */
    boolean isRelevant() {
        BuildRecord record = build.getRecord();
        return record.state() != BuildState.FINISHED
                || record.result() == BuildResult.FAILED
                || hasFailedTests()
                || (record.result() == BuildResult.PASSED && build.isEligibleForLanding());
    }
}
