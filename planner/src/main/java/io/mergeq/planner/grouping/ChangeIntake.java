package io.mergeq.planner.grouping;

import io.mergeq.core.command.Command;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.Priority;
import io.mergeq.core.model.TargetSet;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.TargetQueue;
import io.mergeq.planner.RoundLimits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Holds each change that enters the queue without the policy's proposal, and lets the oldest held ones into the model. The model's size
 * follows the number of slots, so that the cost of a round does not grow with the backlog.
 */
final class ChangeIntake {
    private static final int MODELED_CHANGES_PER_SLOT = 12;
    private static final int MIN_MODEL_LIMIT = 200;
    private static final int MAX_TARGET_DEPTH = 1_000;

    // Bounds on the work of one call of fillModel.
    private static final int MAX_ADDED_COUNT = 500;
    private static final int MAX_EXAMINED_COUNT = 20_000;
    private static final int MAX_EXAMINED_TARGET_COUNT = 500_000;

    private final ChangeModel model;
    private final QueueView queue;
    private final GroupOrder order;
    private final ParkedChanges parkedChanges;

    /** At least the changes in the queue that have no group, and those that are held only for their parent. */
    private final Set<ChangeId> arrivedIds = new LinkedHashSet<>();

    /** At least the changes that are held for their verification and are not modelled. */
    private final Set<PendingChange> waitingChanges = new TreeSet<>(
            Comparator.comparing((PendingChange change) -> change.getSpec().priority() == Priority.LOW)
                    .thenComparing(PendingChange.ACCEPTANCE_ORDER));

    private final Set<ChangeId> urgentIds = new LinkedHashSet<>();

    /** The urgent changes and their stack ancestors. */
    private final Set<PendingChange> urgentStacks = new HashSet<>();

    /** Whether the latest call of {@link #fillModel} has left out a change that could be built. */
    private boolean isFull;

    private boolean hasUnmodeledArrivals;

    ChangeIntake(ChangeModel model, GroupOrder order, ParkedChanges parkedChanges) {
        this.parkedChanges = parkedChanges;
        this.model = model;
        this.queue = model.queue;
        this.order = order;
    }

    /** Records that the position or the urgency of the undecided {@code change} may be new. */
    void observeChange(PendingChange change) {
        if (change.getHoldReason() == HoldReason.UNVERIFIED) {
            arrivedIds.remove(change.getId());
            if (model.findChange(change.getId()) == null && !parkedChanges.containsChange(change.getId())) {
                waitingChanges.add(change);
            }
        } else {
            arrivedIds.add(change.getId());
        }
        if (change.isUrgent()) {
            urgentIds.add(change.getId());
        }
    }

    /**
     * Returns whether changes stay in the queue and outside the model after the latest {@link #proposeCommands}. A build would bring them into
     * the model, so nothing may be funded. Later rounds hold them. If they cannot be held, like thousands of urgent ones, the other policy takes over.
     */
    boolean hasUnmodeledArrivals() {
        return hasUnmodeledArrivals;
    }

    void removeChange(ChangeId id) {
        arrivedIds.remove(id);

        urgentIds.remove(id);
    }

    /** A change that is retried during a fault of the mainline may be its fix, which only a build in the queue can show. */
    boolean canHoldChange(PendingChange change) {
        ModeledChange modeled = model.findChange(change.getId());
        return !(modeled != null && change.getHoldReason() == null && ChangeRisks.needsOwnBuilds(modeled))
                && !urgentStacks.contains(change)
                && !change.isPrioritized()
                && !queue.getMainline().isLanding(change.getId())
                && !(change.getHoldHistory().retryCount() > 0
                        && queue.getAttribution()
                                .hasMainlineFaultOn(change.getSpec().targets()));
    }

