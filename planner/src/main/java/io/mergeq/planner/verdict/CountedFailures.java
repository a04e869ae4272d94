package io.mergeq.planner.verdict;

import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.TargetSet;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.MatchingFailure;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.TrialBuilds;
import io.mergeq.core.state.VerdictRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The failed builds that count against one change, now or if its unresolved dependencies have given outcomes. */
final class CountedFailures {
    /**
     * The builds of the change whose assumptions have held on a failed target, in completion order. Any other may have failed
     * for a change that it included, or for a prerequisite that it lacked, so it is no evidence at all.
     */
    final List<BuildFailure> own;

    /** The tests, with their messages, that have failed in {@link #own} and that no other change explains. */
    private final Set<FailedTest> ownTests;

    private final ChangeFailures candidates;

    /** The dependencies that are assumed not to land, while the others land. With null, any of them may be the cause. */
    private final @Nullable List<PendingChange> omitted;

    private CountedFailures(
            ChangeFailures candidates, @Nullable List<PendingChange> omitted, List<BuildFailure> losses) {
        this.candidates = candidates;
        this.omitted = omitted;
        this.own = losses.isEmpty() ? selectOwnFailures() : losses;
        this.ownTests = own.stream().flatMap(this::streamUnexplainedTests).collect(Collectors.toSet());
    }

    /** Selects the failures that count for a verdict now. If there are {@code losses}, they replace the change's failed builds. */
    static CountedFailures selectActual(ChangeFailures candidates, List<Build> losses) {
        return new CountedFailures(
                candidates, null, losses.stream().map(BuildFailure::of).toList());
    }

    /** Selects the failures that will count if all dependencies but {@code omitted} land. */
    static CountedFailures selectOnPath(ChangeFailures candidates, List<PendingChange> omitted) {
        return new CountedFailures(candidates, omitted, List.of());
    }

    /** Returns whether the tree of {@code failure} is wrong on each target that may have failed, if it is also wrong about {@code mismatches}. */
    private static boolean isRefuted(BuildFailure failure, List<PendingChange> mismatches) {
        BuildRecord record = failure.build().getRecord();
        return (record.isContradicted() || !mismatches.isEmpty())
                && failure.namedTargets().stream()
                        .allMatch(target -> record.isContradictedOn(target)
                                || mismatches.stream()
                                        .anyMatch(other -> other.getSpec().affectsTarget(target)));
    }

    PendingChange getChange() {
        return candidates.change;
    }

    /** Returns the failures that may repeat another. The change's own come first, because its dependents may have thousands. */
    Stream<BuildFailure> streamRepetitions() {
        return Stream.concat(
                own.stream(),
                Stream.of(candidates)
                        .flatMap(all -> all.listDependentFailures().stream())
                        .filter(failure -> isUnrefuted(failure) && !awaitsDependency(failure)));
    }

    /** Returns false if {@code second} names tests, and none of those that {@code first}, one of {@link #own}, has against the change. */
    boolean mayRepeatTests(BuildFailure first, BuildFailure second) {
        List<FailedTest> tests = listOwnTests(first);
        List<FailedTest> others = listNamedTests(second);
        return tests.isEmpty()
                || others.isEmpty()
                || others.stream().anyMatch(other -> tests.stream().anyMatch(other::isSameTest));
    }

    ChangeFailures.TestRuns countDependentRuns(FailedTest test) {
        return candidates.countDependentRuns(test);
    }

    /** Returns whether a build of the change did not merge, which needs no further evidence. */
    boolean hasMergeFailure() {
        return getChange().getConclusiveBuilds().stream()
                .anyMatch(build -> TrialBuilds.isOwnMergeFailure(build) && isUnrefuted(BuildFailure.of(build)));
    }

    private List<BuildFailure> selectOwnFailures() {
        if (omitted != null) {
            return candidates.ownFailures.stream().filter(this::isUnrefuted).toList();
        }
        return VerdictRules.findMatchingFailures(getChange()).stream()
                .map(MatchingFailure::build)
                .filter(BuildFailure::hasFailedCommand)
                .map(BuildFailure::of)
                .toList();
    }

    /** Returns the failed tests of {@code failure}, one of {@link #own}, that its command had to count and whose targets have no other suspect. */
    private Stream<FailedTest> streamUnexplainedTests(BuildFailure failure) {
        List<FailedTest> tests = listNamedTests(failure);
        if (tests.isEmpty()) {
            return Stream.empty();
        }
        List<PendingChange> mismatches = listMismatches(failure.build());
        boolean mayHaveSuspect = omitted == null && includesSuspect(failure);
        return tests.stream()
                .filter(test -> !candidates.isQuarantined(failure.build(), test))
                .filter(test -> !failure.build().getRecord().isContradictedOn(test.target())
                        && !(mayHaveSuspect && getChange().hasDependencyOn(test.target()))
                        && mismatches.stream()
                                .noneMatch(other -> other.getSpec().affectsTarget(test.target())));
    }

    private List<FailedTest> listOwnTests(BuildFailure failure) {
        return ownTests.isEmpty()
                ? List.of()
                : listNamedTests(failure).stream().filter(ownTests::contains).toList();
    }

    private static List<FailedTest> listNamedTests(BuildFailure failure) {
        List<FailedTest> tests = failure.build().getRecord().getTestResults().failedTests();
        return tests.isEmpty()
                ? tests
                : tests.stream()
                        .filter(test -> !test.name().isEmpty() && !test.target().isEmpty())
                        .toList();
    }

    /** Returns whether a dependency that is still open may explain {@code failure}, a dependent's, on each of its targets. */
    private boolean awaitsDependency(BuildFailure failure) {
        PendingChange change = getChange();
        return omitted == null
                && change.hasDependencies()
                && failure.namedTargets().stream().allMatch(change::hasDependencyOn);
    }

    private boolean isUnrefuted(BuildFailure failure) {
        return !isRefuted(failure, listMismatches(failure.build()));
    }

    /** Returns the dependencies of the change whose presence in {@code build} differs from their assumed outcome. */
    private List<PendingChange> listMismatches(Build build) {
        if (omitted == null) {
            return List.of();
        }
        List<PendingChange> mismatches = new ArrayList<>(candidates.listOmittedDependencies(build));
        mismatches.removeAll(omitted);
        omitted.stream().filter(build::includesDependency).forEach(mismatches::add);
        return mismatches;
    }

    /** Returns whether the tree of {@code failure} has another change on its targets that neither has landed nor is assumed to. */
    private boolean includesSuspect(BuildFailure failure) {
        Predicate<PendingChange> isUnrelated = dependency -> !failure.build().includesDependency(dependency)
                || !TargetSet.intersectsSorted(dependency.getSpec().targets(), failure.getTargets());
        return !(omitted == null
                        ? getChange().allDependenciesMatch(isUnrelated)
                        : omitted.stream().allMatch(isUnrelated))
                || candidates.includesRemovedChange(failure);
    }
}
