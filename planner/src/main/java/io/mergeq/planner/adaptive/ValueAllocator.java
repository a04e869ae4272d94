package io.mergeq.planner.adaptive;

import io.mergeq.core.QueueView;
import io.mergeq.core.command.Command;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.SlotLedger;
import io.mergeq.planner.JobAdmission;
import io.mergeq.planner.PlannerParameters;
import io.mergeq.planner.enumeration.CandidateHeap;
import java.util.ArrayList;
import java.util.Collection;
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
 *
 * <p>Each {@code evaluator} brings an outdated head up to date, through {@link #updateHead}.
 */
final class ValueAllocator {
    // Beyond both of these limits, the price's floor grows. See journal/large-budgets.md.
    private static final int FLAT_PRICE_SLOT_COUNT = 800;
    private static final int FLAT_PRICE_BUILDS_PER_CHANGE = 2;

    private final QueueView queue;
    private final PlannerParameters parameters;
    private final CandidateHeap<HeadEntry> candidates = new CandidateHeap<>();

    /** Keyed by negated value, so that the least valuable running build is first. */
    private final CandidateHeap<HeadEntry> runningBuilds = new CandidateHeap<>();

    private JobAdmission admission = new JobAdmission(List.of(), List.of(), List.of(), List.of());
    private double meanLogPrice;

    ValueAllocator(QueueView queue, PlannerParameters parameters) {
        this.queue = queue;
        this.parameters = parameters;
    }

    /** Returns the geometric mean of the price over recent rounds. */
    double getMeanPrice() {
        return Math.exp(meanLogPrice);
    }

    void updateHead(Head head, CandidateStream stream) {
        if (head.change.isFailureDeferred()) {
            removeHead(head);
            return;
        }
        candidates.setPriority(
                head.fundingEntry, admission.admitsChange(head.change, queue) ? stream.getBestValue() : 0);
        runningBuilds.setPriority(head.preemptionEntry, -stream.getWorstValue());
    }

    /** Must precede each round. */
    void updateAdmission(JobAdmission current, Collection<Head> heads) {
        if (!admission.equals(current)) {
            admission = current;
            for (Head head : heads) {
                if (head.candidates != null) {
                    updateHead(head, head.candidates);
                }
            }
        }
    }

    void removeHead(Head head) {
        candidates.removeEntry(head.fundingEntry);
        runningBuilds.removeEntry(head.preemptionEntry);
    }

    /** Returns the builds to fund in one round, and passes each of their heads to {@code fundedHeads}, once. */
    List<Command> fundBuilds(SlotLedger ledger, Consumer<Head> evaluator, Consumer<Head> fundedHeads) {
        List<Command> commands = new ArrayList<>();
        int freeCount = ledger.getFreeSlotCount();
        int capacity = getCapacity(ledger);
        for (; freeCount > 0 && commands.size() < admission.getMaxBuildCount(); freeCount--) {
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
        return commands;
    }

    /** Returns the builds to preempt, given that {@code soonFreeCount} slots are free or about to be. */
    List<Command> preemptBuilds(SlotLedger ledger, int soonFreeCount, Consumer<Head> evaluator) {
        // While a lowered budget drains, a preempted build frees no slot.
        if (ledger.isFundingPaused() || ledger.countChargedSlots() > ledger.getBudget()) {
            return List.of();
        }
        List<Command> commands = new ArrayList<>();
        int capacity = getCapacity(ledger);
        Head waiting = findBestAbove(candidates, parameters.minSlotPrice(), evaluator);
        double demand = waiting == null ? parameters.minSlotPrice() : waiting.fundingEntry.getPriority();
        double hysteresis = 1 + parameters.preemptionMargin();
        while (true) {
            int freeCount = soonFreeCount + commands.size();
            double price = freeCount == 0 ? demand : Math.min(demand, getPrice(freeCount, capacity));
            Head head = findBestAbove(runningBuilds, -demand / hysteresis, evaluator);
            if (head == null) {
                return commands;
            }
            // The slots that will soon be free lower the price, unless enough better candidates wait to take them all.
            double requiredValue = -head.preemptionEntry.getPriority() * hysteresis;
            if (requiredValue >= price && candidates.countAbove(requiredValue, freeCount + 1) <= freeCount) {
                return commands;
            }
            CandidateStream stream = Objects.requireNonNull(head.candidates);
            Build build = stream.takeWorstBuild();
            runningBuilds.setPriority(head.preemptionEntry, -stream.getWorstValue());
            if (!ledger.getDrainedWorkers().contains(build.getSpec().workerName())) {
                commands.add(new Command.PreemptBuild(build.getId()));
            }
        }
    }

    static int getCapacity(SlotLedger ledger) {
        return Math.max(1, ledger.getFreeSlotCount() + ledger.countChargedSlots());
    }

    /** Returns the least price of a slot while {@code chargedCount} are charged. */
    static double getPriceFloor(int chargedCount, QueueView queue, PlannerParameters parameters) {
        int jobCount = Math.max(1, queue.getLedger().getJobs().getRequiredJobs().size());
        double flatPriceCount = Math.max(
                FLAT_PRICE_SLOT_COUNT,
                FLAT_PRICE_BUILDS_PER_CHANGE
                        * jobCount
                        * queue.getPendingChanges().size());
        double ratio = Math.max(1, chargedCount / flatPriceCount);
        // A confirming probe is worth maxSlotPrice, and must exceed the floor.
        return Math.min(Math.nextDown(parameters.maxSlotPrice()), parameters.minSlotPrice() * ratio * ratio * ratio);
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

    private double getPrice(int freeCount, int capacity) {
        double reserve = parameters.reserveShare() * capacity;
        double minPrice = getPriceFloor(capacity - freeCount, queue, parameters);
        if (freeCount >= reserve) {
            return minPrice;
        }
        double logPrice =
                Math.log(minPrice) + (1 - freeCount / reserve) * Math.log(parameters.maxSlotPrice() / minPrice);
        double weight = parameters.priceMemory() / (1 + parameters.priceMemory());
        return Math.max(minPrice, Math.exp(weight * meanLogPrice + (1 - weight) * logPrice));
    }
}