    /**
     * Proposes the holds of the new changes, and the releases of the urgent ones. A change that stays in the queue becomes a group.
     *
     * @param holdsArrivals false while the overload ends
     */
    void proposeCommands(boolean holdsArrivals, List<Command> commands) {
        releaseUrgentChanges(commands);
        Set<PendingChange> heldChanges = new LinkedHashSet<>();
        boolean holdsNextArrivals = holdsArrivals;
        for (ChangeId id : arrivedIds) {
            PendingChange change = queue.findUndecidedChange(id);
            // A change that the model has no room for waits outside it, and no later one may overtake it.
            holdsNextArrivals = holdsNextArrivals
                    || (change != null
                            && change.getHoldReason() == null
                            && model.findChange(id) == null
                            && !canModelChange(change));
            if (change != null && needsHold(change, holdsNextArrivals)) {
                heldChanges.add(change);
            }
        }
        removeOvertakenChanges(heldChanges);
        for (Iterator<ChangeId> ids = arrivedIds.iterator(); ids.hasNext(); ) {
            PendingChange change = queue.findUndecidedChange(ids.next());
            if (heldChanges.contains(change)) {
                // It stays, because the command may be dropped.
                continue;
            }
            if (change != null && change.getHoldReason() == null) {
                if (!model.tryAddChange(change, missing -> model.canAddUnheldChange(missing.getSpec()))) {
                    hasUnmodeledArrivals = true;
                    model.load.suspendGroups(model.nowMs);
                    return;
                } else if (model.getOrAddChange(change).group == null) {
                    order.createGroup(List.of(model.getOrAddChange(change)));
                }
            }
            ids.remove();
        }
        // The last changes go first, so that none overtakes a held one meanwhile.
        List<PendingChange> lastChanges = RoundLimits.selectFirstChanges(heldChanges.stream()
                .sorted(PendingChange.QUEUE_ORDER.reversed())
                .toList());
        hasUnmodeledArrivals = heldChanges.retainAll(new HashSet<>(lastChanges));
        List<ChangeId> heldIds = heldChanges.stream().map(PendingChange::getId).toList();
        if (!heldIds.isEmpty()) {
            commands.add(new Command.HoldChanges(heldIds, HoldReason.UNVERIFIED));
        }
    }

    /** Returns whether changes remain that a later call would add. */
    boolean fillModel(int capacity) {
        int limit = Math.max(MIN_MODEL_LIMIT, MODELED_CHANGES_PER_SLOT * capacity);
        parkedChanges.pollUnblockedChanges(waitingChanges::add);
        if (isFull) {
            parkedChanges.evictChanges(Math.min(
                            Math.min(limit, MAX_TARGET_DEPTH),
                            model.getChanges().size())
                    / 2);
        }
        // A change with another hold gets no builds, and may keep that hold for as long as its fix is outside the
        // model.
        int maxSize = limit
                + (int) model.getChanges().stream()
                        .filter(change -> !change.isQueued && !change.isHeldForVerification())
                        .count();
        int previousSize = model.getChanges().size();
        addWaitingChanges(Math.min(maxSize, previousSize + MAX_ADDED_COUNT));
        int addedCount = model.getChanges().size() - previousSize;
        isFull = !waitingChanges.isEmpty();
        parkedChanges.returnChanges(change -> waitingChanges.isEmpty() && requestRoom(change, maxSize));
        return addedCount == MAX_ADDED_COUNT;
    }

    /**
     * A change that lacks memory keeps out the later ones that conflict with it, and no others. Those could keep taking the memory that it
     * waits for, so it enters regardless once it is older than the whole model.
     */
    private void addWaitingChanges(int maxSize) {
        TargetSet blockedTargets = new TargetSet();
        int examinedTargetCount = 0;
        Iterator<PendingChange> changes = waitingChanges.iterator();
        for (int index = 0;
                index < MAX_EXAMINED_COUNT
                        && examinedTargetCount < MAX_EXAMINED_TARGET_COUNT
                        && model.getChanges().size() < maxSize
                        && changes.hasNext();
                index++) {
            PendingChange change = changes.next();
            List<String> targets = change.getSpec().targets();
            examinedTargetCount += targets.size();
            if (queue.findUndecidedChange(change.getId()) == null || change.getHoldReason() != HoldReason.UNVERIFIED) {
                changes.remove();
            } else if (isWithinDepth(change)) {
                boolean isFirst = blockedTargets.isEmpty();
                if (!blockedTargets.intersects(targets)
                        && model.tryAddChange(
                                change,
                                missing -> model.getChanges().size() < maxSize
                                        && (canModelChange(missing) || (isFirst && precedesModel(missing))))) {
                    changes.remove();
                } else if (model.hasFreeMemory()) {
                    blockedTargets.addAll(targets);
                } else {
                    break;
                }
            }
        }
    }

    private boolean precedesModel(PendingChange change) {
        return model.getChanges().stream().allMatch(other -> isAcceptedBefore(change, other.getPending()));
    }

    private boolean isWithinDepth(PendingChange change) {
        return model.getMaxDepth(change.getSpec()) < MAX_TARGET_DEPTH;
    }

    private boolean requestRoom(PendingChange change, int maxSize) {
        boolean hasRoom = model.getChanges().size() < maxSize && canModelChange(change);
        isFull |= !hasRoom;
        return hasRoom;
    }

