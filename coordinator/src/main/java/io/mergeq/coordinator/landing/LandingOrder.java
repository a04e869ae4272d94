package io.mergeq.coordinator.landing;

import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.Submission;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Keeps a selection of the landable changes in an order in which they can land. */
final class LandingOrder {
    private LandingOrder() {}

    /** Returns {@code changes} without {@code omittedIds} and the later changes that depend on those. */
    static List<Submission> omitChanges(List<Submission> changes, Set<ChangeId> omittedIds) {
        List<ChangeSpec> omitted = new ArrayList<>();
        List<Submission> remaining = new ArrayList<>();
        for (Submission change : changes) {
            ChangeSpec spec = change.spec();
            if (omittedIds.contains(spec.id()) || omitted.stream().anyMatch(other -> dependsOn(spec, other))) {
                omitted.add(spec);
            } else {
                remaining.add(change);
            }
        }
        return remaining;
    }

    /** Returns whether {@code change} depends on none of the elements that precede it in {@code changes}. */
    static boolean isIndependent(Submission change, List<Submission> changes) {
        return changes.stream()
                .map(Submission::spec)
                .takeWhile(other -> !other.id().equals(change.spec().id()))
                .noneMatch(other -> dependsOn(change.spec(), other));
    }

    private static boolean dependsOn(ChangeSpec change, ChangeSpec earlierChange) {
        return earlierChange.id().equals(change.parent())
                || !earlierChange.getSharedTargets(change).isEmpty();
    }
}
