package io.mergeq.planner.adaptive;

import io.mergeq.core.Build;
import io.mergeq.core.Command;
import io.mergeq.core.SlotLedger;
import io.mergeq.planner.K;
import io.mergeq.planner.enumeration.CandidateHeap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Spends the budget on the most valuable candidates of all heads.
 *
 * <p>A candidate must exceed the price of a slot, which has a floor, so that a slot stays idle sooner than run a
 * near-worthless build, and rises as the last slots fill, so that a valuable candidate seldom waits. A running build is
 * preempted when its value has fallen well below that price.
 */
final class ValueAllocator {
    private final CandidateHeap<HeadEntry> candidates = new CandidateHeap<>();

    /** Keyed by negated value, so that the least valuable running build is first. */
    private final CandidateHeap<HeadEntry> runningBuilds = new CandidateHeap<>();

    void updateHead(Head head, CandidateStream stream) {
        candidates.setPriority(head.fundingEntry, Math.log(stream.getBestValue()));
        runningBuilds.setPriority(head.preemptionEntry, -stream.getWorstValue());
    }

    void removeHead(Head head) {
        candidates.removeEntry(head.fundingEntry);
        runningBuilds.removeEntry(head.preemptionEntry);
    }

    /** Returns the commands of one round, and passes each head that they concern to {@code touchedHeads}. */
    List<Command> allocateSlots(SlotLedger ledger, int cancellingCount, Consumer<Head> touchedHeads) {
        List<Command> commands = new ArrayList<>();
        int freeCount = ledger.getFreeSlotCount();
        int capacity = freeCount + ledger.getChargedBuilds().size();
        HeadEntry best = candidates.peekBest();
        for (;
                best != null && freeCount > 0 && best.getPriority() > getLogPrice(freeCount, capacity);
                best = candidates.peekBest()) {
            CandidateStream stream = Objects.requireNonNull(best.head.candidates);
            commands.add(stream.takeBest());
            candidates.setPriority(best, Math.log(stream.getBestValue()));
            runningBuilds.removeEntry(best.head.preemptionEntry);
            touchedHeads.accept(best.head);
            freeCount--;
        }
        // While a lowered budget drains, a preempted build frees no slot.
        double logDemand =
                best == null || capacity > ledger.getBudget() ? Double.NEGATIVE_INFINITY : best.getPriority();
        int soonFreeCount = freeCount + cancellingCount;
        for (HeadEntry worst = runningBuilds.peekBest(); worst != null; worst = runningBuilds.peekBest()) {
            double price = Math.max(
                    K.minPrice,
                    Math.exp(
                            soonFreeCount == 0
                                    ? logDemand
                                    : Math.min(logDemand, getLogPrice(soonFreeCount, capacity))));
            if (-worst.getPriority() * K.hysteresis >= price) {
                break;
            }
            Build build = Objects.requireNonNull(
                    Objects.requireNonNull(worst.head.candidates).getWorstBuild());
            runningBuilds.removeEntry(worst);
            if (!ledger.getDrainedWorkers().contains(build.getSpec().workerName())) {
                commands.add(new Command.PreemptBuild(build.getId()));
                touchedHeads.accept(worst.head);
                soonFreeCount++;
            }
        }
        return commands;
    }

    private static double getLogPrice(int freeCount, int capacity) {
        double scarcity = Math.max(0, 1 - freeCount / (K.reserve * capacity));
        return Math.log(K.minPrice) + scarcity * Math.log(K.maxPrice / K.minPrice);
    }
}
