package io.mergeq.planner.cluster;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Estimates the fraction of the cluster's slots that each queue can expect. While every change can have a slot, the fractions are
 * proportional to the numbers of changes, so that all queues see the same load. Otherwise they are max-min fair by weight, so that only the
 * queues with a backlog see one.
 */
final class FairShares {
    /**
     * The slots per change that other queues keep beside a backlog, while the cluster has a slot for each change. Some of their changes have
     * passed, and their number fluctuates. The value reaches 1 at {@link #SATURATED_LOAD} changes per slot, where no slot is spare.
     */
    private static final double MIN_RETAINED_SLOTS = 0.75;

    private static final double SATURATED_LOAD = 1.25;

    private record Demand(QueueAccount account, double changeCount, int weight) {}

    private FairShares() {}

    static void assignShares(Collection<QueueAccount> accounts, int slotCount) {
        List<Demand> demands = accounts.stream()
                .map(account -> new Demand(account, computeDemand(account), account.getWeight()))
                .sorted(Comparator.comparingDouble(demand -> demand.changeCount / demand.weight))
                .toList();
        double totalCount = Math.max(1, slotCount);
        double fairCount = computeSlotsPerWeight(demands, totalCount, 1);
        double changeCount = demands.stream().mapToDouble(Demand::changeCount).sum();
        double saturation = Math.max(0, Math.min(1, (changeCount / totalCount - 1) / (SATURATED_LOAD - 1)));
        double maxCount =
                computeSlotsPerWeight(demands, totalCount, MIN_RETAINED_SLOTS + saturation * (1 - MIN_RETAINED_SLOTS));
        double assignedCount = Math.min(totalCount, changeCount);
        for (Demand demand : demands) {
            QueueAccount account = demand.account;
            double count = Math.min(demand.changeCount, fairCount * demand.weight);
            account.share = count / assignedCount;
            account.backlogCount = demand.changeCount - count;
            account.maxShare = Math.max(account.share, Math.min(1, maxCount * demand.weight / totalCount));
        }
    }

    /** Returns the slots per unit of weight that remain for each backlog. The last of the ascending {@code demands} counts as one. */
    private static double computeSlotsPerWeight(List<Demand> demands, double slotCount, double slotsPerChange) {
        double remainingCount = slotCount;
        double remainingWeight = demands.stream().mapToDouble(Demand::weight).sum();
        for (Demand demand : demands.subList(0, Math.max(0, demands.size() - 1))) {
            double count = slotsPerChange * demand.changeCount;
            if (count / demand.weight >= remainingCount / remainingWeight) {
                break;
            }
            remainingCount -= count;
            remainingWeight -= demand.weight;
        }
        return remainingCount / remainingWeight;
    }

    private static double computeDemand(QueueAccount account) {
        return Math.max(
                1, Math.min(account.countChanges(), account.queue.getSettings().maxSlots()));
    }
}
