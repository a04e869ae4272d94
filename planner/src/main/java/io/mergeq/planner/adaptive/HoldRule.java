package io.mergeq.planner.adaptive;

import io.mergeq.core.model.BuildResult;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.Containers;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.PlannerParameters;
import java.util.Arrays;

/**
 * Decides when a suspect is held. A hold discards the suspect's builds and its index in the queue, so it waits until the suspect
 * keeps a passed change from landing, and that change is late. An intermittent defect is held sooner, because its
 * verdict takes many builds, and meanwhile it fails those of its dependents.
 */
final class HoldRule {
    /** After this many holds a change keeps its index, so that it reaches a verdict. */
    private static final int MAX_HOLD_COUNT = 3;

    /** Each dependent that fails while the suspect is missing is held too, so a hold ahead of a long queue starts a long chain. */
    private static final int MAX_DEPENDENT_COUNT = 256;

    private HoldRule() {}

    static boolean isHoldDue(Head head, PlanningContext context, long nowMs) {
        return isLateSuspect(head, context, nowMs)
                && hasOwnFailure(head)
                && head.change.getDependents().size() <= MAX_DEPENDENT_COUNT
                && !isInChainOfHolds(head.change)
                && !mayLoseIndexWithoutFault(head.change, context.queue());
    }

    /** The hold of a suspect ends its claim to its index, although a fault may explain its failures, or it may contain a sound change. */
    private static boolean mayLoseIndexWithoutFault(PendingChange change, QueueView queue) {
        return change.getPosition().isDisplaced()
                || queue.getAttribution().hasMainlineFaultOn(change.getSpec().targets())
                || Containers.isAwaitedContainer(queue, change);
    }

    /** Each change that has failed without {@code change}, or is about to, would be held again and return to the end of the queue. */
    private static boolean isInChainOfHolds(PendingChange change) {
        return !change.getHoldHistory().awaitedChanges().isEmpty()
                || change.getDependents().stream().anyMatch(dependent -> dependent.isAwaitingPrerequisite(change));
    }

    private static boolean isLateSuspect(Head head, PlanningContext context, long nowMs) {
        int holdCount = Math.max(head.holdCount, head.change.getHoldHistory().suspectCount());
        if (head.urgent || holdCount >= MAX_HOLD_COUNT || head.dependentCount == 0) {
            return false;
        }
        PlannerParameters parameters = context.parameters();
        long waitStartMs = context.stalls().getWaitStartMs(head, nowMs);
        double scaleMs = context.costs().getTimeScaleMs();
        if (head.belief.getIntermittentProbability() > parameters.intermittentHoldProbability()
                && nowMs - waitStartMs > parameters.intermittentHoldAge() * scaleMs) {
            return true;
        }
        double maxQueuedAtMs = nowMs - parameters.blockingHoldAge() * scaleMs;
        // Each hold discards a failure. Without dependencies, the one that follows a release is half of a verdict.
        return (holdCount == 0 || head.change.hasDependencies())
                && head.belief.getAttributedRisk() > parameters.holdProbability()
                && waitStartMs < maxQueuedAtMs
                && head.nextResultAtMs > nowMs + parameters.holdGracePeriod() * scaleMs
                && Arrays.stream(context.graph().listDependents(head))
                        .anyMatch(dependent -> dependent.queuedAtMs < maxQueuedAtMs && waitsOnlyForSuspects(dependent));
    }

    /**
     * The failures of its dependents do not tell a defect of {@code head} from a conflict with them. A hold would let the later
     * change win that conflict.
     */
    private static boolean hasOwnFailure(Head head) {
        return head.change.getConclusiveBuilds().stream()
                .map(Build::getRecord)
                .anyMatch(build -> build.result() == BuildResult.FAILED
                        && !build.isMergeFailureOfDependency()
                        && ResultObserver.isSelfContained(build));
    }

    /** Returns whether a build of {@code head} has passed that omits all of its unresolved dependencies. */
    private static boolean waitsOnlyForSuspects(Head head) {
        return head.builds.stream()
                .anyMatch(tracked -> tracked.build.getRecord().result() == BuildResult.PASSED
                        && tracked.build.isEligibleForLanding()
                        && tracked.getExcluded().size() == head.dependencyCount);
    }
}
