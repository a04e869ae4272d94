package io.mergeq.planner.adaptive;

import io.mergeq.core.command.Command;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.SlotLedger;
import io.mergeq.planner.JobAdmission;
import io.mergeq.planner.PlannerParameters;
import io.mergeq.planner.SlotAllowance;
import io.mergeq.planner.SlotDemand;
import io.mergeq.planner.enumeration.CandidateHeap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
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

    private static final int MIN_BUILDS_TO_AWAIT_SLOT = 16;

    private final PlanningContext context;
    private final QueueView queue;
    private final PlannerParameters parameters;
    private final CandidateHeap<HeadEntry> candidates = new CandidateHeap<>();

    /** Keyed by negated value, so that the least valuable running build is first. */
    private final CandidateHeap<HeadEntry> runningBuilds = new CandidateHeap<>();

    private JobAdmission admission = new JobAdmission(List.of(), List.of(), List.of(), List.of());
    private double meanLogPrice;

    ValueAllocator(PlanningContext context) {
        this.context = context;
        this.queue = context.queue();
        this.parameters = context.parameters();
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
    List<Command> fundBuilds(Consumer<Head> evaluator, Consumer<Head> fundedHeads) {
        List<Command> commands = new ArrayList<>();
        SlotAllowance allowance = context.getAllowance();
        int freeCount = allowance.getFreeSlotCount();
        int maxCount = Math.min(allowance.maxBuildCount(), admission.getMaxBuildCount());
        List<Head> postponedHeads = new ArrayList<>();
        while (freeCount > 0 && commands.size() < maxCount) {
            Head head = findBestAbove(candidates, getPrice(freeCount), evaluator);
            if (head == null) {
                break;
            }
            if (mayRepeatWorker(head, commands.size())) {
                postponedHeads.add(head);
                candidates.removeEntry(head.fundingEntry);
                continue;
            }
            CandidateStream stream = Objects.requireNonNull(head.candidates);
            commands.add(stream.takeBest());
            freeCount--;
            candidates.setPriority(head.fundingEntry, stream.getBestValue());
            if (head.proposedBuildCount++ == 0) {
                fundedHeads.accept(head);
            }
        }
        postponedHeads.forEach(head -> candidates.setPriority(
                head.fundingEntry, Objects.requireNonNull(head.candidates).getBestValue()));
        meanLogPrice += (Math.log(getPrice(freeCount)) - meanLogPrice) / (2.0 * allowance.getCapacity() + 10);
        return commands;
    }

    /**
     * Returns whether a build of {@code head} that follows {@code fundedCount} others may run on a worker that has failed it. A further
     * failure there is no evidence. That worker's slot is often the only free one, but in a large farm another follows soon.
     */
    private boolean mayRepeatWorker(Head head, int fundedCount) {
        SlotLedger ledger = queue.getLedger();
        if (!queue.getRules().buildRules().spreadsBuilds(ledger)
                || !admission.jobs().isEmpty()) {
            return false;
        }
        int failedSlotCount = head.change.getConclusiveBuilds().stream()
                .filter(BuildFailure::hasFailedCommand)
                .map(build -> build.getSpec().session())
                .distinct()
                .flatMap(id -> Stream.ofNullable(ledger.findSession(id)))
                .filter(session -> ledger.acceptsJob(session, null))
                .mapToInt(ledger.getCluster()::countFreeSlots)
                .sum();
        // The slots of other queues may stay busy, so only this queue's running builds promise another slot.
        return failedSlotCount > 0
                && ledger.countChargedSlots() >= MIN_BUILDS_TO_AWAIT_SLOT
                && ledger.countWorkerSlots() - fundedCount <= failedSlotCount;
    }

    /** Returns the builds to preempt in a round that funds {@code fundedCount}, while {@code cancellingCount} of the queue's builds stop. */
    List<Command> preemptBuilds(int fundedCount, int cancellingCount, Consumer<Head> evaluator) {
        SlotLedger ledger = queue.getLedger();
        // While a lowered budget drains, a preempted build frees no slot.
        if (ledger.isFundingPaused()
                || ledger.countChargedSlots() > ledger.getBudget()
                || ledger.getCluster().countChargedSlots() > ledger.getCluster().getBudget()) {
            return List.of();
        }
        List<Command> commands = new ArrayList<>();
        SlotAllowance allowance = context.getAllowance();
        int soonFreeCount = cancellingCount
                + Math.min(
                        allowance.getFreeSlotCount() + allowance.otherCancellingCount(),
                        queue.getSettings().maxSlots() - ledger.countChargedSlots())
                - fundedCount;
        Head waiting = findBestAbove(candidates, parameters.minSlotPrice(), evaluator);
        double demand = Math.max(
                allowance.competingValue(),
                waiting == null ? parameters.minSlotPrice() : waiting.fundingEntry.getPriority());
        // A build that is slow to stop loses its whole value for a part of its slot time.
        double hysteresis =
                (1 + parameters.preemptionMargin()) / context.cancellations().getFreedShare();
        while (true) {
            int freeCount = soonFreeCount + commands.size();
            double price = freeCount == 0 ? demand : Math.min(demand, getPrice(freeCount));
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
            if (!ledger.getCluster()
                    .getDrainedWorkers()
                    .contains(build.getSpec().workerName())) {
                commands.add(new Command.PreemptBuild(build.getId()));
            }
        }
    }

    /** Returns the demand of the best candidate that has no slot. */
    SlotDemand computeDemand(int cancellingCount) {

        HeadEntry best = candidates.peekBest();
        double value = best == null || queue.getLedger().isFundingPaused() ? 0 : best.getPriority();
        if (!admission.jobs().isEmpty()) {
            // Any released slot may be on a platform for which a change waits, and a preempted one on another.
            return new SlotDemand(1, value, /* mayPreempt= */ false, cancellingCount);
        }
        int freeCount = 1;
        int reserveCount = (int)
                Math.ceil(parameters.reserveShare() * context.getAllowance().getPoolSize());
        if (value <= getPrice(reserveCount)) {
            return new SlotDemand(Integer.MAX_VALUE, 0, /* mayPreempt= */ false, cancellingCount);
        }
        while (value <= getPrice(freeCount)) {
            freeCount++;
        }
        return new SlotDemand(freeCount, value, /* mayPreempt= */ true, cancellingCount);
    }

    /** Returns the least price of a slot while {@code chargedCount} are charged. */
    static double getPriceFloor(int chargedCount, SlotAllowance allowance, PlannerParameters parameters) {
        int jobCount = Math.max(
                1, allowance.queue().getLedger().getJobs().getRequiredJobs().size());
        double flatPriceCount = Math.max(
                FLAT_PRICE_SLOT_COUNT, FLAT_PRICE_BUILDS_PER_CHANGE * jobCount * allowance.countCompetingChanges());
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

    private double getPrice(int freeCount) {
        SlotAllowance allowance = context.getAllowance();
        int capacity = allowance.getPoolSize();
        double reserve = parameters.reserveShare() * capacity;
        double minPrice = getPriceFloor(capacity - freeCount, allowance, parameters);
        if (freeCount >= reserve) {
            return minPrice;
        }
        double logPrice = Math.log(minPrice)
                + (1 - freeCount / reserve) * Math.log(parameters.maxSlotPrice() / minPrice)
                + Math.log(allowance.priceFactor());
        double weight = parameters.priceMemory() / (1 + parameters.priceMemory());
        return Math.max(minPrice, Math.exp(weight * meanLogPrice + (1 - weight) * logPrice));
    }
}
