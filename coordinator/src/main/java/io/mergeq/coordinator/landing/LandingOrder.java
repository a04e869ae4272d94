package io.mergeq.coordinator.landing;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Keeps a selection of the landable units in an order in which they can land. */
final class LandingOrder {
    private LandingOrder() {}

    /** Returns {@code units} without those that have one of {@code omittedIds}, and the later ones that depend on those. */
    static List<LandingUnit> omitChanges(List<LandingUnit> units, Set<ChangeId> omittedIds) {
        List<LandingUnit> omitted = new ArrayList<>();
        List<LandingUnit> remaining = new ArrayList<>();
        for (LandingUnit unit : units) {
            if (unit.listChangeIds().stream().anyMatch(omittedIds::contains)
                    || omitted.stream().anyMatch(other -> dependsOn(unit, other))) {
                omitted.add(unit);
            } else {
                remaining.add(unit);
            }
        }
        return remaining;
    }

    /** Returns whether {@code unit} depends on none of the elements that precede it in {@code units}. */
    static boolean isIndependent(LandingUnit unit, List<LandingUnit> units) {
        return units.stream()
                .takeWhile(other -> !other.getId().equals(unit.getId()))
                .noneMatch(other -> dependsOn(unit, other));
    }

    private static boolean dependsOn(LandingUnit unit, LandingUnit earlierUnit) {
        return unit.changes().stream()
                .anyMatch(change ->
                        earlierUnit.changes().stream().anyMatch(earlier -> dependsOn(change.spec(), earlier.spec())));
    }

    private static boolean dependsOn(ChangeSpec change, ChangeSpec earlierChange) {
        return earlierChange.id().equals(change.parent())
                || !earlierChange.getSharedTargets(change).isEmpty();
    }
}
