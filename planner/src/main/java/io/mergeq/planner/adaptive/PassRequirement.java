package io.mergeq.planner.adaptive;

import io.mergeq.core.model.BuildResult;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.VerdictRules;
import io.mergeq.planner.SlotAllowance;

/**
 * Decides how many matching passes a change needs, against a defect that shows in only some builds.
 *
 * <p>On a busy queue, the builds of its dependents test a change many times, and only their failures raise the number. An idle
 * queue has no such builds, but free slots, so there every change needs several passes, whose builds run concurrently.
 */
final class PassRequirement {
    /** A change that is less likely to have an intermittent defect needs one pass. */
    static final double MIN_INTERMITTENT_PROBABILITY = 0.01;

    /** With this many passes required, one more build runs beside them, so that a flake costs no time. */
    static final int IDLE_PASS_COUNT = 3;

    /** An idle queue detects too few intermittent defects to learn their rate, so it assumes at least this one. */
    static final double MIN_IDLE_INTERMITTENT_PRIOR = 0.005;

    private static final int MAX_CONFIRMING_PASSES = 3;

    /** A queue is idle while it has this many slots for each pending change, or only one change. */
    private static final int IDLE_SLOTS_PER_CHANGE = 16;

    /** On an idle queue, the passes that outweigh one failure. */
    private static final int PASSES_PER_FAILURE = 4;

    private PassRequirement() {}

    /** Returns whether the load of the queue is known. Without any slot, every queue looks busy. */
    static boolean hasCapacity(QueueView queue) {
        return queue.getLedger().getFreeSlotCount()
                                + queue.getLedger().getCluster().countChargedSlots()
                        > 0
                && !queue.getLedger().isFundingPaused();
    }

    /** Sets the passes that {@code head} needs if none of its builds fails. */
    static void initializePassCount(Head head, SlotAllowance allowance) {
        PendingChange change = head.change;
        head.initialPassCount = change.getConclusiveBuilds().isEmpty()
                        && change.getRunningBuilds().isEmpty()
                ? computeInitialPassCount(allowance)
                : Math.min(change.getRequiredPassCount(), IDLE_PASS_COUNT);
        if (head.initialPassCount > 1) {
            head.belief.raiseIntermittentPrior(MIN_IDLE_INTERMITTENT_PRIOR);
        }
    }

    /** Returns the passes that a change needs if it enters the queue now and none of its builds fails. */
    private static int computeInitialPassCount(SlotAllowance allowance) {
        int capacity = allowance.getPoolSize();
        if (computeLoad(allowance) > 1) {
            return 1;
        }
        return capacity >= IDLE_SLOTS_PER_CHANGE ? IDLE_PASS_COUNT : Math.min(2, capacity);
    }

    /** Returns the passes that {@code head} needs now. It stops treating the head as idle once that is urgent or the queue is busy. */
    static int computePassCount(Head head, PlanningContext context) {

        if (head.urgent || (hasCapacity(context.queue()) && computeLoad(context.getAllowance()) > 2)) {
            head.initialPassCount = 1;
        }
        int failureCount = countResults(head, BuildResult.FAILED);
        int idlePassCount = head.initialPassCount == 1 || failureCount <= head.initialPassCount - 2
                ? head.initialPassCount
                : Math.min(VerdictRules.MAX_REQUIRED_PASSES, PASSES_PER_FAILURE * failureCount);
        return Math.max(
                idlePassCount,
                computeConfirmingPassCount(head, context.parameters().maxIntermittentOdds()));
    }

    /** Returns the number of changes that compete for the queue's slots, relative to the most that an idle queue has. */
    private static double computeLoad(SlotAllowance allowance) {
        return allowance.countCompetingChanges()
                / Math.max(1.0, (double) allowance.getPoolSize() / IDLE_SLOTS_PER_CHANGE);
    }

    /** Returns the number of passes after which the odds of an intermittent defect would be at most {@code maxOdds}. */
    private static int computeConfirmingPassCount(Head head, double maxOdds) {
        double probability = head.belief.getIntermittentProbability();
        if (probability < MIN_INTERMITTENT_PROBABILITY) {
            return 1;
        }
        if (head.rejectable) {
            // The state machine fails a change only while it lacks a required pass.
            int passCount = countResults(head, BuildResult.FAILED) > 0
                    ? VerdictRules.MAX_REQUIRED_PASSES
                    : MAX_CONFIRMING_PASSES;
            return probability > 0.5 ? passCount : head.change.getRequiredPassCount();
        }
        double odds = probability / (1 - head.belief.getVerdictRisk());
        if (odds <= maxOdds) {
            return 1;
        }
        int passCount = countResults(head, BuildResult.PASSED);
        for (; odds > maxOdds && passCount < MAX_CONFIRMING_PASSES; passCount++) {
            odds /= 2;
        }
        return Math.min(MAX_CONFIRMING_PASSES, passCount);
    }

    private static int countResults(Head head, BuildResult result) {
        return (int) head.change.getConclusiveBuilds().stream()
                .filter(build -> build.getRecord().result() == result
                        && !build.getRecord().isMergeFailure()
                        && build.isEligibleForLanding())
                .count();
    }
}
