package io.mergeq.core.legacy;

import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.HoldHistory;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.TrialBuilds;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Whether a change has failed with each combination of its possible prerequisites, under rules version 4. */
final class LegacyTrial {
    /** The number of combinations doubles with each change. */
    private static final int MAX_PREREQUISITES = 2;

    private static final int REQUIRED_FAILURES = 2;

    private LegacyTrial() {}

    /** A change that does not merge is tried with each of many changes and with each prefix of them, because such builds are short. */
    private static boolean isPossible(PendingChange change, int prerequisiteCount) {
        return prerequisiteCount <= MAX_PREREQUISITES
                || (prerequisiteCount <= HoldHistory.MAX_AWAITED_CHANGES
                        && change.getBuilds().stream().anyMatch(TrialBuilds::isOwnMergeFailure));
    }

    /** Returns the workers of {@code job} that have passed a build since {@code change} began to fail. */
    private static Predicate<String> findTrustedWorkers(QueueView queue, PendingChange change, @Nullable String job) {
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
                builds.stream().filter(change.conclusiveBuilds::contains).toList();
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
