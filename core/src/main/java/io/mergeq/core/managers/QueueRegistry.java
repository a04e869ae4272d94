package io.mergeq.core.managers;

import static io.mergeq.core.command.CommandRejectedException.requireCondition;
import static io.mergeq.core.command.Rejection.Reason.INVALID_ARGUMENT;

import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.CiLedger;
import io.mergeq.core.model.MainlineRollback;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.state.ClusterState;
import io.mergeq.core.state.QueueState;
import java.util.Objects;

/** Adds, updates and removes the queues of a cluster. */
final class QueueRegistry {
    private final ClusterState cluster;

    QueueRegistry(ClusterState cluster) {
        this.cluster = cluster;
    }

    void setQueue(Control.SetQueue command) throws CommandRejectedException {
        QueueName name = command.queue();
        QueueSettings settings = command.settings();
        requireCondition(
                settings.weight() >= 1, INVALID_ARGUMENT, () -> "weight must be at least 1, got " + settings.weight());
        requireCondition(
                settings.maxSlots() >= 0,
                INVALID_ARGUMENT,
                () -> "max_slots must be at least 0, got " + settings.maxSlots());
        requireCondition(
                settings.maxGroupSize() >= 1,
                INVALID_ARGUMENT,
                () -> "max_group_size must be at least 1, got " + settings.maxGroupSize());
        QueueState queue = cluster.queues.get(name);
        if (queue != null) {
            requireCondition(!command.onlyIfAbsent(), INVALID_ARGUMENT, () -> "queue " + name + " already exists");
            requireCondition(
                    queue.getSettings().hasSameMainline(settings),
                    INVALID_ARGUMENT,
                    () -> "the repository and branch of queue " + name + " cannot change; add another queue");
            requireUpdatable(queue, settings);
            for (QueueState child : PatternQueues.listChildren(cluster, name)) {
                requireUpdatable(child, PatternQueues.computeChildSettings(command, child));
            }
            queue.buildResultsStale = replacesBuildCommand(queue, settings);
            queue.passesStale = queue.getSettings().overrides().getPassReuse()
                    != settings.overrides().getPassReuse();
            queue.setSettings(settings.withIdentityOf(queue.getSettings()));
            return;
        }
        QueueName parent = settings.parent();
        if (parent != null) {
            QueueSettings pattern = cluster.requireQueue(parent).getSettings();
            requireCondition(
                    pattern.matchBranch(settings.branch()) != null
                            && settings.repository().equals(pattern.repository())
                            && settings.equals(pattern.withIdentityOf(settings)),
                    INVALID_ARGUMENT,
                    () -> "the settings of queue " + name + " must be those of its parent " + parent);
        }
        for (QueueState other : cluster.queues.values()) {
            if (other.getSettings().hasSameMainline(settings)) {
                throw new CommandRejectedException(
                        Rejection.Reason.INVALID_ARGUMENT,
                        "queue " + other.getName() + " already has this repository and branch");
            }
            requireCondition(
                    !settings.overlapsPattern(other.getSettings()),
                    INVALID_ARGUMENT,
                    () -> "a branch can match both " + settings.branch() + " and the pattern "
                            + other.getSettings().branch() + " of queue " + other.getName()
                            + ", but it has only one queue; use disjoint patterns, or run 'mergeq queue set' on the queues of single branches");
        }
        cluster.addQueue(name, cluster.nextSequence).setSettings(settings);
    }

    private static void requireUpdatable(QueueState queue, QueueSettings settings) throws CommandRejectedException {
        // The results of an open intent cannot be discarded, and would land its changes later if it were abandoned.
        requireCondition(
                queue.getMainline().getIntent() == null || !replacesBuildCommand(queue, settings),
                INVALID_ARGUMENT,
                () -> "build_command cannot change while queue " + queue.getName()
                        + " pushes a landing; repeat the request, or pause the queue first");
        requireCondition(
                queue.countPendingAndHeldChanges() == 0
                        || !settings.overrides()
                                .mayEndSquashing(queue.getSettings().overrides()),
                INVALID_ARGUMENT,
                () -> "merge_method cannot change while queue " + queue.getName() + " has "
                        + queue.countPendingAndHeldChanges()
                        + " pending changes, because their commits are checked for merge commits only at submission; cancel them, or wait for their verdicts");
    }

    private static boolean replacesBuildCommand(QueueState queue, QueueSettings settings) {
        return !Objects.equals(
                queue.getSettings().overrides().buildCommand(),
                settings.overrides().buildCommand());
    }

    /** The queue's final changes stay in the history, and their ids stay in use. {@link PatternQueues} then removes its children. */
    void removeQueue(QueueName name, boolean onlyIfInherited) throws CommandRejectedException {
        QueueState queue = cluster.requireQueue(name);
        requireCondition(
                !name.equals(QueueName.DEFAULT), INVALID_ARGUMENT, () -> "queue " + name + " cannot be removed");
        requireCondition(
                !onlyIfInherited || PatternQueues.isInherited(queue),
                INVALID_ARGUMENT,
                () -> "queue " + name + " has its own settings or pause");
        requireNoWork(queue);
        for (QueueState child : PatternQueues.listChildren(cluster, name)) {
            requireNoWork(child);
        }
        queue.attribution.quarantines.keySet().forEach(key -> queue.ledger.setWorkerQuarantined(key, false));
        queue.ledger.setCi(CiLedger.INITIAL);
        cluster.removeQueue(name);
    }

    private static void requireNoWork(QueueState queue) throws CommandRejectedException {
        QueueName name = queue.getName();
        MainlineRollback rollback = queue.getMainline().getRollbacks().openRollback();
        // The coordinators' mirrors may hold the only copies of the lost commits.
        requireCondition(
                rollback == null || rollback.action() == MainlineRollback.Action.ACCEPT_LOSS,
                INVALID_ARGUMENT,
                () -> "the remote of queue " + name + " has an unresolved rollback; first run 'mergeq rollback --queue "
                        + name + "' with --push or --accept-loss");
        requireCondition(
                queue.countPendingAndHeldChanges() == 0,
                INVALID_ARGUMENT,
                () -> "queue " + name + " has " + queue.countPendingAndHeldChanges()
                        + " pending changes; cancel them, or wait for their verdicts");
        requireCondition(
                queue.ledger.getRuns().isEmpty()
                        && queue.ledger.getChargedBuilds().isEmpty(),
                INVALID_ARGUMENT,
                () -> "queue " + name + " still has builds; set its max_slots to 0, and wait until they have ended");
    }
}
