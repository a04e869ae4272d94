package io.mergeq.simulator;

import io.mergeq.api.mapping.SimulationPayloads;
import io.mergeq.api.simulation.SimulatedFarm;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.QueueView;
import io.mergeq.core.Transition;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildRequest;
import io.mergeq.core.ledger.SessionId;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeOutcome;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.InMemoryChangeHistory;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.Submission;
import io.mergeq.loop.VirtualEventLoop;
import io.mergeq.planner.Planner;
import io.mergeq.planner.attribution.AttributingPlanner;
import io.mergeq.simulator.metrics.Metrics;
import io.mergeq.simulator.metrics.MetricsCollector;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadChange;
import io.mergeq.simulator.workload.WorkloadControl;
import io.mergeq.worker.simulated.BuildModel;
import io.mergeq.worker.simulated.SimulatedBuild;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Runs a workload through the production state machine and a planner in virtual time, on the calling thread. A run is
 * deterministic if the planner is. Planning takes no virtual time and follows the commands of every instant.
 */
public final class Simulator {
    private static final String PRINCIPAL = "simulator";

    /** A queue is stalled if no change becomes final for this many times the workload's longest build. */
    private static final int STALL_TIMEOUT_BUILDS = 100;

    /** The stall timeout also allows for this many checks of the mainline, and for the incidents. */
    private static final int STALL_TIMEOUT_CHECKS = 4;

    private static final double MAX_INCIDENT_WAIT_S = 7 * 86_400;

    private static final int MAX_ROUNDS_PER_INSTANT = 100_000;

    private final Workload workload;
    private final QueueStateMachine machine = new QueueStateMachine(new InMemoryChangeHistory());
    private final QueueView queue = machine.getView();
    private final VirtualEventLoop loop = new VirtualEventLoop();
    private final VirtualWorker worker = new VirtualWorker(loop, this::computeBuild, this::applyCommand);
    private final Map<ChangeId, SimulationSpec> simulations = new HashMap<>();
    private final MetricsCollector metrics;
    private final Planner planner;
    private final Consumer<Transition> listener;

    /** The controls of the current instant, which follow its submissions. */
    private final List<WorkloadControl> dueControls = new ArrayList<>();

    private int submittedCount;
    private int instantRoundCount;
    private long lastProgressAtMs;

    private Simulator(Workload workload, Function<QueueView, Planner> createPlanner, Consumer<Transition> listener) {
        this.workload = workload;
        this.metrics = new MetricsCollector(workload);
        this.planner = new AttributingPlanner(queue, createPlanner.apply(queue));
        this.listener = listener;
    }

    public static Metrics runWorkload(Workload workload, Function<QueueView, Planner> createPlanner) {
        return runWorkload(workload, createPlanner, transition -> {});
    }

    /**
     * Runs until every change is final and every slot is released.
     *
     * @param listener receives every transition after the planner has, including those of rejected commands
     * @throws QueueStalledException if pending changes stop becoming final
     */
    public static Metrics runWorkload(
            Workload workload, Function<QueueView, Planner> createPlanner, Consumer<Transition> listener) {
        return new Simulator(workload, createPlanner, listener).runToCompletion();
    }

    private Metrics runToCompletion() {
        int budget = workload.header().budget();
        long stallTimeoutMs = computeStallTimeoutMs();
        applyCommand(new Command.InitializeQueue(budget));
        applyCommand(new Command.OpenSession(new SessionId(PRINCIPAL), PRINCIPAL, budget));
        scheduleNextSubmission();
        workload.header()
                .controls()
                .forEach(control -> scheduleTaskAt(control.timeS(), () -> dueControls.add(control)));
        while (submittedCount < workload.changes().size()
                || hasUndecidedChanges()
                || !queue.getLedger().getChargedBuilds().isEmpty()) {
            long nowMs = loop.getNowMs();
            long nextMs = Math.min(loop.getNextTaskAtMs(), Math.max(nowMs + 1, planner.getNextRoundAtMs()));
            if (!hasUndecidedChanges()) {
                lastProgressAtMs = nextMs;
            } else if (nextMs == Long.MAX_VALUE) {
                throw createStallException("no build is running and the planner funds none");
            } else if (nextMs - lastProgressAtMs > stallTimeoutMs) {
                throw createStallException("no change became final within " + stallTimeoutMs / 1000 + " s");
            }
            if (nextMs > nowMs) {
                instantRoundCount = 0;
            }
            loop.advanceTime(nextMs - nowMs);
            dueControls.forEach(control -> applyCommand(control.toCommand()));
            dueControls.clear();
            runPlanningRounds();
        }
        return metrics.computeMetrics();
    }

