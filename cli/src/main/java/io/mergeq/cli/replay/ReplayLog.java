package io.mergeq.cli.replay;

import io.mergeq.api.events.LogEntry;
import io.mergeq.api.events.LogEvent;
import io.mergeq.simulator.workload.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** The events of one replay, selected from the cluster's log and with the workload's ids. */
final class ReplayLog {
    private final Map<String, String> workloadIdsByClusterId = new HashMap<>();
    private final List<LogEntry> entries = new ArrayList<>();
    private final List<Double> acceptedEpochS = new ArrayList<>();
    private final Set<String> finalChanges = new HashSet<>();
    private final Set<String> chargedBuilds = new HashSet<>();
    private int landedCount;

    ReplayLog(Workload workload, String idPrefix, int clusterBudget) {
        workload.changes().forEach(change -> workloadIdsByClusterId.put(idPrefix + change.id(), change.id()));
        if (clusterBudget != workload.header().budget()) {
            entries.add(new LogEntry(0, new LogEvent.BudgetChanged(clusterBudget, null)));
        }
    }

    /** Adds {@code entry} unless it is about another client's change. A verdict is also passed to {@code onVerdict}. */
    void addEntry(LogEntry entry, Consumer<LogEntry> onVerdict) {
        LogEvent event = entry.event();
        String changeId = event.findChangeId();
        if (changeId != null && !workloadIdsByClusterId.containsKey(changeId)) {
            return;
        }
        if (event instanceof LogEvent.ChangeAccepted) {
            acceptedEpochS.add(entry.timeS());
        } else if (event instanceof LogEvent.BuildFunded funded) {
            chargedBuilds.add(funded.build());
            event = new LogEvent.BuildFunded(
                    funded.build(),
                    funded.head(),
                    funded.kind(),
                    selectOwnIds(funded.assumesLanded()),
                    selectOwnIds(funded.assumesNotLanded()),
                    funded.session(),
                    funded.worker());
        } else if (event instanceof LogEvent.BuildFinished finished) {
            chargedBuilds.remove(finished.build());
        } else if (event instanceof LogEvent.ChangeLanded
                || event instanceof LogEvent.ChangeFailed
                || event instanceof LogEvent.ChangeCancelled) {
            finalChanges.add(changeId);
            landedCount += event instanceof LogEvent.ChangeLanded ? 1 : 0;
            onVerdict.accept(entry);
        }
        entries.add(new LogEntry(entry.timeS(), event.mapChangeIds(id -> workloadIdsByClusterId.getOrDefault(id, id))));
    }

    /** Returns whether every change is final and every slot of its builds is released. */
    boolean isComplete() {
        return finalChanges.size() == workloadIdsByClusterId.size() && chargedBuilds.isEmpty();
    }

    String describeProgress() {
        return String.format(
                Locale.ROOT,
                "%d of %d changes submitted: %d pending, %d landed, %d not landed; %d builds",
                acceptedEpochS.size(),
                workloadIdsByClusterId.size(),
                acceptedEpochS.size() - finalChanges.size(),
                landedCount,
                finalChanges.size() - landedCount,
                chargedBuilds.size());
    }

    List<LogEntry> convertToWorkloadTime(SubmitTimings timings, double speedup) {
        double startS = timings.estimateClusterStartS(acceptedEpochS);
        return entries.stream()
                .map(entry -> new LogEntry(Math.max(0, entry.timeS() - startS) * speedup, entry.event()))
                .toList();
    }

    private List<String> selectOwnIds(List<String> ids) {
        return ids.stream().filter(workloadIdsByClusterId::containsKey).toList();
    }
}
