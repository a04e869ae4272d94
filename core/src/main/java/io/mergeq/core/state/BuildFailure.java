package io.mergeq.core.state;

import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildCompletion;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.JobStatus;
import io.mergeq.core.model.TargetSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A build whose command failed or did not complete. Its change, its worker, the farm or the mainline may be the cause.
 *
 * @param namedTargets the head's targets that the build names as failed, sorted and distinct
 */
public record BuildFailure(Build build, List<String> namedTargets) {
    public static BuildFailure of(Build build) {
        Set<String> namedTargets = new TreeSet<>();
        for (String target : build.getRecord().failedTargets()) {
            if (build.listsTarget(target)) {
                namedTargets.add(target);
            }
        }
        return new BuildFailure(build, List.copyOf(namedTargets));
    }

    public static boolean hasFailedCommand(Build build) {
        return build.getRecord().result() == BuildResult.FAILED
                && !build.getRecord().isMergeFailure();
    }

    /** Returns whether {@code build} was lost, its changes may be the cause, and none of its assumptions has turned out wrong. */
    public static boolean isAttributableLoss(Build build) {
        BuildCompletion completion = build.getRecord().completion();
        return completion != null
                && completion.report().result() == BuildResult.LOST
                && completion.attributable()
                && build.isEligibleForLanding();
    }

    /** Returns the failed builds of {@code change} that still count, and its lost builds if there are at least {@code minLossCount}. */
    public static List<BuildFailure> listFailures(PendingChange change, int minLossCount) {
        // A snapshot does not hold the builds of a final change.
        if (change.resolved) {
            return List.of();
        }
        // The planner calls this for every failing change in most rounds, where streams took a quarter of a round's
        // time.
        List<BuildFailure> failures = new ArrayList<>();
        for (Build build : change.conclusiveBuilds) {
            if (hasFailedCommand(build)) {
                failures.add(of(build));
            }
        }
        int failedCount = failures.size();
        for (Build build : change.inconclusiveBuilds) {
            if (build.getRecord().result() == BuildResult.LOST
                    && build.getRecord().cancelReason() != CancelReason.INVALIDATED) {
                failures.add(of(build));
            }
        }
        return failures.size() - failedCount < minLossCount ? failures.subList(0, failedCount) : failures;
    }

    public BuildId getId() {
        return build.getId();
    }

    public String getWorkerName() {
        return build.getSpec().workerName();
    }

    /** Returns the required job that failed, if the build has jobs. */
    public @Nullable String getJob() {
        return build.getSpec().job();
    }

    public String getWorkerKey() {
        return build.getSpec().getWorkerKey();
    }

    /** Returns when the failed command took its slot. A required job may have waited for one since its build was funded. */
    public long getStartedAtMs() {
        return build.getRecord().jobs().stream()
                .filter(job -> job.name().equals(getJob()))
                .mapToLong(JobStatus::startedAtMs)
                .findFirst()
                .orElse(build.getSpec().fundedAtMs());
    }

    public boolean hasSameJob(BuildFailure other) {
        return Objects.equals(getJob(), other.getJob());
    }

    /** Returns the targets among which the cause lies. */
    public List<String> getTargets() {
        return TargetSet.computeUnion(
                namedTargets.isEmpty() ? build.getTargets() : namedTargets,
                build.getRecord().addedDependencies());
    }

    public boolean isCoveredBy(AttributionCheck check) {
        return precedesCheck(check) && getTargets().stream().allMatch(check::coversTarget);
    }

    /** Returns whether {@code check} is of the failed job, was funded after this build, and did not end before it. */
    public boolean precedesCheck(AttributionCheck check) {
        return check.build().isAfter(getId())
                && Objects.equals(getJob(), check.job())
                && (check.passedAtMs() == 0 || check.passedAtMs() >= getFinishedAtMs());
    }

    public long getFinishedAtMs() {
        return build.getSpec().fundedAtMs() + build.getRecord().getDurationMs();
    }

    /** Returns the {@link #getTargets} that none of {@code checks} covers. */
    public List<String> listUncheckedTargets(Collection<AttributionCheck> checks) {
        List<String> targets = getTargets();
        for (AttributionCheck check : checks) {
            if (!targets.isEmpty() && precedesCheck(check)) {
                targets = check.listUncoveredTargets(targets);
            }
        }
        return targets;
    }

    /** Returns the number of failures of {@code change} that were discarded and are still retained. */
    public static long countDiscardedFailures(PendingChange change) {
        return change.inconclusiveBuilds.stream()
                .filter(BuildFailure::hasFailedCommand)
                .count();
    }

    /** Returns whether an assumption of the build has turned out wrong on each target that may have failed. */
    public boolean isRefuted() {
        return build.getRecord().isContradicted()
                && namedTargets.stream().allMatch(build.getRecord()::isContradictedOn);
    }

    /** Returns whether both failures name a common target, or neither names any. */
    public boolean hasCommonFailedTarget(BuildFailure other) {
        return namedTargets.isEmpty()
                ? other.namedTargets.isEmpty()
                : TargetSet.intersectsSorted(namedTargets, other.namedTargets);
    }
}
