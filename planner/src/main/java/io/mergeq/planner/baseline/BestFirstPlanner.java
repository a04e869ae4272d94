package io.mergeq.planner.baseline;

import io.mergeq.core.command.Command;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.Planner;
import io.mergeq.planner.QueueEventDispatcher;
import io.mergeq.planner.QueueObserver;
import io.mergeq.planner.enumeration.CandidateHeap;
import io.mergeq.planner.enumeration.DependencyOutcomes;
import io.mergeq.planner.enumeration.PathStream;
import io.mergeq.planner.enumeration.StackOutcomes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Funds the likeliest paths under one fixed land probability. Only the heads that an event touches are updated. */
public final class BestFirstPlanner implements Planner {
    private final QueueView queue;
    private final QueueEventDispatcher dispatcher = new QueueEventDispatcher(new Observer());
    private final GreedyAllocator allocator;
    private final CandidateHeap<HeadCursor> candidates = new CandidateHeap<>();
    private final Map<ChangeId, TrackedChange> changes = new HashMap<>();
    private final Set<TrackedChange> staleChanges = new LinkedHashSet<>();

    /** The changes to add, in queue order, once the whole transition has been observed. */
    private final Set<ChangeId> arrivals = new LinkedHashSet<>();

    private boolean moved;
    private boolean isSlotAwaited;

    public BestFirstPlanner(QueueView queue) {
        this.queue = queue;
        this.allocator = new GreedyAllocator(queue);
        queue.getPendingChanges().forEach(change -> addChange(change.getId()));
    }

    @Override
    public void observeTransition(Transition transition) {
        dispatcher.dispatchEvents(transition);
        if (moved) {
            moved = false;
            List.copyOf(changes.keySet()).forEach(this::removeChange);
            queue.getPendingChanges().forEach(change -> addChange(change.getId()));
        } else {
            arrivals.forEach(this::addChange);
        }
        arrivals.clear();
    }

    @Override
    public void setSlotAwaited(boolean isSlotAwaited) {
        this.isSlotAwaited = isSlotAwaited;
    }

    @Override
    public List<Command> planRound(long nowMs) {
        // Failures go in a round of their own, because they change which paths exist.
        List<Command> failures = staleChanges.stream()
                .filter(tracked -> BaselineRules.isFailureConfirmed(tracked.change))
                .<Command>map(tracked -> new Command.FailChange(tracked.change.getId(), null))
                .toList();
        if (!failures.isEmpty()) {
            return failures;
        }
        staleChanges.forEach(this::rebuildCursor);
        staleChanges.clear();
        List<Command> commands = allocator.allocateSlots(candidates, isSlotAwaited);
        for (Command command : commands) {
            if (command instanceof Command.FundBuild fund) {
                // The cursor has advanced past a command that may yet be rejected or dropped.
                markStale(fund.head());
            }
        }
        return commands;
    }

    @Override
    public double getLandProbability(PendingChange change) {
        return BaselineRules.LAND_PROBABILITY;
    }

    private void addChange(ChangeId id) {
        PendingChange change = queue.findPendingChange(id);
        if (change != null) {
            TrackedChange tracked = new TrackedChange(change);
            changes.put(id, tracked);
            staleChanges.add(tracked);
            change.getDependencies().forEach(dependency -> tracked.dependencies.add(getTracked(dependency)));
            tracked.dependencies.forEach(dependency -> dependency.dependentIds.add(id));
        }
    }

    private void removeChange(ChangeId id) {
        TrackedChange tracked = changes.remove(id);
        if (tracked != null) {
            tracked.resolved = true;
            tracked.dependencies.clear();
            staleChanges.remove(tracked);
            removeCursor(tracked);
            tracked.dependentIds.forEach(this::markStale);
        }
    }

    private void markStale(ChangeId id) {
        TrackedChange tracked = changes.get(id);
        if (tracked != null) {
            staleChanges.add(tracked);
        }
    }

    private void rebuildCursor(TrackedChange tracked) {
        removeCursor(tracked);
        if (tracked.change.isFailureDeferred()) {
            return;
        }
        // The head fails without a build if a stack ancestor does not land, so its paths are conditional on them all.
        Set<PendingChange> ancestors = Set.copyOf(tracked.change.getPendingAncestors());
        tracked.dependencies.removeIf(dependency -> dependency.resolved);
        List<DependencyOutcomes<PendingChange>> outcomes = new ArrayList<>(tracked.dependencies.size());
        for (TrackedChange dependency : tracked.dependencies) {
            outcomes.add(
                    ancestors.contains(dependency.change)
                            ? new DependencyOutcomes<>(dependency.change, 1)
                            : dependency.outcomes);
        }
        HeadCursor cursor = new HeadCursor(
                tracked.change,
                new PathStream<>(StackOutcomes.groupByStack(
                        outcomes, dependency -> findParentAmongDependencies(tracked.change, dependency))),
                ancestors.size() * Math.log(BaselineRules.LAND_PROBABILITY));
        tracked.cursor = cursor;
        candidates.setPriority(cursor, cursor.getScore());
    }

    private static @Nullable PendingChange findParentAmongDependencies(PendingChange head, PendingChange dependency) {
        PendingChange parent = dependency.getPendingParent();
        return parent != null
                        && Collections.binarySearch(head.getDependencies(), parent, PendingChange.QUEUE_ORDER) >= 0
                ? parent
                : null;
    }

    private void removeCursor(TrackedChange tracked) {
        if (tracked.cursor != null) {
            candidates.removeEntry(tracked.cursor);
            tracked.cursor = null;
        }
    }

    private TrackedChange getTracked(PendingChange change) {
        return Objects.requireNonNull(changes.get(change.getId()));
    }

    private static final class TrackedChange {
        private final PendingChange change;
        private final DependencyOutcomes<PendingChange> outcomes;
        private final List<ChangeId> dependentIds = new ArrayList<>();
        private final List<TrackedChange> dependencies = new ArrayList<>();
        private @Nullable HeadCursor cursor;
        private boolean resolved;

        TrackedChange(PendingChange change) {
            this.change = change;
            this.outcomes = new DependencyOutcomes<>(change, BaselineRules.LAND_PROBABILITY);
        }
    }

    private final class Observer implements QueueObserver {
        @Override
        public void observeArrival(ChangeId id) {
            arrivals.add(id);
        }

        @Override
        public void observeDeparture(ChangeId id, @Nullable ChangeOutcome outcome) {
            arrivals.remove(id);
            removeChange(id);
        }

        @Override
        public void observeMove(ChangeId id) {
            moved = true;
        }

        @Override
        public void observeUpdate(ChangeId id) {
            markStale(id);
        }
    }
}
