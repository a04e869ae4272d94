package io.mergeq.coordinator.reporting;

import io.mergeq.api.QueueStatistics.AllTargetsCause;
import io.mergeq.api.QueueStatistics.ContendedTarget;
import io.mergeq.api.QueueStatistics.FlakyTarget;
import io.mergeq.api.QueueStatistics.TargetCost;
import io.mergeq.core.model.ChangeSpec;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Ranks targets by the dependencies, the flakes and the slot time that they cause. */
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

    static List<FlakyTarget> findFlakyTargets(List<OutcomeDigest> landedChanges, OutcomeSelection selection) {
        return selectLargest(countTargets(landedChanges.stream().map(OutcomeDigest::flakyTargets)))
                .map(entry -> new FlakyTarget(
                        entry.getKey(),
                        selection.scaleTotal(entry.getValue()),
                        selection.scaleTotal(countChanges(landedChanges, entry.getKey()))))
                .toList();
    }

    static List<TargetCost> findCostlyTargets(OutcomeSelection selection) {
        Map<String, Long> timesMs = new HashMap<>();
        for (OutcomeDigest digest : selection.digests()) {
            long shareMs = digest.buildTimesMs().values().stream()
                            .mapToLong(Long::longValue)
                            .sum()
                    / digest.summary().targetCount();
            digest.searchEntry().targets().forEach(target -> timesMs.merge(target, shareMs, Long::sum));
        }
        return selectLargest(timesMs.entrySet().stream())
                .map(entry -> new TargetCost(
                        entry.getKey(),
                        selection.scaleTotal(countChanges(selection.digests(), entry.getKey())),
                        selection.scaleTotal(entry.getValue())))
                .toList();
    }

    static List<AllTargetsCause> findAllTargetsCauses(OutcomeSelection selection) {
        return selectLargest(countTargets(selection.digests().stream().map(OutcomeDigest::allTargetsCauses)))
                .map(entry -> new AllTargetsCause(entry.getKey(), selection.scaleTotal(entry.getValue())))
                .toList();
    }

    private static Stream<Map.Entry<String, Long>> selectLargest(Stream<Map.Entry<String, Long>> totals) {
        return totals.sorted(
                        Map.Entry.<String, Long>comparingByValue().reversed().thenComparing(Map.Entry.comparingByKey()))
                .limit(MAX_ROW_COUNT);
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
