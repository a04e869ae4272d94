package io.mergeq.planner.adaptive;

import io.mergeq.core.VerdictRules;
import io.mergeq.core.ledger.BuildRecord;
import io.mergeq.core.ledger.BuildResult;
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
    private final Set<Head> dependencies;

    private final Set<Long> decidedPathKeys = new HashSet<>();

    private FailureScope(Head head, @Nullable String target) {
        List<Head> scoped = Arrays.stream(head.getDependencies())
                .filter(dependency ->
                        target == null || dependency.change.getSpec().affectsTarget(target))
                .toList();
        this.dependencies = new HashSet<>(scoped);

        for (TrackedBuild tracked : head.builds) {
            BuildRecord build = tracked.getBuild().getRecord();
            boolean decides = target == null
                    ? build.result() == BuildResult.FAILED && !build.isContradicted()
                    : build.failedTargets().contains(target) && !build.isContradictedOn(target);
            if (decides) {
                decidedPathKeys.add(Head.computePathKey(restrictPath(tracked.getExcluded())));
            }
        }
    }

    /** Returns null unless the evidence against {@code head} suffices both for the planner and for the state machine. */
    static @Nullable FailureScope findScope(Head head) {
        if (!head.isRejectable()
                || (VerdictRules.findConfirmedFailure(head.change) == null
                        && !VerdictRules.findMatchingFailures(head.change).isEmpty())) {
            return null;
        }
        return new FailureScope(head, head.belief.findBlamedTarget());
    }

    /** Returns whether a finished build fails the head if the path that omits {@code excluded} holds. */
    boolean isDecided(List<Head> excluded) {
        return !decidedPathKeys.isEmpty() && decidedPathKeys.contains(Head.computePathKey(restrictPath(excluded)));
    }

    private List<Head> restrictPath(List<Head> excluded) {
        return excluded.stream().filter(dependencies::contains).toList();
    }
}
