package io.mergeq.planner.adaptive;

import io.mergeq.core.QueueView;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.mainline.HoldReason;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.planner.PlannerParameters;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Decides when a suspect is held. A hold discards the suspect's builds and its index in the queue, so it waits until the suspect
 * keeps a passed change from landing, and that change is late. An intermittent defect is held sooner, because its
 * verdict takes many builds, and meanwhile it fails those of its dependents.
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
        if (head.belief.getIntermittentProbability() > parameters.intermittentHoldProbability()
                && nowMs - head.queuedAtMs > parameters.intermittentHoldAge() * scaleMs) {
            return true;
        }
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
        QueueView queue = context.queue();
        if (head.urgent || head.holdCount >= 2 * MAX_HOLD_COUNT || queue.getRulesVersion() < RulesVersion.V3) {
            return false;
        }
        ChangeSpec spec = head.change.getSpec();
        String target = head.belief.findSuspectedTarget();
        Stream<PendingChange> heldChanges = queue.getMainline().getHeldChanges().stream()
                .filter(held ->
                        (held.getHoldReason() == HoldReason.SUSPECTED || held.getHoldReason() == HoldReason.PARENT_HELD)
                                && held.getAcceptedAtMs() <= head.acceptedAtMs);
        Stream<PendingChange> releasedChanges = head.change.getDependents().stream()
                .filter(dependent -> dependent.getAcceptedAtMs() < head.acceptedAtMs);
        // A rebuilt planner has no belief about a change outside the head's dependencies, so it holds the head.
        return Stream.concat(heldChanges, releasedChanges)
                .filter(other -> target == null
                        ? !other.getSpec().getSharedTargets(spec).isEmpty()
                        : other.getSpec().affectsTarget(target))
                .anyMatch(other -> head.predatesPlanner
                        || head.belief.getPrerequisiteProbability() >= MIN_PREREQUISITE_PROBABILITY
                        || hasPassedWith(head, other, queue));
    }

    private static boolean hasPassedWith(Head head, PendingChange other, QueueView queue) {
        return head.change.getConclusiveBuilds().stream()
                .anyMatch(build -> build.getRecord().result() == BuildResult.PASSED
                        && build.getSpec().assumesLanded().listIds(queue).contains(other.getId()));
    }

    /** Returns whether a build of {@code head} has passed that omits all of its unresolved dependencies. */
    private static boolean waitsOnlyForSuspects(Head head) {
        return head.builds.stream()
                .anyMatch(tracked -> tracked.build.getRecord().result() == BuildResult.PASSED
                        && tracked.build.isEligibleForLanding()
                        && tracked.getExcluded().size() == head.dependencyCount);
    }
}
