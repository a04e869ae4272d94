package io.mergeq.coordinator.reporting;

import io.mergeq.api.QueueStatistics.ContendedTarget;
import io.mergeq.api.QueueStatistics.FlakyTarget;
import io.mergeq.core.queue.ChangeSpec;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Ranks targets by the dependencies and the flakes that they cause. */
final class TargetStatistics {
    private static final int MAX_ROW_COUNT = 10;

    private TargetStatistics() {}

    static List<ContendedTarget> findContendedTargets(List<ChangeSpec> pendingChanges) {
        return countTargets(pendingChanges.stream().map(ChangeSpec::targets))
                .map(entry -> {
                    long count = entry.getValue();
                    long otherCount = entry.getKey().equals(ChangeSpec.ALL_TARGETS) ? pendingChanges.size() - count : 0;
                    return new ContendedTarget(entry.getKey(), count, count * (count - 1) / 2 + count * otherCount);
                })
                .filter(target -> target.dependencyCount() > 0)
                .sorted(Comparator.comparingLong(ContendedTarget::dependencyCount)
                        .reversed()
                        .thenComparing(ContendedTarget::target))
                .limit(MAX_ROW_COUNT)
                .toList();
    }

    static List<FlakyTarget> findFlakyTargets(List<OutcomeDigest> landedChanges) {
        return countTargets(landedChanges.stream().map(OutcomeDigest::flakyTargets))
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed().thenComparing(Map.Entry.comparingByKey()))
                .limit(MAX_ROW_COUNT)
                .map(entry ->
                        new FlakyTarget(entry.getKey(), entry.getValue(), countChanges(landedChanges, entry.getKey())))
                .toList();
    }

    private static long countChanges(List<OutcomeDigest> changes, String target) {
        return changes.stream()
                .filter(change -> change.searchEntry().targets().contains(target)
                        || change.flakyTargets().contains(target))
                .count();
    }

    private static Stream<Map.Entry<String, Long>> countTargets(Stream<List<String>> targetLists) {
        return targetLists
                .flatMap(List::stream)
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
                .entrySet()
                .stream();
    }
}
