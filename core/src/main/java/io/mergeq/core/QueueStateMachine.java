package io.mergeq.core;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.Transition;
import io.mergeq.core.legacy.CommandVersions;
import io.mergeq.core.legacy.LegacyRules;
import io.mergeq.core.managers.CommandDispatcher;
import io.mergeq.core.managers.PatternQueues;
import io.mergeq.core.managers.QueueManagers;
import io.mergeq.core.managers.RequiredJobsUpdate;
import io.mergeq.core.managers.SessionManager;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.ChangeHistory;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.snapshot.ClusterSnapshot;
import io.mergeq.core.snapshot.ClusterSnapshotConverter;
import io.mergeq.core.state.ClusterState;
import io.mergeq.core.state.ClusterView;
import io.mergeq.core.state.QueueState;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.Run;
import io.mergeq.core.state.SubmissionView;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The deterministic merge queues of a cluster: a command goes in and events come out. It uses no I/O, clock, thread or randomness, and
 * is confined to one thread.
 *
 * <p>Every command is validated against the current state before it mutates anything, so a stale or wrong planner
 * cannot break a promise. Landing, refutation and the failure of stacked changes need no command of their own: they
 * happen in the transition that makes them due. With a repository, a change lands only through a {@link LandingIntent}.
 *
 * <p>A transition evaluates the queue that its command addresses, and the queues whose runs it affects. Other queues cost nothing.
 */
public final class QueueStateMachine {
    private final ClusterState cluster;
    private final SessionManager sessions;
    private final PatternQueues patterns;
    private final Map<QueueName, QueueManagers> managersByQueue = new HashMap<>();

    /** The queues that the command being applied has affected. */
    private final Set<QueueManagers> affectedQueues = new LinkedHashSet<>();

    /** Creates a cluster with an empty default queue, a budget of 0 and the latest rules. */
    public QueueStateMachine(ChangeHistory history) {
        this(history, RulesVersion.LATEST);
    }

    /** Creates a cluster with an empty default queue and a budget of 0. A replicated log starts at the first {@link RulesVersion}. */
    public QueueStateMachine(ChangeHistory history, int rulesVersion) {
        this(new ClusterState(history, LegacyRules.selectRules(rulesVersion)));
        cluster.addQueue(QueueName.DEFAULT, 0);
    }

    private QueueStateMachine(ClusterState cluster) {
        this.cluster = cluster;
        this.sessions = new SessionManager(cluster, this::affectQueue);
        this.patterns = new PatternQueues(cluster, this::affectQueue);
    }

    /** Restores a cluster from {@code snapshot} and the {@code history} as it was at that snapshot. */
    public static QueueStateMachine restoreSnapshot(ClusterSnapshot snapshot, ChangeHistory history) {
        return new QueueStateMachine(ClusterSnapshotConverter.restoreState(
                snapshot, history, LegacyRules.selectRules(snapshot.rulesVersion())));
    }

    public ClusterSnapshot createSnapshot() {
        return ClusterSnapshotConverter.createSnapshot(cluster);
    }

    public ClusterView getCluster() {
        return cluster;
    }

    /** Returns the default queue. */
    public QueueView getView() {
        return cluster.getQueue(QueueName.DEFAULT);
    }

    /** Returns the submissions of {@code queue}, which must exist. */
    public SubmissionView getSubmissions(QueueName queue) {
        return getManagers(queue);
    }

    /** Returns the executor input of {@code run}. It is the same whenever it is requested until the build has finished. */
    public BuildRequest createBuildRequest(Run run) {
        return getManagers(run.getLedger().getQueue()).buildRequests.createRequest(run);
    }

    /** Applies {@code command} at {@code timeMs}, or at the cluster's current time if that is later. */
    public Transition applyCommand(long timeMs, Command command) {
        cluster.timeMs = Math.max(cluster.timeMs, timeMs);
        Rejection unsupported = CommandVersions.findRejection(command, cluster.getRulesVersion());
        if (unsupported != null) {
            return new Transition(cluster.timeMs, List.of(), unsupported);
        }
        affectedQueues.clear();
        QueueName name = command.getAddressedQueue();
        int queueCount = cluster.queues.size();
        try {
            LegacyRules.downgradeCommand(command, cluster.getRulesVersion())
                    .accept(new CommandDispatcher(
                            affectQueue(cluster.requireQueue(name).getName()),
                            sessions,
                            patterns,
                            this::raiseRulesVersion));
        } catch (CommandRejectedException exception) {
            return new Transition(cluster.timeMs, List.of(), exception.toRejection());
        }
        Control control = cluster.eventBuffer.findControl();
        // The queues of a pattern have their own timers, so what time causes in the pattern is not passed on.
        if (control != null && !(Command.InQueue.removeAddress(command) instanceof Command.AdvanceTime)) {
            patterns.propagateControl(name, control, cluster.queues.size() > queueCount);
        }
        if (control instanceof Control.SetQueue) {
            // The settings of a pattern also reach its children.
            cluster.queues.values().stream()
                    .filter(queue -> queue.buildResultsStale)
                    .forEach(queue -> RequiredJobsUpdate.applyBuildCommand(affectQueue(queue.getName())));
            cluster.queues.values().stream()
                    .filter(queue -> queue.passesStale)
                    .forEach(queue ->
                            affectQueue(queue.getName()).builds.getPasses().applySetting());
            cluster.queues.values().stream()
                    .filter(queue -> !queue.groups.getGroups().isEmpty())
                    .forEach(queue ->
                            affectQueue(queue.getName()).builds.getGroups().invalidateOversizedGroups());
        }
        affectedQueues.forEach(queue -> queue.getAttributor().completeTransition());
        // A waiting job gets a free slot before any new build.
        cluster.ledger
                .listWaitingBuilds()
                .forEach(waiting -> getManagers(waiting.getValue()).builds.startWaitingJobs(waiting.getKey()));
        if (managersByQueue.size() > cluster.queues.size()) {
            managersByQueue.keySet().retainAll(cluster.queues.keySet());
        }
        return cluster.eventBuffer.pollTransition(cluster.timeMs);
    }

    private void raiseRulesVersion(int version) {
        int previousVersion = cluster.getRulesVersion();
        if (version > previousVersion) {
            cluster.rules = LegacyRules.selectRules(version);
            managersByQueue.clear();
            affectedQueues.clear();
            cluster.queues.keySet().forEach(name -> LegacyRules.upgradeQueue(affectQueue(name), previousVersion));
        }
    }

    private QueueManagers affectQueue(QueueName name) {
        QueueManagers managers = getManagers(name);
        affectedQueues.add(managers);
        return managers;
    }

    private QueueManagers getManagers(QueueName name) {
        QueueState queue = cluster.getQueue(name);
        return managersByQueue.compute(
                name,
                (unused, managers) ->
                        managers != null && managers.state == queue ? managers : LegacyRules.createManagers(queue));
    }
}
