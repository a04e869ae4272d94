package io.mergeq.cli.replay;

import io.mergeq.api.events.BuildEvent;
import io.mergeq.api.events.LogEntry;
import io.mergeq.api.events.LogEvent;
import io.mergeq.core.model.ChangeId;
import io.mergeq.simulator.workload.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The events of one replay, selected from the cluster's log and with the workload's ids. */
final class ReplayLog {
    private final Map<String, String> workloadIdsByClusterId = new HashMap<>();
    private final Set<String> workloadTargets = new HashSet<>();
    private final Consumer<LogEntry> output;
    private final Consumer<String> partialPaths;

    /** The changes of all clients that have entered each queue during the replay, in queue order. */
    private final Map<String, Set<String>> queuedIdsByQueue = new HashMap<>();

    private final Set<String> finalChanges = new HashSet<>();
    private final Set<String> chargedBuilds = new HashSet<>();
    private int acceptedCount;
    private int landedCount;

    /** {@code partialPaths} receives the id of each build whose assumptions about other clients' changes are omitted. */
    ReplayLog(
            Workload workload,
            String idPrefix,
            int clusterBudget,
            Consumer<LogEntry> output,
            Consumer<String> partialPaths) {
        this.partialPaths = partialPaths;
        this.output = output;
        workload.changes().forEach(change -> workloadTargets.addAll(change.targets()));
        workload.changes().forEach(change -> workloadIdsByClusterId.put(idPrefix + change.id(), change.id()));
        if (clusterBudget != workload.header().budget()) {
            output.accept(new LogEntry(0, new LogEvent.BudgetChanged(clusterBudget, null)));
        }
    }

    /** Adds {@code entry} unless it is about another client's change. A verdict is also passed to {@code onVerdict}. */
    void addEntry(LogEntry entry, Consumer<LogEntry> onVerdict) {
        LogEvent event = entry.event();
        Set<String> queuedIds = queuedIdsByQueue.computeIfAbsent(entry.queue(), unused -> new LinkedHashSet<>());
        updateOrder(queuedIds, event);
        String changeId = event.findChangeId();
        if (changeId != null
                && !workloadIdsByClusterId.containsKey(changeId)
                && !isOwnCheck(event)
                && !hasOwnMember(event)) {
            return;
        }
        if (event instanceof LogEvent.ChangeAccepted) {
            acceptedCount++;
        } else if (event instanceof LogEvent.BuildFunded funded) {
            chargedBuilds.add(funded.build());
            List<String> members = funded.members() == null ? null : selectOwnIds(funded.members());
            if (!Objects.equals(members, funded.members())
                    || !workloadIdsByClusterId.keySet().containsAll(funded.assumesLanded())
                    || !workloadIdsByClusterId.keySet().containsAll(funded.assumesNotLanded())) {
                partialPaths.accept(funded.build());
            }
            event = new LogEvent.BuildFunded(
                    funded.build(),
                    members == null ? funded.head() : members.get(members.size() - 1),
                    funded.kind(),
                    selectOwnIds(funded.assumesLanded()),
                    selectOwnIds(funded.assumesNotLanded()),
                    funded.session(),
                    funded.worker(),
                    funded.targets(),
                    members,
                    funded.reusedTargets(),
                    funded.reusedPasses());
        } else if (event instanceof LogEvent.ChangeMoved moved) {
            event = new LogEvent.ChangeMoved(
                    moved.change(),
                    queuedIds.stream()
                            .dropWhile(id -> !id.equals(moved.change()))
                            .skip(1)
                            .filter(workloadIdsByClusterId::containsKey)
                            .findFirst()
                            .orElse(null));
        } else if (event instanceof LogEvent.BuildFinished finished) {
            chargedBuilds.remove(finished.build());
            event = new LogEvent.BuildFinished(
                    finished.build(),
                    findOwnHead(finished),
                    finished.result(),
                    finished.failedTargets(),
                    finished.hintedChanges(),
                    finished.message(),
                    finished.passedTargets());
        } else if (event instanceof LogEvent.BuildCancelRequested request) {
            event = new LogEvent.BuildCancelRequested(request.build(), findOwnHead(request), request.reason());
        } else if (event instanceof LogEvent.TargetFailed failed) {
            event = new LogEvent.TargetFailed(failed.build(), findOwnHead(failed), failed.target(), failed.tests());
        } else if (isVerdict(event)) {
            finalChanges.add(changeId);
            landedCount += event instanceof LogEvent.ChangeLanded ? 1 : 0;
            onVerdict.accept(entry);
        }
        output.accept(new LogEntry(
                entry.timeS(), entry.queue(), event.mapChangeIds(id -> workloadIdsByClusterId.getOrDefault(id, id))));
    }

    /** Returns whether every change is final and every slot of its builds is released. */
    boolean isComplete() {
        return finalChanges.size() == workloadIdsByClusterId.size() && chargedBuilds.isEmpty();
    }

    String describeProgress() {
        return String.format(
                Locale.ROOT,
                "%d of %d changes submitted: %d pending, %d landed, %d not landed; %d builds",
                acceptedCount,
                workloadIdsByClusterId.size(),
                acceptedCount - finalChanges.size(),
                landedCount,
                finalChanges.size() - landedCount,
                chargedBuilds.size());
    }

    private @Nullable String findOwnHead(BuildEvent event) {
        String head = event.head();
        return workloadIdsByClusterId.containsKey(head)
                        || ChangeId.MAINLINE.value().equals(head)
                ? head
                : null;
    }

    /** Returns whether {@code event} is about a group with an own change. Its head may be another client's. */
    private boolean hasOwnMember(LogEvent event) {
        return event instanceof LogEvent.BuildFunded funded
                ? funded.members() != null && !selectOwnIds(funded.members()).isEmpty()
                : event instanceof BuildEvent build && chargedBuilds.contains(build.build());
    }

    /** Returns whether {@code event} is about a check of the mainline for own changes. Another client's may have another duration. */
    private boolean isOwnCheck(LogEvent event) {
        return event instanceof BuildEvent build
                && ChangeId.MAINLINE.value().equals(build.head())
                && (event instanceof LogEvent.BuildFunded funded
                        ? acceptedCount > finalChanges.size()
                                && funded.targets() != null
                                && workloadTargets.containsAll(funded.targets())
                        : chargedBuilds.contains(build.build()));
    }

    private static void updateOrder(Set<String> queuedIds, LogEvent event) {
        if (event instanceof LogEvent.ChangeAccepted || event instanceof LogEvent.ChangeReleased) {
            queuedIds.add(event.findChangeId());
        } else if (event instanceof LogEvent.ChangeMoved moved) {
            List<String> order = new ArrayList<>(queuedIds);
            order.remove(moved.change());
            // An unknown successor was queued before the replay began.
            order.add(
                    moved.before() == null ? order.size() : Math.max(0, order.indexOf(moved.before())), moved.change());
            queuedIds.clear();
            queuedIds.addAll(order);
        } else if (event instanceof LogEvent.ChangeHeld || isVerdict(event)) {
            queuedIds.remove(event.findChangeId());
        }
    }

    private static boolean isVerdict(LogEvent event) {
        return event instanceof LogEvent.ChangeLanded
                || event instanceof LogEvent.ChangeFailed
                || event instanceof LogEvent.ChangeCancelled;
    }

    private List<String> selectOwnIds(List<String> ids) {
        return ids.stream().filter(workloadIdsByClusterId::containsKey).toList();
    }
}
