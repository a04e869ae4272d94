package io.mergeq.planner.verdict;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeList;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.TargetSet;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.VerdictRules;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The failed builds with one change in their trees. It caches what does not depend on a path, until the next command. */
final class ChangeFailures {
    /** A build with more dependencies is not searched for one that did not land, which takes a read of the history for each. */
    private static final int MAX_SEARCHED_DEPENDENCIES = 256;

    /** How often a test has failed with one message, and how often it has not. */
    record TestRuns(int failureCount, int passCount) {}

    final PendingChange change;

    /** In completion order. */
    final List<BuildFailure> ownFailures;

    private final QueueView queue;
    private final Predicate<PendingChange> dependentFilter;
    private final Map<Build, Boolean> includesRemovedByBuild = new HashMap<>();
    private final Map<Build, List<PendingChange>> omissionsByBuild = new HashMap<>();
    private final Map<FailedTest, TestRuns> dependentRunsByTest = new HashMap<>();
    private @Nullable List<BuildFailure> dependentFailures;

    ChangeFailures(QueueView queue, PendingChange change) {
        this(queue, change, dependent -> true);
    }

    /** Omits the builds of the dependents that {@code dependentFilter} rejects. */
    ChangeFailures(QueueView queue, PendingChange change, Predicate<PendingChange> dependentFilter) {
        this.dependentFilter = dependentFilter;
        this.queue = queue;
        this.change = change;
        this.ownFailures = BuildFailure.listFailures(change, /* minLossCount= */ Integer.MAX_VALUE);
    }

    /** Returns the change's own failures, and then those of its dependents. */
    Stream<BuildFailure> streamFailures() {
        return Stream.concat(
                ownFailures.stream(), Stream.of(this).flatMap(all -> all.listDependentFailures().stream()));
    }

    List<BuildFailure> listDependentFailures() {
        if (dependentFailures == null) {
            dependentFailures = VerdictRules.streamFailedBuildsWith(change)
                    .filter(build -> build.getHead() != change && dependentFilter.test(build.getHead()))
                    .map(BuildFailure::of)
                    .toList();
        }
        return dependentFailures;
    }

    /**
     * Counts the finished builds of dependents that include the change and are not refuted on the target of {@code test}. The failures of one
     * dependent count once, because its own defect may cause them all.
     */
    TestRuns countDependentRuns(FailedTest test) {
        return dependentRunsByTest.computeIfAbsent(test, unused -> {
            Map<Boolean, List<Build>> buildsByFailure = change.getDependents().stream()
                    .filter(dependent ->
                            dependent.getSpec().affectsTarget(test.target()) && dependentFilter.test(dependent))
                    .flatMap(dependent -> dependent.getConclusiveBuilds().stream())
                    .filter(build -> build.includesDependency(change)
                            && !build.getRecord().isContradictedOn(test.target()))
                    .collect(Collectors.partitioningBy(build -> BuildFailure.hasFailedCommand(build)
                            && build.getRecord().getTestResults().failedTests().contains(test)));
            return new TestRuns(
                    (int) buildsByFailure.getOrDefault(true, List.of()).stream()
                            .map(Build::getHead)
                            .distinct()
                            .count(),
                    buildsByFailure.getOrDefault(false, List.of()).size());
        });
    }

    /** Returns the names of the tests whose failures the command of {@code build} was told to ignore. */
    boolean isQuarantined(Build build, FailedTest test) {
        return queue.getControls().testQuarantines().coversTest(build.getId(), test);
    }

    /** Returns the unresolved dependencies that the change shares with the head of {@code build}, and that {@code build} lacks. */
    List<PendingChange> listOmittedDependencies(Build build) {
        return omissionsByBuild.computeIfAbsent(
                build,
                unused -> build.getOmittedDependencies().stream()
                        .filter(change::dependsOn)
                        .toList());
    }

    /** Returns whether the tree of {@code failure} has a change on its targets that neither has landed nor is still a dependency. */
    boolean includesRemovedChange(BuildFailure failure) {
        Build build = failure.build();
        ChangeList included = build.getSpec().assumesLanded();
        return build.getRecord().isContradicted()
                && includesRemovedByBuild.computeIfAbsent(
                        build,
                        unused -> included.size() > MAX_SEARCHED_DEPENDENCIES
                                || included.listIds(queue).stream()
                                        .filter(id -> isRemoved(id, build))
                                        .map(id -> Objects.requireNonNull(queue.findSpec(id)))
                                        .anyMatch(spec ->
                                                TargetSet.intersectsSorted(spec.targets(), failure.getTargets())));
    }

    /** A dependency that was held and has returned has a new sequence, which {@code build} does not include. */
    private boolean isRemoved(ChangeId id, Build build) {
        PendingChange pending = queue.findPendingChange(id);
        return pending == null
                ? !(queue.findVerdict(id) instanceof Verdict.Landed)
                : !change.dependsOn(pending) || !build.includesDependency(pending);
    }
}
