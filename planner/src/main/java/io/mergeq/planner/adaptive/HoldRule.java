package io.mergeq.planner.adaptive;

import io.mergeq.core.QueueView;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.planner.PlannerParameters;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Decides when a suspect is held. A hold discards the suspect's builds and its index in the queue, so it waits until the suspect
 * keeps a passed change from landing, and that change is late.
 */
final class HoldRule {
    /** After this many holds a change keeps its index, so that it reaches a verdict. */
    private static final int MAX_HOLD_COUNT = 3;

    private static final double MIN_PREREQUISITE_PROBABILITY = 0.01;

    private HoldRule() {}

    static boolean isHoldDue(Head head, PlanningContext context, long nowMs) {
        if (head.urgent
                || head.holdCount >= MAX_HOLD_COUNT
                || head.dependentCount == 0
                || context.queue().getRulesVersion() < RulesVersion.V3) {
            return false;
        }
        PlannerParameters parameters = context.parameters();
        double scaleMs = context.costs().getTimeScaleMs();
        double maxQueuedAtMs = nowMs - parameters.blockingHoldAge() * scaleMs;
        return head.belief.getAttributedRisk() > parameters.holdProbability()
                && head.queuedAtMs < maxQueuedAtMs
                && head.nextResultAtMs > nowMs + parameters.holdGracePeriod() * scaleMs
                && Arrays.stream(context.graph().listDependents(head))
                        .anyMatch(dependent -> dependent.queuedAtMs < maxQueuedAtMs && waitsOnlyForSuspects(dependent));
    }

    /**
     * Returns whether {@code head} may fail only because it needs an earlier change that a hold has taken out of its builds. It is
     * then held too instead of failed, and returns behind that change.
     */
    static boolean mayLackHeldPrerequisite(Head head, PlanningContext context) {
        if (head.urgent
                || head.holdCount >= 2 * MAX_HOLD_COUNT
                || head.belief.getPrerequisiteProbability() < MIN_PREREQUISITE_PROBABILITY) {
            return false;
        }
        QueueView queue = context.queue();
        String target = head.belief.findSuspectedTarget();
        Stream<PendingChange> suspects =
                context.heldSuspects().streamChanges().flatMap(id -> Stream.ofNullable(queue.findUndecidedChange(id)));
        return suspects.anyMatch(suspect -> suspect != head.change
                && suspect.getAcceptedAtMs() <= head.acceptedAtMs
                && !head.change.dependsOn(suspect)
                && (target == null
                        ? !suspect.getSpec()
                                .getSharedTargets(head.change.getSpec())
                                .isEmpty()
                        : suspect.getSpec().affectsTarget(target)));
    }

    /** Returns whether a build of {@code head} has passed that omits all of its unresolved dependencies. */
    private static boolean waitsOnlyForSuspects(Head head) {
        return head.builds.stream()
                .anyMatch(tracked -> tracked.build.getRecord().result() == BuildResult.PASSED
                        && tracked.build.isEligibleForLanding()
                        && tracked.getExcluded().size() == head.dependencyCount);
    }
}
