package io.mergeq.planner.cluster;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.planner.SlotAllowance;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * One round of all queues that have had an event, are due, or can use a free slot.
 *
 * <p>All queues pay one price for a slot, which rises as the cluster's last slots fill, so scarce slots go to the most valuable builds. Two
 * rules make that fair. Under a high load, a queue pays less the fewer slots it uses for its weight. And queues take their turns in ascending
 * order of that usage, so those that can pay any price end up with slots in proportion to their weights.
 *
 * <p>While backlogs wait for slots, a queue that has a slot for each of its changes loses that discount and pays a higher price. It still gets
 * the builds that its changes need first, but leaves the slots of its hedges and unlikely paths to the backlogs. See
 * journal/cluster-allocator.md and journal/overloaded-queues.md.
 */
final class ClusterRound {
    /** Added to a queue's usage in its price, so that its first slots are not free. */
    private static final double BASE_SLOT_COUNT = 2;

    /** With fewer changes per slot, all queues pay the same price. With one more, the price is proportional to a queue's usage. */
    private static final double MIN_SCARCE_LOAD = 0.6;

    /** Beside a backlog, a queue that has none pays up to this factor, which only a build that is likely to be needed is worth. */
    private static final double MAX_BACKLOG_PRICE_FACTOR = 4;

    /** That factor applies in full once the backlogs have this many changes per slot of the cluster. */
    private static final double FULL_PRICE_BACKLOG = 0.25;

    private final Collection<QueueAccount> accounts;
    private final int slotCount;
    private final long nowMs;
    private final List<Command> commands = new ArrayList<>();
    private double maxUsage;
    private double waitingValue;
    private int cancellingCount;
    private int changeCount;

    /** The sum of {@link QueueAccount#backlogCount} over the queues that have a candidate without a slot. */
    private double backlogCount;

    private int reservedSlotCount;

    ClusterRound(Collection<QueueAccount> accounts, int slotCount, long nowMs) {
        this.accounts = accounts;
        this.slotCount = slotCount;
        this.nowMs = nowMs;
        for (QueueAccount account : accounts) {
            maxUsage = Math.max(maxUsage, account.getWeightedUsage(BASE_SLOT_COUNT));
            cancellingCount += account.demand.cancellingCount();
            changeCount += account.countChanges();
            backlogCount += account.demand.value() > 0 ? account.backlogCount : 0;
            if (account.demand.value() > waitingValue
                    && account.queue.getLedger().getFreeSlotCount() > 0) {
                waitingValue = account.demand.value();
            }
        }
    }

    List<Command> planQueues() {
        List<QueueAccount> bidders = listBidders();
        double remainingWeight =
                bidders.stream().mapToDouble(QueueAccount::getWeight).sum();
        for (QueueAccount account : bidders) {
            if (account.isRoundDue(nowMs) || account.canUseFreeSlot(reservedSlotCount)) {
                planQueue(account, account.getWeight() / remainingWeight);
            }
            remainingWeight -= account.getWeight();
        }
        if (commands.isEmpty() && cancellingCount == 0) {
            // No slot is about to be free, so the largest queue may have to yield one.
            accounts.stream()
                    .max(Comparator.comparingDouble(account -> account.getWeightedUsage(-1)))
                    .filter(account ->
                            account.queue.getLedger().countSharedFreeSlots() == 0 && findCompetingValue(account) > 0)
                    .ifPresent(account -> planQueue(account, 0));
        }
        return commands;
    }

    private List<QueueAccount> listBidders() {
        List<QueueAccount> bidders = new ArrayList<>();

        for (QueueAccount account : accounts) {
            if (account.isRoundDue(nowMs) || account.canUseFreeSlot(0)) {
                bidders.add(account);
            }
        }
        bidders.sort(QueueAccount.FUNDING_ORDER);
        return bidders;
    }

    /** Plans one queue, which may take {@code freeSlotShare} of the free slots. Another round offers it what the later queues leave. */
    private void planQueue(QueueAccount account, double freeSlotShare) {
        int freeCount = account.queue.getLedger().countSharedFreeSlots() - reservedSlotCount;
        int maxBuildCount = (int) Math.ceil(freeSlotShare * Math.max(0, freeCount));
        int otherCancellingCount = cancellingCount - account.demand.cancellingCount();
        account.planner.setAllowance(new SlotAllowance(
                account.queue,
                account.share,
                account.maxShare,
                reservedSlotCount,
                maxBuildCount,
                computePriceFactor(account),
                findCompetingValue(account),
                waitingValue,
                otherCancellingCount,
                changeCount - account.countChanges()));
        List<Command> proposals = account.planner.planRound(nowMs);
        int previousCount = commands.size();
        int buildCount = 0;
        for (Command command : proposals) {
            boolean isBuild = command instanceof Command.FundBuild || command instanceof Command.FundGroup;
            if (!isBuild || buildCount < maxBuildCount) {
                commands.add(Command.InQueue.addressCommand(account.queue.getName(), command));
                buildCount += isBuild || isAttributionBuild(command) ? 1 : 0;
            }
        }
        reservedSlotCount += buildCount;
        account.virtualTime += (double) buildCount / account.getWeight();
        account.isRoundRequested = !proposals.isEmpty();
        account.hasIneffectiveRound = commands.size() > previousCount;
        account.nextRoundAtMs = account.planner.getNextRoundAtMs();
        account.demand = account.planner.getDemand();
        cancellingCount = otherCancellingCount + account.demand.cancellingCount();
    }

    private static boolean isAttributionBuild(Command command) {
        return command instanceof AttributionCommand.FundCheck
                || command instanceof AttributionCommand.FundConfirmation;
    }

    private double computePriceFactor(QueueAccount account) {
        double load = (double) changeCount / Math.max(1, slotCount);
        double scarcity = Math.max(0, Math.min(1, load - MIN_SCARCE_LOAD));
        double discount = Math.pow(account.getWeightedUsage(BASE_SLOT_COUNT) / maxUsage, scarcity);
        if (account.backlogCount > 0) {
            return discount;
        }
        double backlogWeight = Math.min(1, backlogCount / Math.max(1, slotCount) / FULL_PRICE_BACKLOG);
        return discount * Math.pow(MAX_BACKLOG_PRICE_FACTOR / discount, backlogWeight);
    }

    /** Counts only the queues that would get the slot of a preempted build of {@code account}, and not have to return it. */
    private double findCompetingValue(QueueAccount account) {
        double usage = account.getWeightedUsage(-1);
        double value = 0;
        for (QueueAccount other : accounts) {
            if (other.demand.mayPreempt()
                    && other.demand.value() > value
                    && other.getWeightedUsage(1) <= usage
                    && other.queue.getLedger().countChargedSlots()
                            < other.queue.getSettings().maxSlots()
                    && other.queue.getLedger().countSharedFreeSlots() < other.demand.minFreeSlotCount()
                    && other.queue.getLedger().canTakeSlotOf(account.queue.getLedger())) {
                value = other.demand.value();
            }
        }
        return value;
    }
}
