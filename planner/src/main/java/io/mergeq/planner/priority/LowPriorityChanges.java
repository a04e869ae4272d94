package io.mergeq.planner.priority;

import io.mergeq.core.command.Control;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.Priority;
import io.mergeq.core.state.JobLedger;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Follows one queue's changes of low priority. Such a change is <i>admitted</i> once it has left its {@link HoldReason#DEFERRED} hold or has
 * had a build, and is not deferred again. Until then it is deferred whenever it enters the graph, also after another hold has replaced that
 * one, as a restore's does. A new leader may defer an admitted change that has no build yet, which loses no work.
 */
final class LowPriorityChanges {
    /** The changes that are neither admitted nor deferred, and have no hold of their own. */
    final NavigableSet<PendingChange> arrived = new TreeSet<>(PendingChange.ACCEPTANCE_ORDER);

    final NavigableSet<PendingChange> deferred = new TreeSet<>(PendingChange.ACCEPTANCE_ORDER);

    /** The admitted changes that are in the graph or being verified. */
    final Set<PendingChange> active = new HashSet<>();

    /** The {@link #active} changes that have had no build. */
    final Set<PendingChange> unfunded = new HashSet<>();

    /** The changes that are not admitted, and are urgent or keep a change of normal priority waiting. */
    final NavigableSet<PendingChange> promoted = new TreeSet<>(PendingChange.ACCEPTANCE_ORDER);

    private final QueueView queue;
    private final Map<ChangeId, PendingChange> changesById = new HashMap<>();
    private final Set<PendingChange> admitted = new HashSet<>();

    LowPriorityChanges(QueueView queue) {
        this.queue = queue;
        queue.getPendingAndHeldChanges().stream()
                .sorted(PendingChange.ACCEPTANCE_ORDER)
                .forEachOrdered(change -> updateChange(change.getId()));
    }

    int countChanges() {
        return changesById.size();
    }

    void observeEvent(QueueEvent event) {
        if (event instanceof QueueEvent.ChangeAccepted accepted) {
            updateChange(accepted.spec().id());
        } else if (changesById.isEmpty()) {
            return;
        } else if (event instanceof MainlineEvent.ChangeHeld held) {
            updateChange(held.change());
        } else if (event instanceof MainlineEvent.ChangeReleased released) {
            updateChange(released.change());
        } else if (event instanceof QueueEvent.ChangeResolved resolved) {
            removeChange(resolved.outcome().spec().id());
        } else if (event instanceof QueueEvent.ControlApplied applied
                && applied.control() instanceof Control.SetChangeUrgent urgency) {
            updateChange(urgency.change());
        } else if (event instanceof QueueEvent.BuildFunded funded) {
            for (ChangeId id : funded.build().listMemberIds()) {
                PendingChange change = changesById.get(id);
                if (change != null && change.getHoldReason() != HoldReason.DEFERRED) {
                    admitChange(change);
                    unfunded.remove(change);
                }
            }
        }
    }

    /** Returns the {@link #active} changes that wait neither for a worker nor for an ancestor with a hold of its own. */
    Set<PendingChange> listBuildableChanges() {
        Map<PendingChange, Boolean> isBuildableByChange = new HashMap<>();
        for (PendingChange change : active) {
            List<PendingChange> stack = new ArrayList<>();
            PendingChange ancestor = change;
            while (ancestor != null && !isBuildableByChange.containsKey(ancestor)) {
                stack.add(ancestor);
                ChangeId parentId = ancestor.getSpec().parent();
                ancestor = parentId == null ? null : queue.findUndecidedChange(parentId);
            }
            boolean isBuildable = isBuildableByChange.getOrDefault(ancestor, true);
            for (int index = stack.size() - 1; index >= 0; index--) {
                isBuildable = isBuildable && stack.get(index).needsBuilds() && !lacksWorker(stack.get(index));
                isBuildableByChange.put(stack.get(index), isBuildable);
            }
        }
        return active.stream()
                .filter(change -> isBuildableByChange.getOrDefault(change, false))
                .collect(Collectors.toSet());
    }

    boolean lacksWorker(PendingChange change) {
        JobLedger jobs = queue.getLedger().getJobs();
        return !jobs.selectJobs(change.getSpec().targets()).stream().allMatch(jobs::hasWorker);
    }

    void admitChange(PendingChange change) {
        arrived.remove(change);
        promoted.remove(change);
        boolean isActive = change.getHoldReason() == null || change.getHoldReason() == HoldReason.UNVERIFIED;
        if (admitted.add(change) && change.getBuilds().isEmpty()) {
            unfunded.add(change);
        }
        if (isActive) {
            active.add(change);
        } else {
            active.remove(change);
            unfunded.remove(change);
        }
    }

    private void updateChange(ChangeId id) {
        PendingChange change = queue.findUndecidedChange(id);
        if (change == null) {
            return;
        }
        boolean isLow = change.getSpec().priority() == Priority.LOW;
        if (isLow) {
            changesById.put(id, change);
            classifyChange(change);
        }
        if (!changesById.isEmpty() && (!isLow || change.isUrgent())) {
            promoteChanges(change);
        }
    }

    private void classifyChange(PendingChange change) {
        HoldReason reason = change.getHoldReason();
        boolean wasDeferred = deferred.remove(change);
        arrived.remove(change);
        if (reason == HoldReason.DEFERRED) {
            Stream.of(admitted, active, unfunded).forEach(changes -> changes.remove(change));
            deferred.add(change);
        } else if (admitted.contains(change)
                || (wasDeferred && reason == null)
                || reason == HoldReason.UNVERIFIED
                || !change.getBuilds().isEmpty()
                || !change.getGroups().isEmpty()) {
            admitChange(change);
        } else if (reason == null || reason == HoldReason.PARENT_HELD) {
            arrived.add(change);
        }
    }

    /** Promotes {@code root}, its stack ancestors and their containers. */
    private void promoteChanges(PendingChange root) {
        Deque<PendingChange> worklist = new ArrayDeque<>(List.of(root));
        while (!worklist.isEmpty()) {
            PendingChange change = worklist.remove();
            boolean isPromoted =
                    changesById.containsKey(change.getId()) && !admitted.contains(change) && promoted.add(change);
            if (isPromoted || change == root) {
                List<ChangeId> containers = change.getHoldReason() == HoldReason.CONTAINED
                        ? change.getHoldHistory().awaitedChanges()
                        : List.of();
                Stream.concat(Stream.ofNullable(change.getSpec().parent()), containers.stream())
                        .flatMap(id -> Stream.ofNullable(changesById.get(id)))
                        .forEach(worklist::add);
            }
        }
    }

    private void removeChange(ChangeId id) {
        PendingChange change = changesById.remove(id);
        if (change != null) {
            Stream.of(arrived, deferred, active, unfunded, promoted, admitted)
                    .forEach(changes -> changes.remove(change));
        }
    }
}
