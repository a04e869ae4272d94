package io.mergeq.planner.priority;

import io.mergeq.core.command.Command;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.Planner;
import io.mergeq.planner.SlotAllowance;
import io.mergeq.planner.SlotDemand;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Adds low priority to a planner. It holds such changes as {@link HoldReason#DEFERRED}, and admits the oldest while the cluster has spare
 * slots and those admitted before have got builds. A minimum number is admitted at any load. See journal/low-priority.md.
 */
public final class DeferringPlanner implements Planner {
    /** The changes that are active at any load, relative to the queue's slots or to its other changes. */
    private static final double GUARANTEED_SHARE = 0.05;

    /** With this share of the slots free, their price is so low that only unlikely builds lack one. */
    private static final double SPARE_SLOT_SHARE = 0.01;

    /** No slot is spare while a build of this value waits. A change's first build is worth far more, and most hedges less. */
    private static final double MAX_WAITING_VALUE = 5;

    /** The active changes on one target, beyond which spare slots admit none. Later changes of normal priority depend on them. */
    private static final int MAX_TARGET_DEPTH = 128;

    /** Bounds the work of a round if most deferred changes cannot be admitted. */
    private static final int MAX_EXAMINED_CHANGES = 1_000;

    private final QueueView queue;
    private final Planner delegate;
    private final LowPriorityChanges changes;
    private final AwaitedChanges awaitedChanges;

    /** The active changes that were admitted because a verdict waits for them. They have a guaranteed share of their own. */
    private final Set<PendingChange> expeditedChanges = new HashSet<>();

    /** The active changes that could be built in the latest round. Only they count toward any limit. */
    private Set<PendingChange> buildableChanges = Set.of();

    private SlotAllowance allowance;
    private boolean wasExclusiveRound;

    public DeferringPlanner(QueueView queue, Planner delegate) {
        this.queue = queue;
        this.delegate = delegate;
        this.changes = new LowPriorityChanges(queue);
        this.awaitedChanges = new AwaitedChanges(queue);
        this.allowance = SlotAllowance.createExclusive(queue);
    }

    @Override
    public void observeTransition(Transition transition) {
        delegate.observeTransition(transition);
        transition.events().forEach(changes::observeEvent);
        transition.events().forEach(awaitedChanges::observeEvent);
    }

    @Override
    public boolean prepareRound(long nowMs) {
        return delegate.prepareRound(nowMs);
    }

    @Override
    public void setAllowance(SlotAllowance allowance) {
        this.allowance = allowance;
        delegate.setAllowance(allowance);
    }

    /** Holds and releases go in a round of their own, because they change which builds are possible. A stream of them gets only every other round. */
    @Override
    public List<Command> planRound(long nowMs) {
        if (changes.countChanges() == 0) {
            return delegate.planRound(nowMs);
        }
        List<PendingChange> released = new ArrayList<>();
        for (PendingChange change : selectChanges()) {
            if (change.getHoldReason() == HoldReason.DEFERRED) {
                released.add(change);
            } else {
                changes.admitChange(change);
            }
        }
        List<PendingChange> held = changes.arrived.stream()
                .filter(change -> !changes.promoted.contains(change))
                .toList();
        List<Command> commands = new ArrayList<>();
        if (!held.isEmpty()) {
            commands.add(new Command.HoldChanges(listIds(held), HoldReason.DEFERRED));
        }
        if (!released.isEmpty()) {
            commands.add(new Command.ReleaseChanges(listIds(released)));
        }
        wasExclusiveRound = !commands.isEmpty() && !wasExclusiveRound;
        if (!wasExclusiveRound) {
            commands.addAll(delegate.planRound(nowMs));
        }
        return commands;
    }

    @Override
    public SlotDemand getDemand() {
        SlotDemand demand = delegate.getDemand();
        return changes.deferred.isEmpty() || buildableChanges.size() >= allowance.getPoolSize()
                ? demand
                : demand.withRoundAt(getMinFreeSlotCount());
    }

    @Override
    public long getNextRoundAtMs() {
        return delegate.getNextRoundAtMs();
    }

    @Override
    public double getLandProbability(PendingChange change) {
        return delegate.getLandProbability(change);
    }

    /** Returns the deferred and the arrived changes to admit now. */
    private Set<PendingChange> selectChanges() {
        Set<PendingChange> selected = new LinkedHashSet<>();
        changes.promoted.stream()
                .filter(change -> canEnterGraph(change, selected))
                .forEachOrdered(selected::add);
        buildableChanges = changes.listBuildableChanges();
        expeditedChanges.retainAll(buildableChanges);
        int guaranteedCount = countGuaranteedChanges() - (buildableChanges.size() - expeditedChanges.size());
        // One change is enough to make the queue ask for the workers that it lacks.
        boolean awaitsWorker = changes.active.stream()
                .anyMatch(change -> !buildableChanges.contains(change) && changes.lacksWorker(change));
        Predicate<PendingChange> hasWorkers = change -> !awaitsWorker || !changes.lacksWorker(change);
        addChanges(guaranteedCount, hasWorkers, selected);
        // Later changes that were promoted must not use up the guarantee.
        addChanges(1, hasWorkers.and(this::precedesBuildableChanges), selected);
        addAwaitedChanges(selected);
        if (countSpareSlots() > selected.size()) {
            TargetDepths depths =
                    new TargetDepths(MAX_TARGET_DEPTH, Stream.concat(changes.active.stream(), selected.stream()));
            addChanges(countSpareSlots(), hasWorkers.and(depths::tryAddChange), selected);
        }
        return selected;
    }

    private boolean precedesBuildableChanges(PendingChange change) {
        return buildableChanges.stream().allMatch(other -> PendingChange.ACCEPTANCE_ORDER.compare(change, other) < 0);
    }

    private void addAwaitedChanges(Set<PendingChange> selected) {
        Iterator<PendingChange> candidates =
                awaitedChanges.streamChanges(changes.deferred).iterator();
        int guaranteedCount = countGuaranteedChanges();
        while (expeditedChanges.size() < guaranteedCount && candidates.hasNext()) {
            PendingChange change = candidates.next();
            if (canEnterGraph(change, selected) && selected.add(change)) {
                expeditedChanges.add(change);
            }
        }
    }

    private void addChanges(int maxCount, Predicate<PendingChange> filter, Set<PendingChange> selected) {
        Stream.concat(changes.deferred.stream(), changes.arrived.stream())
                .limit(MAX_EXAMINED_CHANGES)
                .takeWhile(change -> selected.size() < maxCount)
                .filter(change -> !selected.contains(change) && canEnterGraph(change, selected) && filter.test(change))
                .forEachOrdered(selected::add);
    }

    private boolean canEnterGraph(PendingChange change, Set<PendingChange> selected) {
        if (change.getHoldReason() != HoldReason.DEFERRED) {
            return change.getHoldReason() == null;
        }
        ChangeId parentId = change.getSpec().parent();
        PendingChange parent = parentId == null ? null : queue.findUndecidedChange(parentId);
        return parent == null || parent.getHoldReason() == null || selected.contains(parent);
    }

    /** Returns the number of changes that are active at any load. A backlog is served in order, so the number grows with it. */
    private int countGuaranteedChanges() {
        int normalCount = queue.countPendingAndHeldChanges() - changes.countChanges();
        return (int) Math.max(1, GUARANTEED_SHARE * Math.max(allowance.getCapacity(), normalCount));
    }

    private int countSpareSlots() {
        return allowance.waitingValue() > MAX_WAITING_VALUE
                ? 0
                : Math.min(
                        allowance.getFreeSlotCount() - getMinFreeSlotCount() + 1,
                        allowance.getPoolSize() - buildableChanges.size());
    }

    /** Returns the number of free slots from which one is spare, after those for the changes that were admitted before. */
    private int getMinFreeSlotCount() {
        return (int) Math.ceil(SPARE_SLOT_SHARE * allowance.getPoolSize())
                + (int) changes.unfunded.stream()
                        .filter(buildableChanges::contains)
                        .count();
    }

    private static List<ChangeId> listIds(List<PendingChange> changes) {
        return changes.stream().map(PendingChange::getId).toList();
    }
}
