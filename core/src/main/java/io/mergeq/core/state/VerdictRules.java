package io.mergeq.core.state;

import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.MergeFailure;
import io.mergeq.core.model.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Pure functions that decide whether a pending change may land or fail. */
public final class VerdictRules {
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
        return change.hasDependencies() || change.isAwaitingCheck() || change.findDeferredRejection() != null
                ? null
                : findEligiblePass(change);
    }

    /** Returns whether {@code change} has passed, and waits for nothing but a check of the mainline. */
    public static boolean isCheckDue(PendingChange change) {
        return change.isAwaitingCheck() && !change.hasDependencies() && findEligiblePass(change) != null;
    }

    /** Returns the changes of those {@link LandableUnit}s that are no groups, up to the first group. */
    public static List<PendingChange> findLandableChanges(QueueView queue, int limit) {
        return LandableUnit.findUnits(queue, limit).stream()
                .takeWhile(unit -> unit.group() == null)
                .map(unit -> unit.changes().get(0))
                .toList();
    }

    /** Returns whether {@code change} has a passed build that matches once {@code earlierChanges} have landed. */
    @Internal
    public static boolean canLandAfter(PendingChange change, Set<PendingChange> earlierChanges) {
        return !change.conclusiveBuilds.isEmpty()
                && !change.isAwaitingCheck()
                && change.findDeferredRejection() == null
                && change.allDependenciesMatch(earlierChanges::contains)
                && change.conclusiveBuilds.stream()
                                .filter(build -> build.getRecord().result() == BuildResult.PASSED
                                        && build.isEligibleForLanding()
                                        && build.getOmittedDependencies().isEmpty())
                                .count()
                        >= change.requiredPassCount
                && (earlierChanges.isEmpty() || !Containers.isNestedWithAny(change, earlierChanges));
    }

    /** Returns the verdict of a change that did not apply in a build whose assumptions held. Merging has no flakes. */
    @Internal
    public static Verdict.@Nullable Failed findMergeFailure(PendingChange change) {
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

    /** Returns the lost builds of {@code change} whose assumptions held, unless a passed build overrides them. */
    public static List<Build> findMatchingLosses(PendingChange change) {
        return change.hasDependencies() || findEligiblePass(change) != null
                ? List.of()
                : change.inconclusiveBuilds.stream()
                        .filter(BuildFailure::isAttributableLoss)
                        .toList();
    }

    /**
     * Returns the latest matching failure of {@code change} that a second failure repeats: another failed build of this head, or a
     * failed build of a dependent that included the change and does not name only other targets. A matching probe that passed
     * overrides fewer than {@code failureLimit} consecutive failures, unless one pass is not enough.
     */
    public static @Nullable MatchingFailure findRepeatedFailure(PendingChange change, int failureLimit) {
        List<MatchingFailure> failures = findMatchingFailures(change);
        for (int index = failures.size() - 1; index >= 0; index--) {
            MatchingFailure failure = failures.get(index);
            if ((failures.size() > 1 || isRepeated(failure))
                    && (change.requiredPassCount > 1
                            || !isOverriddenByProbe(failure)
                            || hasConsecutiveFailures(change, failureLimit))) {
                return failure;
            }
        }
        return null;
    }

    /** Returns whether {@code change} has {@code count} matching failures since its latest pass. */
    public static boolean hasConsecutiveFailures(PendingChange change, int count) {
        List<Build> builds = change.conclusiveBuilds;
        if (builds.size() < count) {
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
        return failureCount >= count;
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

    private static boolean isRepeated(MatchingFailure failure) {
        return streamFailedBuildsWith(failure.build().getHead())
                .anyMatch(build -> build != failure.build()
                        && canShareCause(failure, build.getRecord().failedTargets()));
    }

    /** Returns the failed builds whose tree holds {@code change}: its own, and then its dependents' in no defined order. */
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
