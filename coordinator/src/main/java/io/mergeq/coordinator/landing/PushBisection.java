package io.mergeq.coordinator.landing;

import io.mergeq.core.model.ChangeId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Finds the unit that makes an attempt to land fail, by trying ever fewer of its units. */
final class PushBisection {
    /** The unresolved members of the latest failed push. They stay suspects while a direct push has them built again. */
    private final Set<ChangeId> suspectIds = new HashSet<>();

    /** Returns the first half of the suspects among {@code landableChanges}, or what precedes them if they depend on it. */
    List<LandingUnit> selectChanges(List<LandingUnit> landableChanges) {
        int[] suspectIndexes = IntStream.range(0, landableChanges.size())
                .filter(index -> suspectIds.contains(landableChanges.get(index).getId()))
                .toArray();
        if (suspectIndexes.length == 0) {
            return landableChanges;
        }
        List<LandingUnit> prefix = landableChanges.subList(0, suspectIndexes[(suspectIndexes.length - 1) / 2] + 1);
        Set<ChangeId> otherIds = prefix.stream()
                .map(LandingUnit::getId)
                .filter(id -> !suspectIds.contains(id))
                .collect(Collectors.toSet());
        List<LandingUnit> suspects = LandingOrder.omitChanges(prefix, otherIds);
        return suspects.isEmpty() ? prefix.subList(0, suspectIndexes[0]) : suspects;
    }

    /** Records that {@code changes} landed or were isolated. */
    void recordResolution(List<ChangeId> changes) {
        changes.forEach(suspectIds::remove);
    }

    void recordFailedPush(List<ChangeId> changes) {
        suspectIds.clear();
        suspectIds.addAll(changes);
    }

    void retainSuspects(Predicate<ChangeId> isUndecided) {
        suspectIds.removeIf(isUndecided.negate());
    }
}