    private boolean hasUndecidedChanges() {
        return !queue.getPendingChanges().isEmpty()
                || !queue.getMainline().getHeldChanges().isEmpty();
    }

    private void runPlanningRounds() {
        boolean stateChanged = true;
        while (stateChanged) {
            if (++instantRoundCount > MAX_ROUNDS_PER_INSTANT) {
                throw createStallException("the planner ran " + MAX_ROUNDS_PER_INSTANT + " rounds in one instant");
            }
            stateChanged = false;
            for (Command command : planner.planRound(loop.getNowMs())) {
                stateChanged |= !applyCommand(command).events().isEmpty();
            }
        }
    }

    private void scheduleNextSubmission() {
        if (submittedCount < workload.changes().size()) {
            WorkloadChange change = workload.changes().get(submittedCount);
            scheduleTaskAt(change.submitS(), () -> submitChange(change));
        }
    }

    private void submitChange(WorkloadChange change) {
        ChangeSpec spec = change.toChangeSpec();
        SimulationSpec simulation = workload.getSimulation(change);
        simulations.put(spec.id(), simulation);
        Submission submission = new Submission(
                spec, SimulationPayloads.toPayload(simulation), PRINCIPAL, String.valueOf(submittedCount++));
        Rejection rejection = applyCommand(new Command.SubmitChange(submission)).rejection();
        if (rejection != null) {
            throw new IllegalArgumentException("change " + spec.id() + " is invalid: " + rejection.message());
        }
        if (change.cancelS() != null) {
            scheduleTaskAt(change.cancelS(), () -> cancelIfPending(spec.id()));
        }
        scheduleNextSubmission();
    }

    private void scheduleTaskAt(double timeS, Runnable task) {
        loop.scheduleTask(Math.round(timeS * 1000) - loop.getNowMs(), task);
    }

    private void cancelIfPending(ChangeId id) {
        if (queue.findUndecidedChange(id) != null) {
            applyCommand(new Command.CancelChange(id, PRINCIPAL, false));
        }
    }

    private Transition applyCommand(Command command) {
        Transition transition = machine.applyCommand(loop.getNowMs(), command);
        double timeS = transition.timeMs() / 1000.0;
        for (QueueEvent event : transition.events()) {
            if (event instanceof QueueEvent.BuildFunded funded) {
                worker.startBuild(funded.build());
                metrics.recordBuildFunded(timeS);
            } else if (event instanceof QueueEvent.BuildCancelRequested request) {
                worker.cancelBuild(request.build());
            } else if (event instanceof QueueEvent.BuildFinished) {
                metrics.recordBuildFinished(timeS);
            } else if (event instanceof QueueEvent.ChangeResolved resolved) {
                ChangeOutcome outcome = resolved.outcome();
                metrics.recordOutcome(
                        timeS, outcome.spec().id().value(), outcome.verdict().state());
                lastProgressAtMs = transition.timeMs();
            }
        }
        planner.observeTransition(transition);
        listener.accept(transition);
        return transition;
    }

    private SimulatedBuild computeBuild(BuildId id) {
        BuildRequest request = machine.createBuildRequest(
                Objects.requireNonNull(queue.getLedger().findChargedBuild(id)));
        return BuildModel.computeBuild(request, change -> Objects.requireNonNull(simulations.get(change.id())));
    }

    private long computeStallTimeoutMs() {
        double longestBuildS = workload.changes().stream()
                .mapToDouble(change -> change.simulation().durationS())
                .reduce(1, Math::max);
        double buildsS =
                STALL_TIMEOUT_BUILDS * (longestBuildS + workload.header().cancelDelayS());
        double incidentsS = workload.header().incidents().stream()
                .mapToDouble(incident -> incident.endS() - incident.startS())
                .sum();
        double checksS = STALL_TIMEOUT_CHECKS * SimulatedFarm.DEFAULT_MAINLINE_CHECK_S;
        return Math.round((buildsS + checksS + Math.min(incidentsS, MAX_INCIDENT_WAIT_S)) * 1000);
    }

    private QueueStalledException createStallException(String cause) {
        Collection<PendingChange> pending = queue.getPendingAndHeldChanges();
        return new QueueStalledException("the queue stalled at %d s with %d pending changes (oldest: %s): %s"
                .formatted(
                        loop.getNowMs() / 1000,
                        pending.size(),
                        pending.stream()
                                .findFirst()
                                .map(change -> change.getId().value())
                                .orElse("none"),
                        cause));
    }
}
