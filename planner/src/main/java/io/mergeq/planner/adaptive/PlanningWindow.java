package io.mergeq.planner.adaptive;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.SlotAllowance;
import io.mergeq.planner.inference.OutcomeModel;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the changes that the planner models, so that its time and memory follow the budget, not the queue's length.
 *
 * <p>Changes enter in queue order. One waits while the window is full, while one of its targets has more modelled
 * changes than speculation can reach, while the model lacks the memory for it, or while one of its dependencies waits. So a backlog on
 * one target delays no change on another.
 */
final class PlanningWindow {
    private static final int CHANGES_PER_SLOT = 3;
    private static final int MIN_CHANGE_LIMIT = 1_000;

    /** While a larger share of the budget is free, the window is never full. */
    private static final double MAX_IDLE_SHARE = 0.1;

    private static final double DEPTH_PER_SLOT = 0.6;
    private static final int MIN_DEPTH_LIMIT = 64;
    private static final int MAX_DEPTH_LIMIT = 2_000;

    /** The waiting changes are examined again once one change has left the window for this many of them. */
    private static final int EXAMINATIONS_PER_DEPARTURE = 100;

    private final QueueView queue;
    private final Supplier<SlotAllowance> allowances;
    private final HeadGraph graph;
    private final OutcomeModel model;

    // Both are in queue order, and all waiting changes precede the unexamined ones.
    private final ObjectLinkedOpenHashSet<ChangeId> waiting = new ObjectLinkedOpenHashSet<>();
    private final ObjectLinkedOpenHashSet<ChangeId> unexamined = new ObjectLinkedOpenHashSet<>();

    private final Set<String> waitingTargets = new HashSet<>();

    private long departureCount;

    PlanningWindow(QueueView queue, Supplier<SlotAllowance> allowances, HeadGraph graph, OutcomeModel model) {
        this.graph = graph;
        this.queue = queue;
        this.allowances = allowances;
        this.model = model;
        reloadChanges();
    }

    /** Reads the changes outside the window, and their order, from the queue. */
    void reloadChanges() {
        waiting.clear();
        waitingTargets.clear();
        unexamined.clear();
        for (PendingChange change : queue.getPendingChanges()) {
            if (graph.findHead(change.getId()) == null) {
                addChange(change.getId());
            }
        }
    }

    void addChange(ChangeId id) {
        unexamined.add(id);
    }

    void removeChange(ChangeId id) {
        waiting.remove(id);
        unexamined.remove(id);

        if (++departureCount * EXAMINATIONS_PER_DEPARTURE >= waiting.size()
                || departureCount >= graph.getHeads().size()) {
            departureCount = 0;
            waitingTargets.clear();
            while (!waiting.isEmpty()) {
                unexamined.addAndMoveToFirst(waiting.removeLast());
            }
        }
    }

    boolean canExamineChange() {
        long budget = queue.getLedger().getBudget();
        boolean hasRoom = graph.getHeads().size()
                        < Math.max(
                                MIN_CHANGE_LIMIT,
                                CHANGES_PER_SLOT * (long) allowances.get().getBudget())
                || queue.getLedger().getFreeSlotCount() > MAX_IDLE_SHARE * budget;
        return !unexamined.isEmpty() && hasRoom;
    }

    /** Examines the next change, which requires {@link #canExamineChange}. Returns it if it enters the window. */
    @Nullable
    PendingChange examineChange() {
        PendingChange change = Objects.requireNonNull(queue.findPendingChange(unexamined.removeFirst()));
        ChangeSpec spec = change.getSpec();
        double depthLimit =
                Bounds.clamp(DEPTH_PER_SLOT * queue.getLedger().getBudget(), MIN_DEPTH_LIMIT, MAX_DEPTH_LIMIT);
        if (hasWaitingDependency(spec)
                || (graph.getHeads().size() >= depthLimit && model.getMaxDepth(spec) >= depthLimit)
                || !hasMemoryFor(change)) {
            waiting.add(spec.id());
            waitingTargets.addAll(spec.targets());
            return null;
        }

        return change;
    }

    /** A change that precedes the whole window always enters it, so progress needs no memory. It has no partners, and costs little. */
    boolean hasMemoryFor(PendingChange change) {
        Head first = graph.findFirstHead();
        return first == null
                || (change.getRank() < first.rank && model.getMaxDepth(change.getSpec()) == 0)
                || model.canAddChange(change.getSpec());
    }

    private boolean hasWaitingDependency(ChangeSpec spec) {
        return !waitingTargets.isEmpty()
                && (spec.affectsAllTargets()
                        || waitingTargets.contains(ChangeSpec.ALL_TARGETS)
                        || !Collections.disjoint(waitingTargets, spec.targets()));
    }
}
