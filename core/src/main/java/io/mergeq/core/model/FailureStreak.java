package io.mergeq.core.model;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The evidence of failures with no pass in between.
 *
 * @param score a failure scores only if it has no target in common with the earlier ones, so that one defect counts once
 * @param targets the targets of the failures that have scored
 */
public record FailureStreak(int score, List<String> targets) {
    public static final FailureStreak EMPTY = new FailureStreak(0, List.of());

    public FailureStreak {
        targets = List.copyOf(targets);
    }

    public FailureStreak withFailure(List<String> failedTargets, int pointCount) {
        Set<String> union = new TreeSet<>(targets);
        union.addAll(failedTargets);
        return union.size() < targets.size() + failedTargets.size()
                ? this
                : new FailureStreak(score + pointCount, List.copyOf(union));
    }

    public FailureStreak withPoints(int pointCount) {
        return new FailureStreak(score + pointCount, targets);
    }
}
