package io.mergeq.core.model;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** A mutable set of targets, in which {@link ChangeSpec#ALL_TARGETS} stands for every target. */
public final class TargetSet {
    /** Beyond it, searching for each element of the shorter list takes fewer comparisons than reading both. */
    private static final int MAX_MERGED_SIZE_RATIO = 8;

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

    /** Returns the elements of {@code first} that are literally in {@code second}. Both must be sorted. */
    public static List<String> computeIntersection(List<String> first, List<String> second) {
        List<String> intersection = new ArrayList<>();
        if (first.size() > MAX_MERGED_SIZE_RATIO * second.size()) {
            for (String target : second) {
                int index = Collections.binarySearch(first, target);
                if (index >= 0) {
                    intersection.add(first.get(index));
                }
            }
        } else if (second.size() > MAX_MERGED_SIZE_RATIO * first.size()) {
            first.stream()
                    .filter(target -> Collections.binarySearch(second, target) >= 0)
                    .forEach(intersection::add);
        } else {
            for (int firstIndex = 0, secondIndex = 0; firstIndex < first.size() && secondIndex < second.size(); ) {
                int order = first.get(firstIndex).compareTo(second.get(secondIndex));
                if (order == 0) {
                    intersection.add(first.get(firstIndex));
                }
                firstIndex += order <= 0 ? 1 : 0;
                secondIndex += order >= 0 ? 1 : 0;
            }
        }
        return intersection;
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
