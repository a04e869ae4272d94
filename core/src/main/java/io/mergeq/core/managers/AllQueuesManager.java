package io.mergeq.core.managers;

import static io.mergeq.core.command.CommandRejectedException.requireCondition;
import static io.mergeq.core.command.Rejection.Reason.INVALID_ARGUMENT;

import io.mergeq.core.command.ApplyToAllQueues;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.LandingPause;
import io.mergeq.core.model.LandingPauses;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.state.ClusterState;
import io.mergeq.core.state.ControlRequests;
import io.mergeq.core.state.QueueState;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Begins and ends the pause of all queues. It belongs to the cluster, and each queue has a copy that its own resume ends. */
record AllQueuesManager(PatternQueues patterns) {
    static boolean concernsAllQueues(Control control) {
        return (control instanceof Control.PauseLanding pause && pause.allQueues())
                || (control instanceof Control.ResumeLanding resumption && resumption.allQueues());
    }

    /**
     * Returns the pause with which a new queue without a pattern starts. That of all queues, or of a restore or recovery, lasts while any queue has
     * it, because the operator may end it queue by queue.
     */
    static @Nullable LandingPause findInitialPause(ClusterState cluster, QueueName newQueue) {
        LandingPause pause = cluster.allQueuesPause;
        List<LandingPauses> others = cluster.queues.values().stream()
                .filter(queue -> !queue.getName().equals(newQueue))
                .map(queue -> queue.controls.pauses())
                .toList();
        // A pause from the backup outlasts the restore's, and shows that the latter is in effect only if every queue
        // has one.
        boolean hasOnlyBackupPauses =
                others.stream().allMatch(pauses -> pauses.streamManualPauses().anyMatch(LandingPause::isFromBackup));
        return Stream.concat(
                        Stream.ofNullable(pause)
                                .filter(stored -> stored.getEndMs() > cluster.timeMs
                                        && others.stream().anyMatch(pauses -> stored.equals(pauses.allQueues()))),
                        others.stream()
                                .flatMap(LandingPauses::streamManualPauses)
                                .filter(other ->
                                        other.isFromNewEpoch() || (hasOnlyBackupPauses && other.isFromBackup())))
                .min(LandingPause.STRICTEST_FIRST)
                .orElse(null);
    }

    void applyRequest(ApplyToAllQueues command) throws CommandRejectedException {
        ClusterState cluster = patterns.cluster();
        Control control = command.control();
        requireCondition(
                concernsAllQueues(control),
                INVALID_ARGUMENT,
                () -> "control must be a pause or a resume of all queues, got " + control);
        var request = new ControlRequests.Request(control, command.observedVersion(), QueueName.DEFAULT);
        if (new ControlConflicts(cluster).checkRepetition(request)) {
            return;
        }
        Set<String> repositories = Set.copyOf(command.repositories());
        List<QueueState> queues = cluster.queues.values().stream()
                .filter(queue -> repositories.isEmpty()
                        || repositories.contains(queue.getSettings().repository()))
                .toList();
        boolean coversCluster = queues.size() == cluster.queues.size();
        LandingPause pause = null;
        if (control instanceof Control.PauseLanding newPause) {
            pause = PauseManager.createPause(newPause, cluster.timeMs);
            for (QueueState queue : queues) {
                PauseManager.requireReplaceable(queue, queue.controls.pauses().allQueues(), pause);
            }
        }
        if (coversCluster) {
            cluster.allQueuesPause = pause;
        }
        for (QueueState queue : queues) {
            LandingPause ownPause = queue.controls.pauses().own();
            if (pause == null && ownPause != null && ownPause.isFromNewEpoch()) {
                applyControl(queue, new Control.ResumeLanding(control.actor()));
            } else if (queue.getSettings().parent() == null) {
                applyControl(queue, control);
            }
        }
        cluster.controls = cluster.controls.withRequest(request);
    }

    private void applyControl(QueueState queue, Control control) {
        patterns.applyControl(queue.getName(), control);
        patterns.propagateControl(queue.getName(), control, /* addsQueue= */ false);
    }
}
