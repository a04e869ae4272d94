package io.mergeq.coordinator.planning;

import io.mergeq.coordinator.clock.QueueClock;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.QueueSnapshot;
import io.mergeq.core.QueueView;
import io.mergeq.core.Transition;
import io.mergeq.loop.EventLoop;
import io.mergeq.planner.Planner;
import io.mergeq.planner.Policy;
import io.mergeq.protocol.storage.CommandBatch;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The planner and its own copy of the queue, on their own event loop. The copy applies the same entries as the state
 * thread, a little later, so that neither a round nor the observation of a large transition delays a request. A command
 * that is planned from the older state is validated like any other.
 *
 * <p>The state thread calls every method. The planner's loop runs tasks in submission order, so each task sees every
 * entry that the state thread had applied before it submitted that task.
 */
public final class PlannerReplica {
    /** Beyond this many bytes of unapplied entries, the copy skips them and restarts from the current state. */
    static final int MAX_BACKLOG_BYTES = 16 << 20;

    private final EventLoop plannerLoop;
    private final QueueStore store;
    private final QueueCopy queue;
    private final RebuildingPlanner planner;
    private final Queue<Update> backlog = new ArrayDeque<>();
    private final PlannerMetrics metrics = new PlannerMetrics(this::getLagMs);
    private long backlogBytes;
    private @Nullable PlanningLoop planning;

    private record Update(int byteCount, long addedAtMs, Runnable action) {}

    /** Creates the replica of {@code store}, which must be empty. */
    public PlannerReplica(EventLoop plannerLoop, QueueStore store, Policy policy) {
        this.plannerLoop = plannerLoop;
        this.store = store;
        this.queue = new QueueCopy(store.getHistory());
        this.planner = new RebuildingPlanner(
                () -> policy.createPlanner(queue.getView(), queue.getRecentOutcomes(Policy.RECENT_OUTCOME_COUNT)));
    }

    /** Follows the store, which has just applied {@code entry}. */
    public synchronized void applyEntry(CommandBatch entry, int byteCount) {
        if (backlogBytes > MAX_BACKLOG_BYTES) {
            copyStore();
        } else {
            addUpdate(new Update(
                    byteCount, plannerLoop.getNowMs(), () -> queue.applyEntry(entry, this::observeTransition)));
        }
    }

    /** Replaces the copy with the store's current state, and rebuilds the planner. */
    public synchronized void copyStore() {
        QueueSnapshot snapshot = store.createQueueSnapshot();
        backlog.clear();
        backlogBytes = 0;
        addUpdate(new Update(0, plannerLoop.getNowMs(), () -> {
            queue.restoreSnapshot(snapshot);
            planner.rebuildPlanner();
            requestRound();
        }));
    }

    public <T> CompletableFuture<T> readPlanner(BiFunction<QueueView, Planner, T> reader) {
        return CompletableFuture.supplyAsync(() -> reader.apply(queue.getView(), planner), plannerLoop);
    }

    /** Starts planning rounds, and returns the action that stops them. */
    public Runnable startPlanning(QueueClock clock, PlanningLoop.RoundExecutor executor) {
        PlanningLoop rounds = new PlanningLoop(plannerLoop, clock, planner, executor, metrics::recordRound);
        plannerLoop.execute(() -> {
            planning = rounds;
            rounds.requestRound();
        });
        return () -> plannerLoop.execute(rounds::stop);
    }

    public MeterBinder getMetrics() {
        return metrics;
    }

    private synchronized long getLagMs() {
        return backlog.isEmpty()
                ? 0
                : plannerLoop.getNowMs() - backlog.element().addedAtMs();
    }

    private void observeTransition(Transition transition) {
        planner.observeTransition(transition);
        if (!transition.events().isEmpty()) {
            requestRound();
        }
    }

    private void requestRound() {
        if (planning != null) {
            planning.requestRound();
        }
    }

    private synchronized void addUpdate(Update update) {
        backlog.add(update);
        backlogBytes += update.byteCount();
        plannerLoop.execute(() -> pollUpdate().run());
    }

    private synchronized Runnable pollUpdate() {
        Update update = backlog.poll();
        if (update == null) {
            return () -> {};
        }
        backlogBytes -= update.byteCount();
        return update.action();
    }
}
