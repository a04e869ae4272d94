package io.mergeq.planner;

import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.SlotLedger;

/**
 * The terms on which one queue may use the cluster's slots in a round. Its counts follow the ledger.
 *
 * @param share the fraction of the cluster's slots that the queue can expect. It scales the policy's heuristics, and is no limit
 * @param maxShare the fraction that it would get with a backlog: its part, by weight, of what the queues without one leave
 * @param reservedSlotCount the free slots that earlier queues have taken in this round
 * @param maxBuildCount the most builds that the queue may fund in this round
 * @param priceFactor the factor on the price of a slot. It is below 1 for a queue that uses few slots for its weight, and above 1
 *     for one that has a slot for each change while backlogs wait
 * @param competingValue the value of the best candidate of another queue to which this queue's running builds must yield
 * @param waitingValue the value of the best candidate of any queue that could take a free slot
 * @param otherCancellingCount the slots that the cancelling builds of other queues will soon free
 * @param otherChangeCount the changes of other queues that compete for slots
 */
public record SlotAllowance(
        QueueView queue,
        double share,
        double maxShare,
        int reservedSlotCount,
        int maxBuildCount,
        double priceFactor,
        double competingValue,
        double waitingValue,
        int otherCancellingCount,
        int otherChangeCount) {

    /** Returns the allowance of a queue that has the cluster to itself. */
    public static SlotAllowance createExclusive(QueueView queue) {
        return new SlotAllowance(queue, 1, 1, 0, Integer.MAX_VALUE, 1, 0, 0, 0, 0);
    }

    /** Returns the queue's part of {@link SlotLedger#getBudget}. */
    public int getBudget() {
        SlotLedger ledger = queue.getLedger();
        return Math.min(
                ledger.getBudget(), (int) Math.ceil(share * ledger.getCluster().getBudget()));
    }

    /** Returns the queue's part of the slots that the budget allows and the workers have. It is at least 1. */
    public int getCapacity() {
        return Math.min(getPoolSize(), (int) Math.ceil(share * countClusterSlots()));
    }

    /** Returns the {@link #getCapacity} that the queue would have with a backlog. */
    public int getMaxCapacity() {
        return Math.min(getPoolSize(), (int) Math.ceil(maxShare * countClusterSlots()));
    }

    /** Returns the number of slots, free or charged to any queue, for which this queue competes. It is at least 1. */
    public int getPoolSize() {
        SlotLedger ledger = queue.getLedger();
        return Math.max(
                1, Math.min(countClusterSlots(), Math.max(queue.getSettings().maxSlots(), ledger.countChargedSlots())));
    }

    /** Returns the number of free slots of the pool, of which the queue may take {@link #maxBuildCount}. */
    public int getFreeSlotCount() {
        return queue.getLedger().getFreeSlotCount(reservedSlotCount);
    }

    /** Returns the number of changes that compete for {@link #getPoolSize} slots. */
    public double countCompetingChanges() {
        return queue.getPendingChanges().size() + (double) otherChangeCount * getPoolSize() / countClusterSlots();
    }

    private int countClusterSlots() {
        SlotLedger ledger = queue.getLedger();
        return Math.max(1, ledger.countSharedFreeSlots() + ledger.getCluster().countChargedSlots());
    }
}
