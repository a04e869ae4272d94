package io.mergeq.coordinator.monitoring;

import io.mergeq.api.ApiJson;
import io.mergeq.api.mapping.StatusMapper;
import io.mergeq.coordinator.QueueService;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.replication.ReplicationStatus;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.ToDoubleFunction;

/** The metrics that are sampled from the default queue, the ledger and this node's Raft status. A scrape reads the latest sample. */
final class StateMetrics {
    private record Series(String name, String description, Tags tags, ToDoubleFunction<QueueView> reader) {}

    private static final String FINAL_CHANGES = "mergeq.final.changes";

    private final MeterRegistry registry;
    private final QueueService service;
    private final List<Series> series = new ArrayList<>();
    private volatile List<Double> values = List.of();

    StateMetrics(MeterRegistry registry, QueueService service, Clock clock) {
        this.registry = registry;
        this.service = service;
        addNodeGauge("mergeq.ready", "1 if this coordinator serves clients", status -> status.ready() ? 1 : 0);
        addNodeGauge("mergeq.leader", "1 if this coordinator leads", status -> status.isLeader() ? 1 : 0);
        addNodeGauge("mergeq.raft.term", "Current Raft term", ReplicationStatus::term);
        addNodeGauge("mergeq.raft.applied.index", "Last applied log index", ReplicationStatus::appliedIndex);
        addSeries("mergeq.pending.changes", "Changes in the queue", queue -> queue.countPendingAndHeldChanges());
        addSeries(
                "mergeq.oldest.pending.age.seconds",
                "Age of the oldest pending change",
                queue -> getOldestAgeS(queue, clock.millis()));
        addSeries(
                "mergeq.landing.paused",
                "1 if an operator paused landing",
                queue -> queue.getLandingPause() == null ? 0 : 1);
        addSeries(
                "mergeq.budget.requested",
                "Requested budget",
                queue -> queue.getLedger().getCluster().getBudget());
        addSeries(
                "mergeq.budget.effective",
                "Budget in force while builds drain",
                queue -> queue.getLedger().getCluster().getEffectiveBudget());
        addSeries(
                "mergeq.workers",
                "Open worker sessions",
                queue -> queue.getLedger().getSessions().stream()
                        .filter(session -> !session.isUnclaimed())
                        .count());
        addSeries(
                "mergeq.workers.suspected",
                "Sessions that stopped renewing their leases",
                queue -> queue.getLedger().getSessions().stream()
                        .filter(WorkerSession::suspected)
                        .count());
        addSeries(
                "mergeq.workers.quarantined",
                "Workers whose builds keep failing",
                queue -> StatusMapper.indexQuarantines(queue.getCluster()).size());
        addSeries(
                "mergeq.outage",
                "1 if every build fails",
                queue -> queue.getAttribution().getOutage() == null ? 0 : 1);
        addSeries(
                "mergeq.workers.drained",
                "Drained worker names",
                queue -> queue.getLedger().getCluster().getDrainedWorkers().size());
        addSeries(
                "mergeq.worker.slots",
                "Slots of open worker sessions",
                queue -> queue.getLedger().getSessions().stream()
                        .mapToLong(WorkerSession::slotCount)
                        .sum());
        addSeries(
                "mergeq.held.changes",
                "Pending changes that are held",
                queue -> queue.getMainline().getHeldChanges().size());
        addSeries(
                "mergeq.mainline.broken",
                "1 if the mainline fails to build",
                queue -> queue.getMainline().getBreakage() == null ? 0 : 1);
        addSeries(
                "mergeq.remote.failing",
                "1 if the git remote cannot be used",
                queue -> queue.getMainline().getRemoteError() == null ? 0 : 1);
        for (FinalState state : FinalState.values()) {
            addSeries(
                    FINAL_CHANGES,
                    "Changes that reached a final state",
                    queue -> queue.getFinalCount(state),
                    "state",
                    ApiJson.formatEnum(state));
        }
        for (BuildKind kind : BuildKind.values()) {
            for (BuildState state : List.of(BuildState.RUNNING, BuildState.CANCELLING)) {
                addSeries(
                        "mergeq.builds",
                        "Builds that hold slots",
                        queue -> queue.getLedger().getCluster().countRuns(kind, state),
                        "kind",
                        ApiJson.formatEnum(kind),
                        "state",
                        ApiJson.formatEnum(state));
            }
        }
    }

    /** Samples the queue. Its series appear with the first sample, so that a restart does not report them as 0. */
    void sampleQueue() throws InterruptedException, ExecutionException {
        boolean isFirstSample = values.isEmpty();
        values = service.readState(queue -> series.stream()
                        .map(each -> each.reader().applyAsDouble(queue))
                        .toList())
                .get();
        for (int index = 0; isFirstSample && index < series.size(); index++) {
            registerSeries(series.get(index), index);
        }
    }

    private void registerSeries(Series definition, int index) {
        ToDoubleFunction<StateMetrics> reader = metrics -> metrics.values.get(index);
        if (definition.name().equals(FINAL_CHANGES)) {
            FunctionCounter.builder(definition.name(), this, reader)
                    .description(definition.description())
                    .tags(definition.tags())
                    .register(registry);
        } else {
            Gauge.builder(definition.name(), this, reader)
                    .description(definition.description())
                    .tags(definition.tags())
                    .register(registry);
        }
    }

    private void addSeries(String name, String description, ToDoubleFunction<QueueView> reader, String... tags) {
        series.add(new Series(name, description, Tags.of(tags), reader));
    }

    private void addNodeGauge(String name, String description, ToDoubleFunction<ReplicationStatus> reader) {
        Gauge.builder(name, () -> reader.applyAsDouble(service.getNodeStatus()))
                .description(description)
                .register(registry);
    }

    private static double getOldestAgeS(QueueView queue, long nowMs) {
        return (nowMs
                        - queue.getPendingAndHeldChanges().stream()
                                .mapToLong(PendingChange::getAcceptedAtMs)
                                .reduce(nowMs, Math::min))
                / 1000.0;
    }
}
