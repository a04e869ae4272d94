package io.mergeq.planner.adaptive;

import io.mergeq.core.ledger.BuildRecord;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.queue.VerdictRules;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a change that is known to be unsound still needs: one failed build whose assumptions hold for the dependencies
 * that affect the failed target, or for all dependencies if its builds name no target.
 */
final class FailureScope {
    private final @Nullable String target;
    private final Set<Long> decidedPathKeys = new HashSet<>();

    private FailureScope(Head head, Head[] dependencies) {
        String failingTarget = head.belief.findFailingTarget();
        this.target = failingTarget != null && head.change.getSpec().listsTarget(failingTarget) ? failingTarget : null;
        for (TrackedBuild tracked : head.builds) {
            BuildRecord build = tracked.build.getRecord();
            boolean decides = target == null
                    ? build.result() == BuildResult.FAILED
                            && !build.isMergeFailureOfDependency()
                            && !build.isContradicted()
                    : build.failedTargets().contains(target) && !build.isContradictedOn(target);
            if (decides) {
                decidedPathKeys.add(computeKey(
                        tracked.isProbe()
                                ? Arrays.stream(dependencies)
                                        .filter(dependency -> !tracked.build.includesDependency(dependency.change))
                                        .toList()
                                : tracked.getExcluded()));
            }
        }
    }

    /** Returns null unless the evidence against {@code head} suffices both for the planner and for the state machine. */
    static @Nullable FailureScope findScope(Head head, Head[] dependencies) {
        if (!head.rejectable
                || (!VerdictRules.findMatchingFailures(head.change).isEmpty()
                        && VerdictRules.findConfirmedFailure(head.change) == null)) {
            return null;
        }
        return new FailureScope(head, dependencies);
    }

    /** Returns whether a finished build fails the head if the path that omits {@code excluded} holds. */
    boolean isDecided(List<Head> excluded) {
        return !decidedPathKeys.isEmpty() && decidedPathKeys.contains(computeKey(excluded));
    }

    private long computeKey(List<Head> excluded) {
        long key = 0;
        for (Head dependency : excluded) {
            key += target == null || dependency.change.getSpec().affectsTarget(target) ? dependency.pathKey : 0;
        }
        return key;
    }
}
