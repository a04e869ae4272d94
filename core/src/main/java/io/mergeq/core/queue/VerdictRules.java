package io.mergeq.core.queue;

import io.mergeq.core.Internal;
import io.mergeq.core.QueueView;
import io.mergeq.core.attribution.BuildFailure;
import io.mergeq.core.attribution.LostBuilds;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildRecord;
import io.mergeq.core.ledger.BuildReport;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.ledger.MergeFailure;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Pure functions that decide whether a pending change may land or fail. */
public final class VerdictRules {
    /** After this many matching failures with no pass in between, a change's failure is due without a policy's proposal. */
    public static final int MAX_MATCHING_FAILURES = 8;

    /** After this many matching builds are lost, a change fails unless that has another cause. */
    public static final int MAX_LOST_BUILDS = 8;

    public static final int MAX_REQUIRED_PASSES = 8;

    private VerdictRules() {}

    /** Returns a passed build of {@code change} that lands it if the remaining assumptions of its required passes hold. */
    public static @Nullable Build findEligiblePass(PendingChange change) {
        int passCount = 0;
        for (Build build : change.conclusiveBuilds) {
            if (build.getRecord().result() == BuildResult.PASSED
                    && build.isEligibleForLanding()
                    && ++passCount == change.requiredPassCount) {
                return build;
            }
        }
        return null;
    }

    /** Returns a passed build that assumed exactly the outcomes of the dependencies, once all of them are final. */
    public static @Nullable Build findLandingBuild(PendingChange change) {
        return change.hasDependencies() || change.isAwaitingCheck() ? null : findEligiblePass(change);
    }

    /** Returns up to {@code limit} changes that one push can land, in queue order. */
    public static List<PendingChange> findLandableChanges(QueueView queue, int limit) {
        Set<PendingChange> landable = new LinkedHashSet<>();
        for (PendingChange change : queue.getPendingChanges()) {
            if (landable.size() < limit && canLandAfter(change, landable)) {
                landable.add(change);
            }
        }
        return List.copyOf(landable);
    }

    /** Returns whether {@code change} has a passed build that matches once {@code earlierChanges} have landed. */
    @Internal
    public static boolean canLandAfter(PendingChange change, Set<PendingChange> earlierChanges) {
        return !change.conclusiveBuilds.isEmpty()
                && !change.isAwaitingCheck()
                && change.allDependenciesMatch(earlierChanges::contains)
                && change.conclusiveBuilds.stream()
                                .filter(build -> build.getRecord().result() == BuildResult.PASSED
                                        && build.isEligibleForLanding()
                                        && build.getOmittedDependencies().isEmpty())
                                .count()
                        >= change.requiredPassCount;
    }

    /** Returns the verdict of a change that did not apply in a build whose assumptions held. Merging has no flakes. */
    static @Nullable Verdict findMergeFailure(PendingChange change) {
        if (!change.hasDependencies()) {
            for (Build build : change.conclusiveBuilds) {
                BuildReport report =
                        Objects.requireNonNull(build.getRecord().completion()).report();
                MergeFailure failure = report.mergeFailure();
                if (failure != null
                        && failure.change().equals(change.getId())
                        && !build.getRecord().isContradicted()) {
                    return new Verdict.Failed(failure.reason(), report.message(), build.getId(), null, null);
                }
            }
        }
        return null;
    }

    /** Returns the failed builds of {@code change} whose assumptions held, unless a passed build overrides them. */
    public static List<MatchingFailure> findMatchingFailures(PendingChange change) {
        List<MatchingFailure> failures = new ArrayList<>();
        if (findEligiblePass(change) == null) {
            for (Build build : change.conclusiveBuilds) {
                MatchingFailure failure = matchFailure(build);
                if (failure != null) {
                    failures.add(failure);
                }
            }
        }
        return failures;
    }

    /**
     * Returns the latest matching failure of {@code change} if a second failure confirms it: another failed build of
     * this head, or a failed build of a dependent that included the change and does not name only other targets.
     * A matching probe that passed overrides fewer than {@link #MAX_MATCHING_FAILURES} failures, unless one pass is not enough.
     * Returns null while the failure is deferred, because there is nothing left to propose.
     */
    public static @Nullable MatchingFailure findConfirmedFailure(PendingChange change) {
        return change.isFailureDeferred() ? null : findDecidingFailure(change);
    }

