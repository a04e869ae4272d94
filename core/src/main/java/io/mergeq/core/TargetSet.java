package io.mergeq.core;

import io.mergeq.core.queue.ChangeSpec;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** A mutable set of targets, in which {@link ChangeSpec#ALL_TARGETS} stands for every target. */
final class TargetSet {
    private final Set<String> targets = new TreeSet<>();

    static TargetSet of(List<String> targets) {
        TargetSet set = new TargetSet();
        set.addAll(targets);
        return set;
    }

    /** Like {@link #intersects}, for two lists of which {@code sortedTargets} is sorted. */
    static boolean intersectsSorted(List<String> sortedTargets, List<String> otherTargets) {
        boolean hasAllTargets = Collections.binarySearch(sortedTargets, ChangeSpec.ALL_TARGETS) >= 0;
        return !sortedTargets.isEmpty()
                && otherTargets.stream()
                        .anyMatch(target -> hasAllTargets
                                || target.equals(ChangeSpec.ALL_TARGETS)
                                || Collections.binarySearch(sortedTargets, target) >= 0);
    }

    void addAll(List<String> additionalTargets) {
        targets.addAll(additionalTargets);
        if (targets.contains(ChangeSpec.ALL_TARGETS)) {
            targets.retainAll(Set.of(ChangeSpec.ALL_TARGETS));
        }
    }

    void clear() {
        targets.clear();
    }

    boolean isEmpty() {
        return targets.isEmpty();
    }

    boolean intersects(List<String> otherTargets) {
        return !targets.isEmpty()
                && otherTargets.stream()
                        .anyMatch(target -> targets.contains(ChangeSpec.ALL_TARGETS)
                                || target.equals(ChangeSpec.ALL_TARGETS)
                                || targets.contains(target));
    }

    List<String> toList() {
        return List.copyOf(targets);
    }
}
