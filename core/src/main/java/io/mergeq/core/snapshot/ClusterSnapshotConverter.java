package io.mergeq.core.snapshot;

import io.mergeq.core.model.ChangeHistory;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.RunRecord;
import io.mergeq.core.state.ClusterState;
import io.mergeq.core.state.Rules;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Converts between the mutable state of a cluster and its snapshot. */
@Internal
public final class ClusterSnapshotConverter {
    private record QueueRun(QueueName queue, RunRecord record) {}

    private ClusterSnapshotConverter() {}

    public static ClusterSnapshot createSnapshot(ClusterState cluster) {
        return new ClusterSnapshot(
                cluster.getRulesVersion(),
                cluster.initialized,
                cluster.epoch,
                cluster.controls,
                cluster.allQueuesPause,
                cluster.timeMs,
                cluster.nextSequence,
                cluster.nextBuildId,
                cluster.ledger.getBudget(),
                cluster.ledger.getSessions(),
                List.copyOf(cluster.closedSessions),
                List.copyOf(cluster.ledger.getDrainedWorkers()),
                List.copyOf(cluster.removedQueueLosses),
                cluster.notifications,
                cluster.queues.values().stream()
                        .sorted(Comparator.comparing(queue -> !queue.getName().equals(QueueName.DEFAULT)))
                        .map(QueueSnapshotConverter::createSnapshot)
                        .toList());
    }

    public static ClusterState restoreState(ClusterSnapshot snapshot, ChangeHistory history, Rules rules) {
        ClusterState cluster = new ClusterState(history, rules);
        cluster.initialized = snapshot.initialized();
        cluster.epoch = snapshot.epoch();
        cluster.controls = snapshot.controls();
        cluster.allQueuesPause = snapshot.allQueuesPause();
        cluster.notifications = snapshot.notifications();
        cluster.timeMs = snapshot.timeMs();
        // Releases up to 0.5 store the counter only with their one queue.
        cluster.nextSequence =
                Math.max(snapshot.nextSequence(), snapshot.queues().get(0).nextSequence());
        cluster.nextBuildId = snapshot.nextBuildId();
        cluster.ledger.setBudget(snapshot.budget());
        snapshot.drainedWorkers().forEach(name -> cluster.ledger.setWorkerDrained(name, true));
        snapshot.sessions().forEach(cluster.ledger::putSession);
        cluster.closedSessions.addAll(snapshot.closedSessions());
        cluster.removedQueueLosses.addAll(snapshot.removedQueueLosses());

        List<QueueRun> runs = new ArrayList<>();
        for (QueueSnapshot queue : snapshot.queues()) {
            QueueSnapshotConverter.restoreQueue(queue, cluster)
                    .forEach(run -> runs.add(new QueueRun(queue.name(), run)));
        }
        // A session lists the runs of all queues in order of their start.
        runs.sort(Comparator.comparingLong(run -> run.record().spec().id().value()));
        runs.forEach(run -> cluster.getQueue(run.queue()).ledger.chargeSlot(run.record()));
        return cluster;
    }
}
