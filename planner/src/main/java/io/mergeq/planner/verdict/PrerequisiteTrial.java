package io.mergeq.planner.verdict;

import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.HoldHistory;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.TrialBuilds;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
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
                        && change.getBuilds().stream().anyMatch(TrialBuilds::isOwnMergeFailure));
    }

    /** Returns the possible prerequisites of {@code change} if all of them are its dependencies again, and otherwise none. */
    public static List<PendingChange> listPrerequisites(QueueView queue, PendingChange change) {
        List<ChangeId> ids = change.getHoldHistory().awaitedChanges();
        if (!isPossible(change, ids.size()) || change.getPendingParent() != null || change.isFailureDeferred()) {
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
        if (change.getConclusiveBuilds().stream()
                .anyMatch(build -> build.getRecord().result() == BuildResult.PASSED)) {
            return null;
        }
        for (Set<ChangeId> combination : TrialBuilds.listCombinations(prerequisites)) {
            List<Build> builds = TrialBuilds.listBuilds(queue, change, combination);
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
                && TrialBuilds.listCombinations(prerequisites).stream()
                        .allMatch(combination -> areFailuresConclusive(
                                queue, change, TrialBuilds.listBuilds(queue, change, combination), target));
    }

    private static boolean areFailuresConclusive(
            QueueView queue, PendingChange change, List<Build> builds, @Nullable String target) {
        List<Build> results =
                builds.stream().filter(change.getConclusiveBuilds()::contains).toList();
        if (results.stream().anyMatch(TrialBuilds::isOwnMergeFailure)) {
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
