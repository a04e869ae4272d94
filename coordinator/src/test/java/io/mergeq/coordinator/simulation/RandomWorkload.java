package io.mergeq.coordinator.simulation;

import io.mergeq.api.simulation.Defect;
import io.mergeq.api.simulation.SimulationEnvironment;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.core.QueueView;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.queue.ChangeId;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Random submissions, stacks, cancellations, reads and operator controls. */
final class RandomWorkload {
    static final int MAX_BUDGET = 12;
    private static final String OPERATOR = "operator";

    private final SimulatedCluster cluster;
    private final Environment environment;
    private final SimulatedClient client;
    private final List<ChangeId> changes = new ArrayList<>();

    RandomWorkload(SimulatedCluster cluster, SimulatedClient client) {
        this.cluster = cluster;
        this.environment = cluster.environment;
        this.client = client;
    }

    void scheduleRequests(long durationMs) {
        submitChange();
        scheduleRepeatedly(environment.random.nextInt(10, 50), durationMs, this::submitChange);
        scheduleRepeatedly(200, durationMs, () -> client.readChange(environment.drawElement(changes)));
        scheduleRepeatedly(
                4,
                durationMs,
                () -> client.executeCommand(new Command.CancelChange(drawRecentChange(), "author", false)));
        scheduleRepeatedly(8, durationMs, () -> client.executeCommand(drawControl()));
        scheduleRepeatedly(8, durationMs, this::resetControls);
    }

    /** Reverts every committed control that prevents progress. */
    void resetControls() {
        QueueView queue = cluster.monitor.getCommittedView();
        if (queue.getLandingPause() != null) {
            client.executeCommand(new Control.ResumeLanding(OPERATOR));
        }
        if (queue.getLedger().getBudget() == 0) {
            client.executeCommand(new Control.SetBudget(MAX_BUDGET, OPERATOR));
        }
        queue.getLedger()
                .getDrainedWorkers()
                .forEach(name -> client.executeCommand(new Control.SetWorkerDrained(name, false, OPERATOR)));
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
        SimulationSpec simulation = SimulationSpec.of(
                        environment.drawDurationMs(200, 60_000) / 1000.0,
                        environment.drawBoolean(0.2) ? 0.3 : 0,
                        defects)
                .withEnvironment(new SimulationEnvironment(
                        random.nextLong(), null, random.nextInt(3), random.nextInt(2), List.of(), null));
        ChangeId id = new ChangeId("c" + changes.size());
        changes.add(id);
        client.submitChange(id, targets, parent, simulation);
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
