package io.mergeq.benchmarks.limits;

import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.command.Command;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.snapshot.ClusterSnapshot;
import io.mergeq.core.state.ClusterView;
import io.mergeq.core.state.Run;
import io.mergeq.planner.ModelMemory;
import io.mergeq.planner.Planner;
import io.mergeq.planner.Policy;
import io.mergeq.planner.cluster.ClusterPlanner;
import io.mergeq.planner.progress.PlannerListener;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;

/**
 * The state machine and the planner of a leader in virtual time. A step is one log entry with its observation by the planner, or one
 * round with its entry. A leader runs parts of a step on two threads, so this overestimates the delay of another queue.
 */
final class MeasuredCluster {
    /** A planner that has a backlog to examine proposes commands in many rounds of one instant. */
    private static final int MAX_ROUND_COUNT = 5;

    private static final long MAX_PREPARATION_NS = 20_000_000;

    private final InMemoryChangeHistory history = new InMemoryChangeHistory();
    private final QueueStateMachine machine = new QueueStateMachine(history);
    private final StepMonitor monitor;
    private Planner planner = createPlanner();
    private long nowMs;

    MeasuredCluster(StepMonitor monitor) {
        this.monitor = monitor;
    }

    ClusterView getView() {
        return machine.getCluster();
    }

    void advanceTime(long durationMs) {
        nowMs += durationMs;
    }

    /** Applies {@code commands} as one entry, and then plans. */
    void applyEntry(List<Command> commands) {
        monitor.measureStep(() -> commands.forEach(this::applyCommand));
        runRounds();
    }

    /** Rebuilds the planner from the state, as a restarted coordinator does. */
    void replacePlanner() {
        monitor.measureStep(() -> planner = createPlanner());
        runRounds();
    }

    /** Returns the live heap with the three copies of the state that a coordinator has. */
    long measureHeapBytes() {
        List<ClusterSnapshot> snapshots = new ArrayList<>();
        monitor.measureStep(() -> snapshots.add(machine.createSnapshot()));
        List<QueueStateMachine> copies = List.of(
                QueueStateMachine.restoreSnapshot(snapshots.get(0), history),
                QueueStateMachine.restoreSnapshot(snapshots.remove(0), history));
        try {
            System.gc();
            return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
        } finally {
            Reference.reachabilityFence(copies);
        }
    }

    private Planner createPlanner() {
        ModelMemory memory = ModelMemory.createDefault();
        return new ClusterPlanner(
                machine.getCluster(),
                queue -> ClusterPlanner.createQueuePlanner(
                        queue,
                        outcomes -> Policy.DEFAULT.createPlanner(queue, outcomes, memory),
                        List::of,
                        PlannerListener.STRICT));
    }

    /** Plans until the planner has examined the backlog, or until {@code deadlineNs}. */
    void completePlanning(long deadlineNs) {
        while (runRounds() && System.nanoTime() < deadlineNs) {
            nowMs++;
        }
    }

    /** Returns whether the planner has more work. */
    private boolean runRounds() {
        List<Command> commands = new ArrayList<>();
        for (int index = 0; index < MAX_ROUND_COUNT; index++) {
            commands.clear();
            monitor.measureStep(() -> {
                long deadlineNs = System.nanoTime() + MAX_PREPARATION_NS;
                boolean isPrepared;
                do {
                    isPrepared = planner.prepareRound(nowMs);
                } while (!isPrepared && System.nanoTime() < deadlineNs);
                commands.addAll(planner.planRound(nowMs));
                commands.forEach(this::applyCommand);
            });
            if (commands.isEmpty() && planner.getNextRoundAtMs() > nowMs + 1) {
                return false;
            }
        }
        return true;
    }

    private void applyCommand(Command command) {
        Transition transition = machine.applyCommand(nowMs, command);
        planner.observeTransition(transition);
        for (QueueEvent event : transition.events()) {
            Run run = event instanceof QueueEvent.BuildFunded funded
                    ? getView().getLedger().findRun(funded.build().id())
                    : null;
            if (run != null) {
                machine.createBuildRequest(run);
            }
        }
    }
}
