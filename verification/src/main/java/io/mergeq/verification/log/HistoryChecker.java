package io.mergeq.verification.log;

import io.mergeq.api.PassReuseMode;
import io.mergeq.api.events.LogEntry;
import io.mergeq.api.events.LogEvent;
import io.mergeq.core.model.QueueName;
import io.mergeq.simulator.workload.Workload;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Checks one complete event log in a single pass, up to its first violation: each queue by itself, and one budget for all.
 * The time per event is proportional to the
 * running builds and to the conflicts of the change that it concerns. An instance is confined to one thread.
 */
public final class HistoryChecker {
    private final LoggedCluster cluster = new LoggedCluster();
    private final Map<QueueName, QueueChecker> queues = new LinkedHashMap<>();
    private final List<QueueChecker> removedQueues = new ArrayList<>();
    private final @Nullable GroundTruth truth;
    private final RunConditions conditions;

    private HistoryChecker(@Nullable Workload workload, RunConditions conditions) {
        this.conditions = conditions;
        truth = workload == null ? null : new GroundTruth(workload);
        cluster.budget = workload == null ? 0 : workload.header().budget();
        getQueue(QueueName.DEFAULT);
    }

    /** Creates a checker for a run in virtual time, in which every event must be on time. */
    public static HistoryChecker forSimulation(Workload workload) {
        return new HistoryChecker(workload, RunConditions.SIMULATION);
    }

    /**
     * Creates a checker for a cluster's log that uses the ids and the time of {@code workload}. The budget is the
     * workload's until the log sets another.
     */
    public static HistoryChecker forReplay(Workload workload, double toleranceS) {
        return new HistoryChecker(workload, new RunConditions(toleranceS, true));
    }

    /** Creates a checker for a cluster's log from its first event, which gives the budget, targets and parents itself. */
    public static HistoryChecker forCluster(double toleranceS) {
        return new HistoryChecker(null, new RunConditions(toleranceS, true));
    }

    public CheckReport checkLog(Iterable<LogEntry> entries) {
        entries.forEach(this::checkEntry);
        return finishCheck();
    }

    /** Declares, before its funding, that the log omits assumptions of {@code buildId}, in which it may differ from another build. */
    public void addPartialPath(String buildId) {
        cluster.partialPathIds.add(buildId);
    }

    public void checkEntry(LogEntry entry) {
        cluster.eventCount++;
        getQueue(new QueueName(entry.queue())).checkEntry(entry);
        if (entry.event() instanceof LogEvent.QueueSet set) {
            cluster.passReuseByQueue.put(
                    new QueueName(set.name()), Objects.requireNonNullElse(set.passReuse(), PassReuseMode.STRICT));
        } else if (entry.event() instanceof LogEvent.QueueRemoved removed) {
            // A later queue of that name has its own mainline.
            Optional.ofNullable(queues.remove(new QueueName(removed.name()))).ifPresent(removedQueues::add);
        }
    }

    /** Checks that every change is final and every slot is released, and returns the result for the whole log. */
    public CheckReport finishCheck() {
        cluster.isLogEnded = true;
        removedQueues.forEach(QueueChecker::finishCheck);
        queues.values().forEach(QueueChecker::finishCheck);
        return getReport();
    }

    /** Returns the result for the entries so far. */
    public CheckReport getReport() {
        return new CheckReport(getQueue(QueueName.DEFAULT).listPromises(), cluster.eventCount, cluster.violation);
    }

    private QueueChecker getQueue(QueueName name) {
        return queues.computeIfAbsent(name, unused -> new QueueChecker(name, cluster, truth, conditions));
    }
}
