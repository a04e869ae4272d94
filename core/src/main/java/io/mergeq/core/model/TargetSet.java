package io.mergeq.core.model;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** A mutable set of targets, in which {@link ChangeSpec#ALL_TARGETS} stands for every target. */
public final class TargetSet {
    private final Set<String> targets = new TreeSet<>();

    public static TargetSet of(List<String> targets) {
        TargetSet set = new TargetSet();
        set.addAll(targets);
        return set;
    }

    /** Returns the sorted union of both lists. */
    public static List<String> computeUnion(List<String> sortedTargets, List<String> otherTargets) {
        if (otherTargets.isEmpty()) {
            return sortedTargets;
        }
        TargetSet union = of(sortedTargets);
        union.addAll(otherTargets);
        return union.toList();
    }

    /** Returns the elements of {@code targets} that are not literally in {@code sortedTargets}. */
    public static List<String> computeDifference(List<String> targets, List<String> sortedTargets) {
        return sortedTargets.isEmpty()
                ? targets
                : targets.stream()
                        .filter(target -> Collections.binarySearch(sortedTargets, target) < 0)
                        .toList();
    }

    /** Like {@link #intersects}, for two lists of which {@code sortedTargets} is sorted. */
    public static boolean intersectsSorted(List<String> sortedTargets, List<String> otherTargets) {
        boolean hasAllTargets = Collections.binarySearch(sortedTargets, ChangeSpec.ALL_TARGETS) >= 0;
        return !sortedTargets.isEmpty()
                && otherTargets.stream()
                        .anyMatch(target -> hasAllTargets
                                || target.equals(ChangeSpec.ALL_TARGETS)
                                || Collections.binarySearch(sortedTargets, target) >= 0);
    }

    public void addAll(List<String> additionalTargets) {
        targets.addAll(additionalTargets);
        if (targets.contains(ChangeSpec.ALL_TARGETS)) {
            targets.retainAll(Set.of(ChangeSpec.ALL_TARGETS));
        }
    }

    public void clear() {
        targets.clear();
    }

    public boolean isEmpty() {
        return targets.isEmpty();
    }

    public boolean coversTarget(String target) {
        return targets.contains(ChangeSpec.ALL_TARGETS) || targets.contains(target);
    }

    public boolean intersects(List<String> otherTargets) {
        return !targets.isEmpty()
                && otherTargets.stream()
                        .anyMatch(target -> targets.contains(ChangeSpec.ALL_TARGETS)
                                || target.equals(ChangeSpec.ALL_TARGETS)
                                || targets.contains(target));
    }

    public List<String> toList() {
        return List.copyOf(targets);
    }
}
