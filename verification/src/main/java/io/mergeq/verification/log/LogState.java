package io.mergeq.verification.log;

import io.mergeq.api.events.LogEvent;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.FinalState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The queue as the events so far describe it. Dependencies are derived from targets, not taken from the log. */
final class LogState {
    final Map<String, LoggedChange> changes = new HashMap<>();
    final Set<LoggedChange> pendingChanges = new LinkedHashSet<>();
    final Map<String, LoggedBuild> chargedBuilds = new LinkedHashMap<>();

    /** A held change counts as cancelled, and its release adds a new change with the same id. */
    final Set<String> heldChangeIds = new LinkedHashSet<>();

    /** The builds whose assumptions about other clients' changes the log omits. */
    final Set<String> partialPathIds = new HashSet<>();

    final LoggedJobs jobs = new LoggedJobs();

    double nowS;
    int chargedSlotCount;

    private final Map<String, Set<LoggedChange>> pendingByTarget = new HashMap<>();

    /** The head of every check of the mainline. A change may have the same id. */
    final LoggedChange mainline = new LoggedChange(ChangeId.MAINLINE.value(), List.of(), null);

    private long nextRank;

    boolean isKnownChange(String id) {
        return changes.containsKey(id) || id.equals(mainline.id);
    }

    /** Returns a change that is known to be accepted. */
    LoggedChange getChange(String id) {
        return Objects.requireNonNull(changes.getOrDefault(id, id.equals(mainline.id) ? mainline : null));
    }

    /** Returns a build that is known to hold a slot. */
    LoggedBuild getChargedBuild(String id) {
        return Objects.requireNonNull(chargedBuilds.get(id));
    }

    boolean isLanded(String changeId) {
        LoggedChange change = changes.get(changeId);
        return change != null && change.isLanded();
    }

    void addChange(LoggedChange change) {
        change.rank = nextRank++;
        change.targets.forEach(target -> getPendingChanges(target).add(change));
        changes.put(change.id, change);
        pendingChanges.add(change);
    }

    Set<LoggedChange> findPendingDependencies(LoggedChange change) {
        return findConflicts(change, other -> other.rank < change.rank);
    }

    /** Moves {@code change} directly ahead of {@code successor}, or to the tail, and updates the builds' assumptions. */
    void moveChange(LoggedChange change, @Nullable LoggedChange successor) {
        Set<LoggedChange> oldDependencies = findPendingDependencies(change);
        List<LoggedChange> order = new ArrayList<>(pendingChanges);
        order.remove(change);
        order.add(successor == null ? order.size() : order.indexOf(successor), change);
        order.forEach(other -> other.rank = nextRank++);
        pendingChanges.clear();
        pendingChanges.addAll(order);
        Set<LoggedChange> passedChanges =
                findConflicts(change, other -> oldDependencies.contains(other) != (other.rank < change.rank));
        Stream<LoggedBuild> finishedBuilds = pendingChanges.stream().flatMap(head -> head.finishedBuilds.stream());
        Stream.concat(chargedBuilds.values().stream(), finishedBuilds).forEach(build -> {
            if (build.head == change) {
                passedChanges.forEach(build::reverseEdge);
            } else if (passedChanges.contains(build.head)) {
                build.reverseEdge(change);
            }
            build.reordered |= build.included.contains(change) && !Collections.disjoint(build.included, passedChanges);
        });
    }

    void resolveChange(LoggedChange change, FinalState finalState) {
        change.finalState = finalState;
        pendingChanges.remove(change);
        change.targets.forEach(target -> getPendingChanges(target).remove(change));

        change.finishedBuilds.clear();
    }

    void releaseChange(String id, List<String> targets) {
        LoggedChange held = getChange(id);
        LoggedChange released = new LoggedChange(id, targets, held.parent == null ? null : getChange(held.parent.id));
        released.fundedBuildCount = held.fundedBuildCount;
        released.rewriteConflictEndedAtS = "rewrite_conflict".equals(held.holdReason) ? nowS : null;
        released.requiredPassCount = held.requiredPassCount;
        heldChangeIds.remove(id);
        addChange(released);
    }

    /** Discards the finished builds of {@code change}, and the results of those that hold a slot. */
    void invalidateBuilds(LoggedChange change) {
        change.finishedBuilds.clear();
        change.invalidatedBuildCount = change.fundedBuildCount;
    }

    void invalidateAffectedBuilds(List<String> targets) {
        pendingChanges.stream()
                .filter(change -> targets.stream().anyMatch(change::affectsTarget))
                .forEach(this::invalidateBuilds);
    }

    void addBuild(LoggedBuild build) {
        chargedBuilds.put(build.id, build);
        build.jobs = jobs.selectJobs(build.head);
        chargedSlotCount += build.jobs.isEmpty() ? 1 : 0;
        build.head.runningBuilds.add(build);
        build.head.fundedBuildCount++;
    }

    void startRun(LogEvent.JobStarted run) {
        jobs.chargedRuns.put(run.run(), run);
        chargedSlotCount++;
        getChargedBuild(run.build()).runningJobs.put(run.job(), run.run());
    }

    /** Records that a run was asked to stop or has stopped. */
    void stopRun(String id, boolean hasPassed) {
        LogEvent.JobStarted run = Objects.requireNonNull(jobs.chargedRuns.get(id));
        LoggedBuild build = chargedBuilds.get(run.build());
        if (build != null) {
            build.runningJobs.remove(run.job(), id);
            if (hasPassed) {
                build.passedJobs.add(run.job());
            }
        }
    }

    void releaseRun(String id) {
        jobs.chargedRuns.remove(id);
        chargedSlotCount--;
    }

    void requestCancel(LoggedBuild build) {
        if (build.head.runningBuilds.remove(build)) {
            build.cancelRequestedAtS = nowS;
        }
    }

    void finishBuild(LoggedBuild build, BuildResult result, List<String> failedTargets) {
        build.result = result;
        build.failedTargets = failedTargets;
        chargedBuilds.remove(build.id);
        partialPathIds.remove(build.id);
        chargedSlotCount -= build.jobs.isEmpty() ? 1 : 0;
        build.head.runningBuilds.remove(build);
        if (build.head.isPending()
                && result != BuildResult.CANCELLED
                && build.ordinal >= build.head.invalidatedBuildCount) {
            build.head.finishedBuilds.add(build);
        }
    }

    private Set<LoggedChange> findConflicts(LoggedChange change, Predicate<LoggedChange> filter) {
        Stream<LoggedChange> conflicts = change.targets.contains(ChangeSpec.ALL_TARGETS)
                ? pendingChanges.stream()
                : Stream.concat(change.targets.stream(), Stream.of(ChangeSpec.ALL_TARGETS))
                        .flatMap(target -> getPendingChanges(target).stream());
        return conflicts.filter(filter).collect(Collectors.toCollection(LinkedHashSet::new));
    }

    private Set<LoggedChange> getPendingChanges(String target) {
        return pendingByTarget.computeIfAbsent(target, unused -> new LinkedHashSet<>());
    }
}
