package io.mergeq.coordinator.reporting;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.mergeq.api.TestStatistics.FlakyTest;
import io.mergeq.coordinator.reporting.TestRuns.Cause;
import io.mergeq.coordinator.reporting.TestRuns.Failure;
import io.mergeq.coordinator.reporting.TestRuns.Run;
import io.mergeq.core.model.TargetSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Ranks the tests that have failed on a tree which has landed. Each further failure of such a test is a flake too, unless a change that
 * did not land may have caused it, or it is part of a series that only a breakage explains.
 */
final class TestRanking {
    /** Each test takes a scan of all runs. */
    private static final int MAX_TEST_COUNT = 300;

    /** A test that fails 30% of its runs has this many consecutive failures once in 20,000 runs. */
    private static final int MIN_BREAKAGE_RUN_COUNT = 8;

    private record ChangeRun(TestRuns change, Run run) {}

    private record TestFailure(ChangeRun build, Failure failure) {}

    /** In the order of their ends. */
    private final List<ChangeRun> runs;

    private final ListMultimap<String, TestFailure> failuresByTest = ArrayListMultimap.create();

    TestRanking(List<TestRuns> changes) {
        runs = changes.stream()
                .flatMap(change -> change.runs().stream().map(run -> new ChangeRun(change, run)))
                .sorted(Comparator.comparingLong(build -> build.run.endedAtMs()))
                .toList();
        for (ChangeRun build : runs) {
            build.run
                    .failures()
                    .forEach(failure -> failuresByTest.put(failure.test(), new TestFailure(build, failure)));
        }
    }

    /** Returns the most expensive test first. */
    List<FlakyTest> rankTests() {
        Map<String, Long> flakeCounts = failuresByTest.values().stream()
                .map(TestFailure::failure)
                .filter(failure -> failure.cause() == Cause.FLAKE)
                .collect(Collectors.groupingBy(Failure::test, Collectors.counting()));
        return flakeCounts.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed().thenComparing(Map.Entry.comparingByKey()))
                .limit(MAX_TEST_COUNT)
                .map(entry -> summarizeTest(entry.getKey()))
                .sorted(Comparator.comparingLong((FlakyTest test) -> test.slotMs() + test.delayMs())
                        .thenComparingInt(FlakyTest::flakeCount)
                        .reversed()
                        .thenComparing(FlakyTest::name))
                .toList();
    }

    private FlakyTest summarizeTest(String name) {
        List<TestFailure> failures = failuresByTest.get(name);
        List<String> targets = failures.stream()
                .map(failed -> failed.failure.target())
                .filter(target -> !target.isEmpty())
                .sorted()
                .distinct()
                .toList();
        RangeSet<Long> defectPeriods = TreeRangeSet.create();
        failures.stream()
                .filter(failed -> failed.failure.cause() == Cause.OWN_DEFECT)
                .map(failed -> failed.build.change)
                .forEach(change -> defectPeriods.add(Range.closed(change.acceptedAtMs(), change.resolvedAtMs())));

        int runCount = 0;
        List<TestFailure> flakes = new ArrayList<>();
        List<TestFailure> series = new ArrayList<>();
        for (ChangeRun build : runs) {
            Failure failure = findFailure(build.run, name);
            if (failure != null) {
                runCount++;
                if (failure.cause() == Cause.FLAKE || !defectPeriods.contains(build.run.fundedAtMs())) {
                    series.add(new TestFailure(build, failure));
                }
            } else if (targets.isEmpty() || TargetSet.intersectsSorted(targets, build.run.targets())) {
                runCount++;
                if (build.run.provesPass(targets)) {
                    flakes.addAll(selectFlakes(series));
                    series.clear();
                }
            }
        }
        flakes.addAll(selectFlakes(series));
        List<TestFailure> costlyFlakes =
                flakes.stream().filter(flake -> !flake.build.run.hasPassed()).toList();
        return new FlakyTest(
                name,
                targets,
                runCount,
                flakes.size(),
                costlyFlakes.stream()
                        .mapToLong(flake -> flake.build.run.slotMs() / flake.build.run.failureCount())
                        .sum(),
                sumDelaysMs(costlyFlakes),
                series.size(),
                failures.get(failures.size() - 1).build.change.change());
    }

    private static @Nullable Failure findFailure(Run run, String test) {
        for (Failure failure : run.failures()) {
            if (failure.test().equals(test)) {
                return failure;
            }
        }
        return null;
    }

    private static List<TestFailure> selectFlakes(List<TestFailure> series) {
        return series.size() < MIN_BREAKAGE_RUN_COUNT ? series : List.of();
    }

    /** Without its first flake on the tree that has landed, a change would have had its pass at the end of that build. */
    private static long sumDelaysMs(List<TestFailure> flakes) {
        Map<String, Long> delaysMs = new HashMap<>();
        for (TestFailure flake : flakes) {
            TestRuns change = flake.build.change;
            Run run = flake.build.run;
            if (flake.failure.cause() == Cause.FLAKE) {
                delaysMs.putIfAbsent(
                        change.change(), Math.max(0, change.passedAtMs() - run.endedAtMs()) / run.failureCount());
            }
        }
        return delaysMs.values().stream().mapToLong(Long::longValue).sum();
    }
}
