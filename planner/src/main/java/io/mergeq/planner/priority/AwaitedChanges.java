package io.mergeq.planner.priority;

import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.Priority;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Follows the deferred changes that a failing change of normal priority may need, and for which its verdict therefore waits. */
final class AwaitedChanges {
    /** More would take hours anyway, and delay the other changes on their targets. See journal/low-priority.md. */
    private static final int MAX_PREREQUISITE_COUNT = 32;

    private final QueueView queue;
    private final Map<ChangeId, NavigableSet<PendingChange>> prerequisitesByWaiter = new LinkedHashMap<>();

    AwaitedChanges(QueueView queue) {
        this.queue = queue;
        queue.getPendingAndHeldChanges().forEach(change -> updateWaiter(change.getId()));
    }

    void observeEvent(QueueEvent event) {
        if (event instanceof MainlineEvent.ChangeHeld held) {
            updateWaiter(held.change());
        } else if (event instanceof MainlineEvent.ChangeReleased released) {
            updateWaiter(released.change());
        } else if (event instanceof QueueEvent.ChangeResolved resolved) {
            prerequisitesByWaiter.remove(resolved.outcome().spec().id());
        }
    }

    /** Returns those of {@code deferred} that are awaited, first those of the change that awaits the fewest. */
    Stream<PendingChange> streamChanges(Set<PendingChange> deferred) {
        prerequisitesByWaiter
                .values()
                .forEach(prerequisites -> prerequisites.removeIf(change -> !deferred.contains(change)));
        prerequisitesByWaiter.values().removeIf(Set::isEmpty);
        return prerequisitesByWaiter.values().stream()
                .filter(prerequisites -> prerequisites.size() <= MAX_PREREQUISITE_COUNT)
                .sorted(Comparator.comparingInt(Set::size))
                .flatMap(Set::stream);
    }

    private void updateWaiter(ChangeId id) {
        prerequisitesByWaiter.remove(id);
        PendingChange waiter = queue.findUndecidedChange(id);
        if (waiter == null
                || waiter.getHoldReason() != HoldReason.PREREQUISITE_HELD
                || waiter.getSpec().priority() == Priority.LOW) {
            return;
        }
        NavigableSet<PendingChange> prerequisites = new TreeSet<>(PendingChange.ACCEPTANCE_ORDER);
        for (PendingChange predecessor : queue.listDisplacedPredecessors(waiter)) {
            PendingChange change = waiter.getHoldHistory().mayAwaitChange(predecessor.getId()) ? predecessor : null;
            // A stack child is released only after its ancestors.
            while (change != null && change.getHoldReason() == HoldReason.DEFERRED && prerequisites.add(change)) {
                ChangeId parentId = change.getSpec().parent();
                change = parentId == null ? null : queue.findUndecidedChange(parentId);
            }
        }
        if (!prerequisites.isEmpty()) {
            prerequisitesByWaiter.put(id, prerequisites);
        }
    }
}
