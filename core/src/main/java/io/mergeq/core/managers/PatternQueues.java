package io.mergeq.core.managers;

import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.LandingPause;
import io.mergeq.core.model.LandingPauses;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.state.ClusterState;
import io.mergeq.core.state.QueueState;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Passes the controls of a queue with a pattern on to its children, in the same transition. */
@Internal
public record PatternQueues(ClusterState cluster, Function<QueueName, QueueManagers> managersByQueue) {
    static List<QueueState> listChildren(ClusterState cluster, QueueName parent) {
        return cluster.queues.values().stream()
                .filter(queue -> parent.equals(queue.getSettings().parent()))
                .toList();
    }

    /** Returns whether a new queue of the same branch would get the settings, the pause, the freeze windows and the quarantined tests that {@code queue} has. */
    static boolean isInherited(QueueState queue) {
        QueueName parentName = queue.getSettings().parent();
        if (parentName == null) {
            return false;
        }
        QueueState parent = queue.cluster.getQueue(parentName);
        return queue.getSettings().equals(parent.getSettings().withIdentityOf(queue.getSettings()))
                && !queue.hasOwnPause()
                && queue.controls.freezes().windows().isEmpty()
                && queue.controls.testQuarantines().streamActive().findAny().isEmpty()
                && (queue.getLandingPause() == null) == (parent.getLandingPause() == null);
    }

    /** Returns the settings that {@code update} of a pattern gives to {@code child}. */
    static QueueSettings computeChildSettings(Control.SetQueue update, QueueState child) {
        return update.settings().withValuesOf(child.getSettings(), update.keptChildSettings());
    }

    static void requireBranch(QueueState queue) throws CommandRejectedException {
        if (queue.getSettings().isPattern()) {
            throw new CommandRejectedException(
                    Rejection.Reason.INVALID_ARGUMENT,
                    "queue " + queue.getName() + " stands for the branches "
                            + queue.getSettings().branch() + "; use the queue of one branch");
        }
    }

    /**
     * Follows {@code control}, which has taken effect in {@code queue}.
     *
     * @param addsQueue whether it has added a queue
     */
    public void propagateControl(QueueName queue, Control control, boolean addsQueue) {
        if (control instanceof Control.SetQueue set && addsQueue) {
            QueueName parent = set.settings().parent();
            if (parent != null) {
                inheritPauses(cluster.getQueue(parent), set);
            } else if (cluster.rules.orderRules().pausesNewQueues()) {
                LandingPause pause = AllQueuesManager.findInitialPause(cluster, set.queue());
                managersByQueue
                        .apply(set.queue())
                        .pauses
                        .replacePauses(LandingPauses.NONE.withAllQueues(pause), set.actor());
            }
        } else if (control instanceof Control.SetQueue set) {
            for (QueueState child : listChildren(cluster, set.queue())) {
                QueueSettings settings = computeChildSettings(set, child);
                applyControl(QueueName.DEFAULT, new Control.SetQueue(child.getName(), settings, set.actor()));
            }
        } else if (control instanceof Control.RemoveQueue removal) {
            listChildren(cluster, removal.queue())
                    .forEach(child ->
                            applyControl(QueueName.DEFAULT, new Control.RemoveQueue(child.getName(), removal.actor())));
        } else if (control instanceof Control.PauseLanding pause) {
            LandingPauses parent = cluster.getQueue(queue).controls.pauses();
            updateChildPauses(
                    queue,
                    pause.actor(),
                    child -> pause.allQueues()
                            ? child.withAllQueues(parent.allQueues())
                            : child.withPattern(parent.own()));
        } else if (control instanceof Control.ResumeLanding resumption) {
            updateChildPauses(
                    queue,
                    resumption.actor(),
                    child -> (resumption.allQueues() ? child : child.withPattern(null)).withAllQueues(null));
        } else if (control instanceof Control.FreezeControl freeze) {
            listChildren(cluster, queue).forEach(child -> propagateFreeze(freeze, cluster.getQueue(queue), child));
        }
    }

    private void inheritPauses(QueueState parent, Control.SetQueue addition) {
        LandingPauses pauses = parent.controls.pauses();
        PauseManager child = managersByQueue.apply(addition.queue()).pauses;
        child.replacePauses(new LandingPauses(null, pauses.own(), pauses.allQueues(), null), addition.actor());
        child.inheritLifts(parent.controls.freezes().lifts());
        child.updateSchedule();
    }

    private void propagateFreeze(Control.FreezeControl control, QueueState parent, QueueState child) {
        PauseManager pauses = managersByQueue.apply(child.getName()).pauses;
        if (control instanceof Control.LiftFreeze) {
            pauses.inheritLifts(parent.controls.freezes().lifts());
        } else if (control instanceof Control.SetFreezeWindow set) {
            pauses.inheritWindow(set);
        }
        pauses.updateSchedule();
    }

    private void updateChildPauses(QueueName parent, String actor, UnaryOperator<LandingPauses> update) {
        for (QueueState child : listChildren(cluster, parent)) {
            managersByQueue.apply(child.getName()).pauses.replacePauses(update.apply(child.controls.pauses()), actor);
        }
    }

    /** Applies {@code control}, which the caller has validated. */
    void applyControl(QueueName queue, Control control) {
        try {
            managersByQueue.apply(queue).controls.applyControl(control);
        } catch (CommandRejectedException e) {
            throw new IllegalStateException("the validated control " + control + " was rejected", e);
        }
    }
}
