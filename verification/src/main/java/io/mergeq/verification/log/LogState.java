package io.mergeq.verification.log;

import io.mergeq.api.events.LogEvent;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.QueueName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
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

/** One queue as the events so far describe it. Dependencies are derived from targets, not taken from the log. */
final class LogState {
    final Map<String, LoggedChange> changes = new HashMap<>();
    final Set<LoggedChange> pendingChanges = new LinkedHashSet<>();
    final Map<String, LoggedBuild> chargedBuilds = new LinkedHashMap<>();

    final List<LoggedChange> landedChanges = new ArrayList<>();

    /** A held change counts as cancelled, and its release adds a new change with the same id. */
    final Set<String> heldChangeIds = new LinkedHashSet<>();

    final QueueName name;
    final LoggedCluster cluster;

    final LoggedJobs jobs = new LoggedJobs();

    double nowS;
    int chargedSlotCount;

    private final Map<String, Set<LoggedChange>> pendingByTarget = new HashMap<>();

    /** The head of every check of the mainline. A change may have the same id. */
    final LoggedChange mainline = new LoggedChange(ChangeId.MAINLINE.value(), List.of(), null);

    private long nextRank;

    LogState(QueueName name, LoggedCluster cluster) {
        this.name = name;
        this.cluster = cluster;
    }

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

    /** Returns whether the change with the id of {@code change} is in the queue or held. */
    boolean isUndecided(LoggedChange change) {
        return heldChangeIds.contains(change.id) || getChange(change.id).isPending();
    }

    /** Returns whether {@code build} may have members of another client, which decide its result and keep it running. */
    boolean isPartialGroup(LoggedBuild build) {
        return build.isGroup && cluster.partialPathIds.contains(build.id);
    }

    void addChange(LoggedChange change) {
        change.rank = nextRank++;
        change.targets.forEach(target -> getPendingChanges(target).add(change));
        changes.put(change.id, change);
        cluster.acceptedChangeIds.add(change.id);
        pendingChanges.add(change);
    }

    Set<LoggedChange> findPendingDependencies(LoggedChange change) {
        return findConflicts(change, other -> other.rank < change.rank);
    }

    /** Returns the pending dependencies of {@code members}, other than those. */
    Set<LoggedChange> findPendingDependencies(List<LoggedChange> members) {
        Set<LoggedChange> dependencies = new LinkedHashSet<>();
        members.forEach(member -> dependencies.addAll(findPendingDependencies(member)));
        members.forEach(dependencies::remove);
        return dependencies;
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
            if (build.isGroup) {
                build.reordered |= build.tree.contains(change) && !Collections.disjoint(build.tree, passedChanges);
            } else if (build.head == change) {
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
        if (finalState == FinalState.LANDED) {
            landedChanges.add(change);
        }
        change.finishedBuilds.clear();
        change.passedGroups.clear();
    }

    void releaseChange(String id, List<String> targets) {
        LoggedChange held = getChange(id);
        LoggedChange released = new LoggedChange(id, targets, held.parent == null ? null : getChange(held.parent.id));
        released.fundedBuildCount = held.fundedBuildCount;
        released.rewriteConflictEndedAtS = "rewrite_conflict".equals(held.holdReason) ? nowS : null;
        released.wasContained = held.wasContained || "contained".equals(held.holdReason);
        released.requiredPassCount = held.requiredPassCount;
        heldChangeIds.remove(id);
        addChange(released);
    }

    /** Discards the finished builds of {@code change}, and the results of those that hold a slot. */
    void invalidateBuilds(LoggedChange change) {
        change.finishedBuilds.clear();
        change.passedGroups.clear();
        change.invalidatedBuildCount = change.fundedBuildCount;
    }

    void invalidateAffectedBuilds(List<String> targets) {
        pendingChanges.stream()
                .filter(change -> targets.stream().anyMatch(change::affectsTarget))
                .forEach(this::invalidateBuilds);
    }

    void addBuild(LoggedBuild build) {
        chargedBuilds.put(build.id, build);
        build.jobs = build.members.stream()
                .flatMap(member -> jobs.selectJobs(member).stream())
                .collect(Collectors.toSet());
        chargeSlots(build.jobs.isEmpty() ? 1 : 0);
        build.mainlineLength = landedChanges.size();
        build.members.forEach(member -> member.fundedBuildCount++);
        if (build.isGroup) {
            build.tree = Stream.concat(build.included.stream(), build.members.stream())
                    .sorted(Comparator.comparingLong(change -> change.rank))
                    .toList();
        } else {
            build.head.runningBuilds.add(build);
        }
    }

    void startRun(LogEvent.JobStarted run) {
        jobs.chargedRuns.put(run.run(), run);
        chargeSlots(1);
        getChargedBuild(run.build()).runningJobs.put(run.job(), run.run());
    }

    /** An adopted run belongs to no build. */
    void adoptRun(LogEvent.RunAdopted run) {
        jobs.chargedRuns.put(run.run(), new LogEvent.JobStarted(run.run(), run.branch(), run.run(), "", "", ""));
        chargeSlots(1);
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
        chargeSlots(-1);
    }

    void requestCancel(LoggedBuild build) {
        build.head.runningBuilds.remove(build);
        if (build.cancelRequestedAtS == null) {
            build.cancelRequestedAtS = nowS;
        }
    }

    void finishBuild(LoggedBuild build, BuildResult result, List<String> failedTargets) {
        build.result = result;
        build.finishedAtS = nowS;
        build.failedTargets = failedTargets;
        chargedBuilds.remove(build.id);
        cluster.partialPathIds.remove(build.id);
        chargeSlots(build.jobs.isEmpty() ? -1 : 0);
        build.head.runningBuilds.remove(build);
        if (build.isGroup) {
            for (int index = 0; index < build.members.size() && result == BuildResult.PASSED; index++) {
                LoggedChange member = build.members.get(index);
                if (member.isPending() && build.memberOrdinals.get(index) >= member.invalidatedBuildCount) {
                    member.passedGroups.add(build);
                }
            }
        } else if (build.head.isPending()
                && result != BuildResult.CANCELLED
                && build.ordinal >= build.head.invalidatedBuildCount) {
            build.head.finishedBuilds.add(build);
        }
    }

    private void chargeSlots(int count) {
        chargedSlotCount += count;
        cluster.chargedSlotCount += count;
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