    /** Like {@link #findConfirmedFailure}, also for a deferred failure. */
    @Internal
    public static @Nullable MatchingFailure findDecidingFailure(PendingChange change) {
        List<MatchingFailure> failures = findMatchingFailures(change);
        for (int index = failures.size() - 1; index >= 0; index--) {
            MatchingFailure failure = failures.get(index);
            if ((failures.size() > 1 || isConfirmed(failure))
                    && (change.requiredPassCount > 1
                            || !isOverriddenByProbe(failure)
                            || hasReachedFailureLimit(change))) {
                return failure;
            }
        }
        return null;
    }

    /** Returns whether the outcome of a former dependency can have made a verdict of {@code change} due. */
    static boolean canHaveDueVerdict(PendingChange change) {
        return change.conclusiveBuilds.size() >= (change.hasDependencies() ? MAX_MATCHING_FAILURES : 1);
    }

    /** Returns whether one more evaluation of {@code change}, which has dependencies, could have an effect under rules version 2. */
    public static boolean awaitsEvaluation(PendingChange change, QueueView queue) {
        if (!change.hasDependencies() || !canHaveDueVerdict(change)) {
            return false;
        }
        if (!change.isFailureDeferred()) {
            return hasReachedFailureLimit(change) && findDecidingFailure(change) != null;
        }
        return findDecidingFailure(change) == null
                || change.isPrioritized()
                || !queue.getMainline().isVerified()
                || queue.getFailureConfirmation(change).isConfirmed();
    }

    static boolean hasReachedFailureLimit(PendingChange change) {
        List<Build> builds = change.conclusiveBuilds;
        if (builds.size() < MAX_MATCHING_FAILURES) {
            return false;
        }
        int failureCount = 0;
        for (Build build : builds) {
            if (build.getRecord().result() == BuildResult.PASSED) {
                failureCount = 0;
            } else if (matchFailure(build) != null) {
                failureCount++;
            }
        }
        return failureCount >= MAX_MATCHING_FAILURES;
    }

    @Internal
    public static boolean hasReachedLossLimit(PendingChange change, QueueView queue) {
        return !change.hasDependencies()
                && LostBuilds.hasReachedLimit(change, queue)
                && findEligiblePass(change) == null;
    }

    private static @Nullable MatchingFailure matchFailure(Build build) {
        BuildRecord record = build.getRecord();
        if (record.result() != BuildResult.FAILED) {
            return null;
        }
        PendingChange head = build.getHead();
        for (String target : record.failedTargets()) {
            if (head.getSpec().listsTarget(target)
                    && !record.isContradictedOn(target)
                    && !head.hasDependencyOn(target)) {
                return new MatchingFailure(build, target);
            }
        }
        return !head.hasDependencies() && !record.isContradicted() ? new MatchingFailure(build, null) : null;
    }

    /** Returns whether a probe passed under the assumptions that {@code failure} depends on. */
    private static boolean isOverriddenByProbe(MatchingFailure failure) {
        String target = failure.target();
        return failure.build().getHead().conclusiveBuilds.stream()
                .filter(build -> build.getKind() == BuildKind.PROBE)
                .map(Build::getRecord)
                .anyMatch(record -> record.result() == BuildResult.PASSED
                        && !(target == null ? record.isContradicted() : record.isContradictedOn(target)));
    }

    private static boolean isConfirmed(MatchingFailure failure) {
        return streamFailedBuildsWith(failure.build().getHead())
                .anyMatch(build -> build != failure.build()
                        && canShareCause(failure, build.getRecord().failedTargets()));
    }

    /** Returns the failed builds whose tree holds {@code change}: its own, and then its dependents' in no defined order. */
    @Internal
    public static Stream<Build> streamFailedBuildsWith(PendingChange change) {
        return Stream.concat(
                change.conclusiveBuilds.stream().filter(BuildFailure::hasFailedCommand),
                change.graph == null ? Stream.empty() : change.graph.streamFailedBuildsIncluding(change));
    }

    /** Returns whether a failed build that names {@code failedTargets} can have the same cause as {@code failure}. */
    private static boolean canShareCause(MatchingFailure failure, List<String> failedTargets) {
        if (failedTargets.isEmpty()) {
            return true;
        }
        return failure.target() != null
                ? failedTargets.contains(failure.target())
                : failedTargets.stream().anyMatch(failure.build().getHead().getSpec()::affectsTarget);
    }
}
