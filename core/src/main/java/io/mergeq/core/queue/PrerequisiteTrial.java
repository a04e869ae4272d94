package io.mergeq.core.queue;

import io.mergeq.core.QueueView;
import io.mergeq.core.attribution.BuildFailure;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.ledger.WorkerSession;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A change that fails while earlier ones are held for the mainline may need any of them. While those are retried, it is built
 * with each combination of them, on its own targets. If it fails with every one, its verdict does not wait for the repair.
 */
public final class PrerequisiteTrial {
    /** The number of combinations doubles with each change. */
    private static final int MAX_PREREQUISITES = 2;

    private static final int REQUIRED_FAILURES = 2;

    /** A trial delays the holds of the prerequisites, so it must end although its builds are lost. */
    private static final int MAX_BUILDS_PER_COMBINATION = 4;

    private PrerequisiteTrial() {}

    /** A change that does not merge is tried with each of many changes and with each prefix of them, because such builds are short. */
    public static boolean isPossible(PendingChange change, int prerequisiteCount) {
        return prerequisiteCount <= MAX_PREREQUISITES
                || (prerequisiteCount <= HoldHistory.MAX_AWAITED_CHANGES
                        && change.getBuilds().stream().anyMatch(PrerequisiteTrial::isOwnMergeFailure));
    }

    /** Returns the possible prerequisites of {@code change} if all of them are its dependencies again, and otherwise none. */
    public static List<PendingChange> listPrerequisites(QueueView queue, PendingChange change) {
        List<ChangeId> ids = change.getHoldHistory().awaitedChanges();
        if (!isPossible(change, ids.size()) || change.pendingParent != null || change.isFailureDeferred()) {
            return List.of();
        }
        List<PendingChange> prerequisites = ids.stream()
                .flatMap(id -> Stream.ofNullable(queue.findUndecidedChange(id)))
                .toList();
        return prerequisites.stream().allMatch(change::dependsOn) ? prerequisites : List.of();
    }

    /** Returns the combination of {@code prerequisites} that needs another build of {@code change}, or null if the trial has ended. */
    public static @Nullable Set<ChangeId> findNextCombination(
            QueueView queue, PendingChange change, List<PendingChange> prerequisites) {
        if (change.conclusiveBuilds.stream().anyMatch(build -> build.getRecord().result() == BuildResult.PASSED)) {
            return null;
        }
        for (Set<ChangeId> combination : listCombinations(prerequisites)) {
            List<Build> builds = listBuilds(queue, change, combination);
            if (!areFailuresConclusive(queue, change, builds, null)) {
                return builds.size() < MAX_BUILDS_PER_COMBINATION ? combination : null;
            }
        }
        return null;
    }

    /** Returns the workers of {@code job} that have passed a build since {@code change} began to fail. */
    public static Predicate<String> findTrustedWorkers(QueueView queue, PendingChange change, @Nullable String job) {
        long firstFailureId = change.getBuilds().stream()
                .filter(build -> build.getRecord().result() == BuildResult.FAILED)
                .mapToLong(build -> build.getId().value())
                .min()
                .orElse(Long.MAX_VALUE);
        return name -> queue.getAttribution()
                        .getLastPassedBuild(WorkerSession.createWorkerKey(name, job))
                        .value()
                > firstFailureId;
    }

    /** Returns whether {@code change} fails on {@code target}, or with null on any, whichever of {@code prerequisites} land. */
    static boolean isFailureIndependent(
            QueueView queue, PendingChange change, List<PendingChange> prerequisites, @Nullable String target) {
        return isPossible(change, prerequisites.size())
                && listCombinations(prerequisites).stream()
                        .allMatch(combination ->
                                areFailuresConclusive(queue, change, listBuilds(queue, change, combination), target));
    }

    /** Omits the empty combination, and those with a stack child that lacks its parent. {@code changes} are in order. */
    private static List<Set<ChangeId>> listCombinations(List<PendingChange> changes) {
        List<ChangeId> ids = changes.stream().map(PendingChange::getId).toList();
        Stream<List<ChangeId>> prefixes =
                IntStream.range(0, ids.size()).mapToObj(omittedCount -> ids.subList(0, ids.size() - omittedCount));
        return Stream.concat(prefixes, ids.stream().skip(1).map(List::of))
                .<Set<ChangeId>>map(LinkedHashSet::new)
                .filter(combination -> changes.stream()
                        .filter(member -> combination.contains(member.getId()))
                        .flatMap(member -> Stream.ofNullable(member.getSpec().parent()))
                        .allMatch(parent -> combination.contains(parent) || !ids.contains(parent)))
                .toList();
    }

    /** Returns the finished builds since the latest hold whose tree is the present mainline, {@code combination} and {@code change}. */
    private static List<Build> listBuilds(QueueView queue, PendingChange change, Set<ChangeId> combination) {
        Predicate<ChangeId> isLanded = id -> queue.findVerdict(id) instanceof Verdict.Landed;
        return change.getBuilds().stream()
                .filter(build -> build.getRecord().result() != null
                        && build.getKind() != BuildKind.PROBE
                        && build.getSpec().fundedAtMs()
                                >= change.getHoldHistory().heldAtMs()
                        && build.getSpec().assumesNotLanded().listIds(queue).stream()
                                .noneMatch(isLanded)
                        && build.getSpec().assumesLanded().listIds(queue).stream()
                                .filter(isLanded.negate())
                                .collect(Collectors.toSet())
                                .equals(combination))
                .toList();
    }

    private static boolean isOwnMergeFailure(Build build) {
        return build.getRecord().isMergeFailure() && !build.getRecord().isMergeFailureOfDependency();
    }

    private static boolean areFailuresConclusive(
            QueueView queue, PendingChange change, List<Build> builds, @Nullable String target) {
        List<Build> results =
                builds.stream().filter(change.conclusiveBuilds::contains).toList();
        if (results.stream().anyMatch(PrerequisiteTrial::isOwnMergeFailure)) {
            return true;
        }
        List<BuildFailure> failures = results.stream()
                .filter(BuildFailure::hasFailedCommand)
                .map(BuildFailure::of)
                .filter(failure -> !queue.getAttribution().hasMainlineFaultOn(failure.getTargets())
                        && (target == null || failure.namedTargets().contains(target)))
                .toList();
        return failures.size() >= REQUIRED_FAILURES
                && results.stream().noneMatch(build -> build.getRecord().result() == BuildResult.PASSED)
                && failures.stream()
                        .anyMatch(failure -> failure.build().getSpec().session().isJobSession()
                                || findTrustedWorkers(queue, change, failure.getJob())
                                        .test(failure.getWorkerName()));
    }
}
