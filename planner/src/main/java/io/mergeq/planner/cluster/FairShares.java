package io.mergeq.planner.cluster;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Estimates the fraction of the cluster's slots that each queue can expect. While every change can have a slot, the fractions are
 * proportional to the numbers of changes, so that all queues see the same load. Otherwise they are max-min fair by weight, so that only the
 * queues with a backlog see one.
 */
final class FairShares {
    /** The part of their shares that other queues keep beside a backlog. Some of their changes have passed, and need no slot. */
    private static final double RETAINED_SHARE = 0.75;

    private FairShares() {}

    static void assignShares(Collection<QueueAccount> accounts, int slotCount) {
        List<QueueAccount> ascending = new ArrayList<>(accounts);
        ascending.sort(Comparator.comparingDouble(account -> computeDemand(account) / account.getWeight()));
        double remainingWeight =
                ascending.stream().mapToDouble(QueueAccount::getWeight).sum();
        double totalCount = Math.max(1, slotCount);
        double assignedCount = 0;
        double maxCountPerWeight = 0;
        double[] counts = new double[ascending.size()];
        for (int index = 0; index < counts.length; index++) {
            int weight = ascending.get(index).getWeight();
            counts[index] = Math.min(
                    computeDemand(ascending.get(index)), (totalCount - assignedCount) * weight / remainingWeight);
            maxCountPerWeight = counts[index] / weight;
            assignedCount += counts[index];
            remainingWeight -= weight;
        }
        for (int index = 0; index < counts.length; index++) {
            QueueAccount account = ascending.get(index);
            double otherCount = Math.max(0, assignedCount - maxCountPerWeight * account.getWeight());
            account.share = counts[index] / assignedCount;
            account.maxShare = Math.max(account.share, 1 - RETAINED_SHARE * otherCount / totalCount);
        }
    }

    private static double computeDemand(QueueAccount account) {
        return Math.max(
                1, Math.min(account.countChanges(), account.queue.getSettings().maxSlots()));
    }
}
