package io.mergeq.coordinator.planning;

import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.clock.QueueClock;
import io.mergeq.coordinator.storage.QueueCopy;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.coordinator.storage.StoreFollower;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.state.QueueView;
import io.mergeq.loop.EventLoop;
import io.mergeq.planner.ModelMemory;
import io.mergeq.planner.Planner;
import io.mergeq.planner.Policy;
import io.mergeq.planner.cluster.ClusterPlanner;
import io.mergeq.planner.progress.RebuildingPlanner;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The planner and its own copy of the queue, on their own event loop. The copy applies the same entries as the state
 * thread, a little later, so that neither a round nor the observation of a large transition delays a request. A command
 * that is planned from the older state is validated like any other.
 */
public final class PlannerReplica {

    private final EventLoop plannerLoop;
    private final QueueCopy queue;
    private final RebuildingPlanner planner;
    private final StoreFollower follower;
    private final PlannerMetrics metrics;
    private final PlannerHealth health;
    private volatile @Nullable PlanningLoop planning;
    private int observedRulesVersion;

    /** Creates the replica of {@code store}, which must be empty. */
    public PlannerReplica(EventLoop plannerLoop, QueueStore store, Policy policy) {
        this.plannerLoop = plannerLoop;
        this.queue = new QueueCopy(store.getHistory());
        this.health = new PlannerHealth(plannerLoop::getNowMs);
        this.planner = new RebuildingPlanner(() -> createPlanner(policy), health::observeClusterFailure);
        this.follower = new StoreFollower(plannerLoop, store, queue, this::observeTransition, () -> {
            planner.rebuildPlanner();
            requestRound();
        });
        this.metrics = new PlannerMetrics(follower::getLagMs, health);
    }

    public StoreFollower getFollower() {
        return follower;
    }

    public <T> CompletableFuture<T> readPlanner(QueueName name, BiFunction<QueueView, Planner, T> reader) {
        return CompletableFuture.supplyAsync(
                () -> reader.apply(QueueService.requireQueue(queue.getView().getCluster(), name), planner),
                plannerLoop);
    }

    /** Starts planning rounds, and returns the action that stops them. */
    public Runnable startPlanning(QueueClock clock, PlanningLoop.RoundExecutor executor) {
        PlanningLoop rounds = new PlanningLoop(plannerLoop, clock, planner, executor, metrics::recordRound);
        plannerLoop.execute(() -> {
            planning = rounds;
            rounds.requestRound();
        });
        return () -> plannerLoop.execute(() -> {
            rounds.stop();
            health.clearProblems();
        });
    }

    /** Returns how far the planner is behind the log, or how long its rounds take if that is longer. Any thread may call it. */
    public long getDelayMs() {
        PlanningLoop rounds = planning;
        return Math.max(follower.getLagMs(), rounds == null ? 0 : rounds.getDelayMs());
    }

    /** Returns a clause that says why the planner has stalled {@code view}, if it has. Any thread may call it. */
    public Optional<String> findProblem(QueueView view) {
        return view.countPendingAndHeldChanges() == 0
                ? Optional.empty()
                : health.findProblem(view.getName(), getDelayMs());
    }

    public MeterBinder getMetrics() {
        return metrics;
    }

    /** A defect in the planner of one queue discards only that planner. */
    private Planner createPlanner(Policy policy) {
        Map<QueueName, List<ChangeOutcome>> outcomesByQueue = queue.getRecentOutcomes(Policy.RECENT_OUTCOME_COUNT);
        ModelMemory memory = new ModelMemory(Runtime.getRuntime().maxMemory());
        return new ClusterPlanner(queue.getView().getCluster(), view -> {
            List<ChangeOutcome> outcomes =
                    Objects.requireNonNullElse(outcomesByQueue.remove(view.getName()), List.of());
            Queue<List<ChangeOutcome>> unusedOutcomes = new ArrayDeque<>(List.of(outcomes));
            return ClusterPlanner.createQueuePlanner(
                    view,
                    recent -> policy.createPlanner(view, recent, memory),
                    () -> unusedOutcomes.isEmpty() ? readRecentOutcomes(view) : unusedOutcomes.remove(),
                    health);
        });
    }

    private List<ChangeOutcome> readRecentOutcomes(QueueView view) {
        return queue.getRecentOutcomes(Policy.RECENT_OUTCOME_COUNT).getOrDefault(view.getName(), List.of());
    }

    private void observeTransition(Transition transition) {
        planner.observeTransition(transition);
        // A new rules version has no event, but can make a check or a verdict the planner's task.
        int rulesVersion = queue.getView().getRulesVersion();
        if (!transition.events().isEmpty() || rulesVersion != observedRulesVersion) {
            observedRulesVersion = rulesVersion;
            requestRound();
        }
    }

    private void requestRound() {
        PlanningLoop rounds = planning;
        if (rounds != null) {
            rounds.requestRound();
        }
    }
}