    private boolean canModelChange(PendingChange change) {
        return isWithinDepth(change) && model.canAddChange(change.getSpec());
    }

    private boolean needsHold(PendingChange change, boolean holdsArrivals) {
        if (change.getHoldReason() != null) {
            return change.getHoldReason() == HoldReason.PARENT_HELD
                    && isBelowUnverifiedChange(change)
                    && canHoldChange(change);
        }
        ModeledChange modeled = model.findChange(change.getId());
        return (modeled == null || modeled.group == null)
                && !change.isFailureDeferred()
                && canHoldChange(change)
                && (holdsArrivals
                        || !waitingChanges.isEmpty()
                        || !parkedChanges.isEmpty()
                        || AcceptanceOrder.overtakesNeighbor(model, model.getOrAddChange(change)));
    }

    /** Keeps a change in the queue if its hold would let a later one overtake it, such as one with a build from before the overload. */
    static void removeOvertakenChanges(Set<PendingChange> heldChanges) {
        List<PendingChange> changes = heldChanges.stream()
                .filter(change -> change.getHoldReason() == null)
                .sorted(PendingChange.QUEUE_ORDER.reversed())
                .toList();
        // A change on all targets conflicts with every change behind it, so one pass from the tail serves all such
        // changes.
        int scannedCount = 0;
        PendingChange lastAcceptedChange = null;
        for (PendingChange change : changes) {
            boolean isOvertaken;
            if (change.getSpec().affectsAllTargets()) {
                List<PendingChange> followers =
                        change.getConflictQueues().get(0).getChangesBehind(change);
                for (; scannedCount < followers.size(); scannedCount++) {
                    PendingChange next = followers.get(followers.size() - 1 - scannedCount);
                    if (!heldChanges.contains(next)
                            && (lastAcceptedChange == null || isAcceptedBefore(lastAcceptedChange, next))) {
                        lastAcceptedChange = next;
                    }
                }
                isOvertaken = lastAcceptedChange != null && isAcceptedBefore(change, lastAcceptedChange);
            } else {
                isOvertaken = change.getConflictQueues().stream()
                        .anyMatch(targetQueue -> isFollowedByLaterChange(change, targetQueue, heldChanges));
            }
            if (isOvertaken) {
                heldChanges.remove(change);
            }
        }
    }

    /** The changes behind {@code change} have been examined, so the nearest one decides. */
    private static boolean isFollowedByLaterChange(
            PendingChange change, TargetQueue targetQueue, Set<PendingChange> heldChanges) {
        List<PendingChange> followers = targetQueue.getChangesBehind(change);
        return !followers.isEmpty()
                && !heldChanges.contains(followers.get(0))
                && isAcceptedBefore(change, followers.get(0));
    }

    private static boolean isAcceptedBefore(PendingChange first, PendingChange second) {
        return PendingChange.ACCEPTANCE_ORDER.compare(first, second) < 0;
    }

    private boolean isBelowUnverifiedChange(PendingChange change) {
        PendingChange ancestor = change;
        while (ancestor != null && ancestor.getHoldReason() == HoldReason.PARENT_HELD) {
            ancestor = findParent(ancestor);
        }
        return ancestor != null && ancestor.getHoldReason() == HoldReason.UNVERIFIED;
    }

    private void releaseUrgentChanges(List<Command> commands) {
        urgentStacks.clear();
        List<ChangeId> releasedIds = new ArrayList<>();
        for (Iterator<ChangeId> ids = urgentIds.iterator(); ids.hasNext(); ) {
            PendingChange change = queue.findUndecidedChange(ids.next());
            if (change == null || !change.isUrgent()) {
                ids.remove();
                continue;
            }
            List<ChangeId> stackIds = new ArrayList<>();
            for (; change != null && urgentStacks.add(change); change = findParent(change)) {
                if (change.getHoldReason() == HoldReason.UNVERIFIED) {
                    stackIds.add(change.getId());
                } else if (change.getHoldReason() != null && change.getHoldReason() != HoldReason.PARENT_HELD) {
                    // Its descendants cannot be released before it.
                    stackIds.clear();
                }
            }
            releasedIds.addAll(stackIds);
        }
        if (!releasedIds.isEmpty()) {
            commands.add(new Command.ReleaseChanges(releasedIds));
        }
    }

    private @Nullable PendingChange findParent(PendingChange change) {
        ChangeId parentId = change.getSpec().parent();
        return parentId == null ? null : queue.findUndecidedChange(parentId);
    }
}
