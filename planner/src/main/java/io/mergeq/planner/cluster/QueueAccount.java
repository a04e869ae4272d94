package io.mergeq.planner.cluster;

import io.mergeq.core.model.HoldReason;
import io.mergeq.core.state.AttributionView;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.Planner;
import io.mergeq.planner.SlotDemand;
import java.util.Comparator;

/** One queue's planner, and what the cluster's allocation knows of that queue. */
final class QueueAccount {
    /** The order in which queues get free slots. A queue whose commands are rejected must not keep a slot from the others. */
    static final Comparator<QueueAccount> FUNDING_ORDER = Comparator.<QueueAccount, Boolean>comparing(
                    account -> account.hasIneffectiveRound)
            .thenComparingDouble(account -> account.getWeightedUsage(0))
            .thenComparingDouble(account -> account.virtualTime)
            .thenComparing(account -> account.queue.getName());

    final QueueView queue;
    final Planner planner;

    SlotDemand demand = SlotDemand.NONE;
    double share = 1;
    double maxShare = 1;

    /** The number of changes beyond the queue's share of the slots. */
    double backlogCount;

    /** Whether the queue has had an event since its latest round, or that round had commands. */
    boolean isRoundRequested = true;

    /** Whether the queue's latest round had commands, and no event has followed. */
    boolean hasIneffectiveRound;

    long nextRoundAtMs = Long.MAX_VALUE;

    /** Grows by the inverse of the weight with each build, so that queues with equal usage take turns by weight. */
    double virtualTime;

    QueueAccount(QueueView queue, Planner planner) {
        this.queue = queue;
        this.planner = planner;
    }

    /** Returns whether {@code queue} has a change, a build or a fault, without which no planner proposes anything. */
    static boolean hasWork(QueueView queue) {
        AttributionView attribution = queue.getAttribution();
        return queue.countPendingAndHeldChanges() > 0
                || !queue.getLedger().getChargedBuilds().isEmpty()
                || attribution.getOutage() != null
                || attribution.getMainlineFault() != null
                || !attribution.getQuarantines().isEmpty()
                || !attribution.getDirectPushes().isEmpty()
                || !queue.getMainline().isVerified();
    }

    int getWeight() {
        return queue.getSettings().weight();
    }

    /** Returns the slots per unit of weight that the queue would use with {@code addedSlotCount} more. */
    double getWeightedUsage(double addedSlotCount) {
        return (queue.getLedger().countChargedSlots() + addedSlotCount) / getWeight();
    }

    /** Returns the number of changes that compete for slots. */
    int countChanges() {
        return queue.getPendingChanges().size() + queue.getMainline().countHeldChanges(HoldReason.UNVERIFIED);
    }

    boolean isRoundDue(long nowMs) {
        return isRoundRequested || nextRoundAtMs <= nowMs;
    }

    /** Returns whether the queue would fund a build while earlier queues have taken {@code reservedSlotCount} free slots. */
    boolean canUseFreeSlot(int reservedSlotCount) {
        return queue.getLedger().getFreeSlotCount(reservedSlotCount) >= demand.minFreeSlotCount();
    }
}
