package io.mergeq.simulator;

import io.mergeq.api.mapping.SimulationPayloads;
import io.mergeq.api.simulation.SimulatedFarm;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.ClusterView;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.loop.VirtualEventLoop;
import io.mergeq.planner.Planner;
import io.mergeq.planner.cluster.ClusterPlanner;
import io.mergeq.planner.progress.PlannerListener;
import io.mergeq.simulator.metrics.Metrics;
import io.mergeq.simulator.metrics.MetricsCollector;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadChange;
import io.mergeq.simulator.workload.WorkloadControl;
import io.mergeq.worker.simulated.BuildModel;
import io.mergeq.worker.simulated.SimulatedBuild;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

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
    private final ClusterSetup setup;
    private final SimulatedFarm farm;
    private final QueueStateMachine machine = new QueueStateMachine(new CompactHistory());
    private final ClusterView cluster = machine.getCluster();
    private final VirtualEventLoop loop = new VirtualEventLoop();
    private final VirtualWorker worker = new VirtualWorker(loop, this::computeBuild, this::applyCommand);
    private final Map<ChangeId, SimulationSpec> simulations = new HashMap<>();
    private final MetricsCollector metrics;
    private final Planner planner;
    private final Consumer<Transition> listener;

    /** The controls of the current instant, which follow its submissions. */
    private final List<ClusterSetup.QueueControl> dueControls = new ArrayList<>();

    private int submittedCount;
    private int finalCount;
    private int instantRoundCount;
    private long lastProgressAtMs;

    private Simulator(
            Workload workload,
            ClusterSetup setup,
            Function<QueueView, Planner> createPlanner,
            UnaryOperator<Planner> decorator,
            Consumer<Transition> listener) {
        this.workload = workload;
        this.setup = setup;
        this.farm = workload.header().createFarm(setup.mainlineCheckS());
        this.metrics = new MetricsCollector(workload);
        PlannerListener activationCounter = new PlannerListener() {
            @Override
            public void observeActivation(QueueName queue, String message) {
                metrics.recordGuardActivation();
            }
        };
        this.planner = decorator.apply(new ClusterPlanner(
                cluster,
                view -> ClusterPlanner.createQueuePlanner(
                        view, outcomes -> createPlanner.apply(view), List::of, activationCounter)));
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
        return runWorkload(workload, ClusterSetup.createDefault(workload), createPlanner, listener);
    }

    /** Like {@link #runWorkload(Workload, Function, Consumer)}, with the settings and controls of {@code setup}. */
    public static Metrics runWorkload(
            Workload workload,
            ClusterSetup setup,
            Function<QueueView, Planner> createPlanner,
            Consumer<Transition> listener) {
        return new Simulator(workload, setup, createPlanner, UnaryOperator.identity(), listener).runToCompletion();
    }

    /** Like {@link #runWorkload}, with {@code decorator} around the planner of all queues. */
    public static Metrics runDecoratedPlanner(
            Workload workload, Function<QueueView, Planner> createPlanner, UnaryOperator<Planner> decorator) {
        return new Simulator(workload, ClusterSetup.createDefault(workload), createPlanner, decorator, transition -> {})
                .runToCompletion();
    }

    private Metrics runToCompletion() {
        int budget = workload.header().budget();
        long stallTimeoutMs = computeStallTimeoutMs();
        applyCommand(new Command.InitializeQueue(budget));
        openSessions(budget);
        setup.settingsByQueue().forEach((name, settings) -> {
            String branch = name.equals(QueueName.DEFAULT)
                    ? ""
                    : "branch-" + cluster.getQueues().size();
            applyCommand(new Control.SetQueue(name, settings.withMainline("", branch), PRINCIPAL));
        });
        scheduleNextSubmission();
        Stream.concat(
                        workload.header().controls().stream()
                                .map(control -> new ClusterSetup.QueueControl(null, control)),
                        setup.controls().stream())
                .forEach(due -> scheduleTaskAt(due.control().timeS(), () -> dueControls.add(due)));
        while (submittedCount < workload.changes().size()
                || hasUndecidedChanges()
                || cluster.getLedger().countChargedSlots() > 0) {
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
            dueControls.forEach(this::applyControl);
            dueControls.clear();
            runPlanningRounds();
        }
        return metrics.computeMetrics();
    }

    private void openSessions(int budget) {
        int workerSlots = Objects.requireNonNullElse(workload.header().workerSlots(), budget);
        for (int firstSlot = 0; firstSlot < budget; firstSlot += workerSlots) {
            String name = firstSlot == 0 ? PRINCIPAL : PRINCIPAL + "-" + firstSlot / workerSlots;
            applyCommand(new Command.OpenSession(new SessionId(name), name, Math.min(workerSlots, budget - firstSlot)));
        }
    }

    private boolean hasUndecidedChanges() {
        return finalCount < submittedCount;
    }

    /** A control of a change addresses the queue of that change, and any other control its own queue or else every queue. */
    private void applyControl(ClusterSetup.QueueControl due) {
        WorkloadControl control = due.control();
        for (QueueView queue : cluster.getQueues()) {
            if (control.change() == null
                    ? due.queue() == null || due.queue().equals(queue.getName())
                    : queue.findUndecidedChange(new ChangeId(control.change())) != null) {
                applyCommand(Command.InQueue.addressCommand(queue.getName(), control.toCommand()));
            }
        }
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
        SimulationSpec simulation = workload.getSimulation(change, farm);
        simulations.put(spec.id(), simulation);
        Submission submission = new Submission(
                spec, SimulationPayloads.toPayload(simulation), PRINCIPAL, String.valueOf(submittedCount++));
        Rejection rejection = applyCommand(
                        Command.InQueue.addressCommand(change.toQueueName(), new Command.SubmitChange(submission)))
                .rejection();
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
        QueueView queue = cluster.findQueueOf(id);
        if (queue != null) {
            applyCommand(
                    Command.InQueue.addressCommand(queue.getName(), new Command.CancelChange(id, PRINCIPAL, false)));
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
                finalCount++;
                lastProgressAtMs = transition.timeMs();
            }
        }
        planner.observeTransition(transition);
        listener.accept(transition);
        return transition;
    }

    private SimulatedBuild computeBuild(BuildId id) {
        BuildRequest request = machine.createBuildRequest(
                Objects.requireNonNull(cluster.getLedger().findRun(id)));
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
        double checksS =
                STALL_TIMEOUT_CHECKS * Math.max(setup.mainlineCheckS(), SimulatedFarm.DEFAULT_MAINLINE_CHECK_S);
        // No pause of the setup outlasts its last control.
        double pausesS = setup.controls().stream()
                .mapToDouble(due -> due.control().timeS())
                .max()
                .orElse(0);
        return Math.round((buildsS + checksS + pausesS + Math.min(incidentsS, MAX_INCIDENT_WAIT_S)) * 1000);
    }

    private QueueStalledException createStallException(String cause) {
        List<PendingChange> pending = cluster.getQueues().stream()
                .flatMap(queue -> queue.getPendingAndHeldChanges().stream())
                .toList();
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
