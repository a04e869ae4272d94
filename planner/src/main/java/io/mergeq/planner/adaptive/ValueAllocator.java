package io.mergeq.planner.adaptive;

import io.mergeq.core.Build;
import io.mergeq.core.Command;
import io.mergeq.core.SlotLedger;
import io.mergeq.planner.enumeration.CandidateHeap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Spends the budget on the most valuable candidates of all heads.
 *
 * <p>A candidate must exceed the price of a slot. The price has a floor, so that a slot stays idle sooner than run a
 * near-worthless build, and rises as the last slots fill, so that a valuable candidate seldom waits. A running build is
 * preempted when a better candidate waits and its value is well below either the price, or the values of enough waiting
 * candidates to take every slot that will soon be free.
 */
final class ValueAllocator {
    /** The price while slots are plentiful. It sets how many build minutes a lightly loaded queue spends. */
    static final double MIN_PRICE = 0.12;

    private static final double MAX_PRICE = 12;

    /** The price rises from its minimum to its maximum over this last share of the slots. */
    private static final double RESERVE_SHARE = 0.03;

    /** A build is preempted only if its value is below the price by this factor. */
    private static final double PREEMPTION_HYSTERESIS = 2.5;

    private final CandidateHeap<HeadEntry> candidates = new CandidateHeap<>();

    /** Keyed by negated value, so that the least valuable running build is first. */
    private final CandidateHeap<HeadEntry> runningBuilds = new CandidateHeap<>();

    private double meanLogPrice;

    /** Returns the geometric mean of the price over recent rounds. */
    double getMeanPrice() {
        return Math.exp(meanLogPrice);
    }

    void updateHead(Head head, CandidateStream stream) {
        candidates.setPriority(head.fundingEntry, stream.getBestValue());
        runningBuilds.setPriority(head.preemptionEntry, -stream.getWorstValue());
    }

    void removeHead(Head head) {
        candidates.removeEntry(head.fundingEntry);
        runningBuilds.removeEntry(head.preemptionEntry);
    }

    /**
     * Returns the commands of one round.
     *
     * @param evaluator brings an outdated head up to date, through {@link #updateHead}
     * @param fundedHeads receives each head for which a build is proposed, once
     */
    List<Command> allocateSlots(
            SlotLedger ledger, int cancellingCount, Consumer<Head> evaluator, Consumer<Head> fundedHeads) {
        List<Command> commands = new ArrayList<>();
        int freeCount = ledger.getFreeSlotCount();
        int capacity = Math.max(1, freeCount + ledger.getChargedBuilds().size());
        for (; freeCount > 0; freeCount--) {
            Head head = findBestAbove(candidates, getPrice(freeCount, capacity), evaluator);
            if (head == null) {
                break;
            }
            CandidateStream stream = Objects.requireNonNull(head.candidates);
            commands.add(stream.takeBest());
            candidates.setPriority(head.fundingEntry, stream.getBestValue());
            if (head.proposedBuildCount++ == 0) {
                fundedHeads.accept(head);
            }
        }
        meanLogPrice += (Math.log(getPrice(freeCount, capacity)) - meanLogPrice) / (2.0 * capacity + 10);
        addPreemptions(ledger, freeCount + cancellingCount, capacity, evaluator, commands);
        return commands;
    }

    private void addPreemptions(
            SlotLedger ledger, int soonFreeCount, int capacity, Consumer<Head> evaluator, List<Command> commands) {
        // While a lowered budget drains, a preempted build frees no slot.
        Head waiting = capacity > ledger.getBudget() ? null : findBestAbove(candidates, MIN_PRICE, evaluator);
        double demand = waiting == null ? MIN_PRICE : waiting.fundingEntry.getPriority();
        int freeCount = soonFreeCount;
        while (true) {
            double price = freeCount == 0 ? demand : Math.min(demand, getPrice(freeCount, capacity));
            Head head = findBestAbove(runningBuilds, -demand / PREEMPTION_HYSTERESIS, evaluator);
            if (head == null) {
                return;
            }
            // The slots that will soon be free lower the price, unless enough better candidates wait to take them all.
            double requiredValue = -head.preemptionEntry.getPriority() * PREEMPTION_HYSTERESIS;
            if (requiredValue >= price && candidates.countAbove(requiredValue, freeCount + 1) <= freeCount) {
                return;
            }
            runningBuilds.removeEntry(head.preemptionEntry);
            Build build = Objects.requireNonNull(
                    Objects.requireNonNull(head.candidates).getWorstBuild());
            if (!ledger.getDrainedWorkers().contains(build.getSpec().workerName())) {
                commands.add(new Command.PreemptBuild(build.getId()));
                freeCount++;
            }
        }
    }

    /** Returns the first head of {@code heap} if its up-to-date priority exceeds {@code threshold}. */
    private static @Nullable Head findBestAbove(
            CandidateHeap<HeadEntry> heap, double threshold, Consumer<Head> evaluator) {
        for (HeadEntry best = heap.peekBest(); best != null && best.getPriority() > threshold; best = heap.peekBest()) {
            // A new stream would not know of the builds proposed in this round.
            if (!best.head.outdated || best.head.proposedBuildCount > 0) {
                return best.head;
            }
            evaluator.accept(best.head);
        }
        return null;
    }

    private static double getPrice(int freeCount, int capacity) {
        double reserve = RESERVE_SHARE * capacity;
        return freeCount >= reserve ? MIN_PRICE : MIN_PRICE * Math.pow(MAX_PRICE / MIN_PRICE, 1 - freeCount / reserve);
    }
}
