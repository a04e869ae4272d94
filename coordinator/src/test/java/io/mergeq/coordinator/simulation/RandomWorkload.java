package io.mergeq.coordinator.simulation;

import io.mergeq.api.simulation.Defect;
import io.mergeq.api.simulation.SimulatedFarm;
import io.mergeq.api.simulation.SimulationEnvironment;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.MainlineRollback;
import io.mergeq.core.model.PassReuse;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueOverrides;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.state.QueueView;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Random submissions, stacks, cancellations, reads and operator controls in one queue. */
final class RandomWorkload {
    static final int MAX_BUDGET = 12;
    private static final String OPERATOR = "operator";

    private final SimulatedCluster cluster;
    private final Environment environment;
    private final SimulatedClient client;
    private final QueueName name;
    private final SimulatedRemote remote;
    private final List<ChangeId> changes = new ArrayList<>();

    RandomWorkload(SimulatedCluster cluster, SimulatedClient client, QueueName name) {
        this.name = name;
        this.remote = cluster.remotes.get(name);
        this.cluster = cluster;
        this.environment = cluster.environment;
        this.client = client;
    }

    void scheduleRequests(long durationMs) {
        submitChange();
        scheduleRepeatedly(environment.random.nextInt(10, 50), durationMs, this::submitChange);
        scheduleRepeatedly(200, durationMs, () -> client.readChange(name, environment.drawElement(changes)));
        scheduleRepeatedly(
                4, durationMs, () -> executeCommand(new Command.CancelChange(drawRecentChange(), "author", false)));
        scheduleRepeatedly(8, durationMs, () -> executeCommand(drawControl()));
        scheduleRepeatedly(8, durationMs, this::resetControls);
        if (cluster.queues.size() > 1) {
            scheduleRepeatedly(3, durationMs, this::setQueue);
        }
    }

    /** Adds the queue, or changes its share of the budget and its reuse of passes. */
    void setQueue() {
        QueueSettings settings = new QueueSettings(
                "",
                name.equals(QueueName.DEFAULT) ? "" : name.value(),
                environment.random.nextInt(1, 4),
                environment.random.nextInt(1, MAX_BUDGET + 1),
                cluster.planning.maxGroupSize());
        PassReuse reuse = settings.maxSlots() % 2 == 0 ? PassReuse.STRICT : PassReuse.TRUSTED;
        executeCommand(new Control.SetQueue(
                name, settings.withOverrides(new QueueOverrides(null, null, null, null, reuse)), OPERATOR));
    }

    private void executeCommand(Command command) {
        client.executeCommand(
                command instanceof Control control && control.isClusterWide()
                        ? command
                        : Command.InQueue.addressCommand(name, command));
    }

    /** Reverts every committed control that prevents progress. */
    void resetControls() {
        QueueView queue = cluster.monitor.findCommittedView(name);
        if (queue.getLandingPause() != null) {
            executeCommand(new Control.ResumeLanding(OPERATOR));
        }
        MainlineRollback rollback = queue.getMainline().getRollbacks().openRollback();
        if (rollback != null) {
            resolveRollback(rollback.remoteCommit(), queue.getMainline().getCommit());
        }
        if (queue.getLedger().getBudget() == 0) {
            executeCommand(new Control.SetBudget(MAX_BUDGET, OPERATOR));
        }
        queue.getLedger()
                .getCluster()
                .getDrainedWorkers()
                .forEach(worker -> executeCommand(new Control.SetWorkerDrained(worker, false, OPERATOR)));
    }

    /** The operator accepts the loss only if a push cannot repair it. */
    private void resolveRollback(String remoteCommit, String lostCommit) {
        boolean canPush = remote.reachesCommit(lostCommit, remoteCommit);
        if (canPush) {
            remote.requestedRepairs.add(lostCommit);
        } else {
            remote.recordFault(SimulatedRemote.Fault.ACCEPTED_LOSS);
            remote.acceptedLosses.addAll(remote.listExclusiveCommits(lostCommit, remoteCommit));
        }
        executeCommand(new Control.ResolveRollback(
                remoteCommit,
                canPush ? MainlineRollback.Action.PUSH : MainlineRollback.Action.ACCEPT_LOSS,
                OPERATOR,
                lostCommit));
    }

    private void scheduleRepeatedly(int count, long durationMs, Runnable request) {
        environment.random.longs(count, 0, durationMs).forEach(delayMs -> environment.scheduleEvent(delayMs, request));
    }

    private void submitChange() {
        SplittableRandom random = environment.random;
        List<String> targets = Stream.generate(() -> "t" + random.nextInt(random.nextInt(1, 9)))
                .limit(random.nextInt(1, 3))
                .toList();
        ChangeId parent = !changes.isEmpty() && environment.drawBoolean(0.15) ? drawRecentChange() : null;
        String conflict = !changes.isEmpty() && environment.drawBoolean(0.3)
                ? drawRecentChange().value()
                : null;
        List<Defect> defects = environment.drawBoolean(0.2)
                ? List.of(new Defect(targets.get(0), conflict, null, random.nextDouble()))
                : List.of();
        double durationS = environment.drawDurationMs(200, 60_000) / 1000.0;
        double flakeProbability = environment.drawBoolean(0.2) ? 0.3 : 0;
        long seed = random.nextLong();
        SimulatedFarm farm = new SimulatedFarm(durationS, 0, List.of(), null, 0.6, /* testReports= */ true);
        SimulationSpec simulation = SimulationSpec.of(durationS, flakeProbability, defects)
                .withEnvironment(new SimulationEnvironment(
                        seed, null, random.nextInt(3), random.nextInt(2), List.of(), seed % 4 == 0 ? null : farm));
        ChangeId id = new ChangeId((name.equals(QueueName.DEFAULT) ? "c" : name + "-") + changes.size());
        changes.add(id);
        client.submitChange(name, id, targets, parent, simulation);
    }

    private ChangeId drawRecentChange() {
        return environment.drawElement(changes.subList(Math.max(0, changes.size() - 4), changes.size()));
    }

    private Command drawControl() {
        return switch (environment.random.nextInt(5)) {
            case 0 -> new Control.PauseLanding("test", OPERATOR);
            case 1 ->
                new Control.SetWorkerDrained(
                        environment.drawElement(cluster.workers).getProcess().hostName, true, OPERATOR);
            case 2 -> new Control.SetChangeUrgent(drawRecentChange(), true, OPERATOR);
            default -> new Control.SetBudget(environment.random.nextInt(MAX_BUDGET + 1), OPERATOR);
        };
    }
}
