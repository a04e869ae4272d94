package io.mergeq.coordinator.reporting;

import com.google.common.base.Strings;
import io.mergeq.api.TestStatistics;
import io.mergeq.api.TestStatistics.FlakyTest;
import io.mergeq.coordinator.QueueService;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.TestQuarantine;
import io.mergeq.core.model.TestQuarantines;
import io.mergeq.core.state.QueueView;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reports the flaky and the quarantined tests of one queue. It is thread-safe. */
public final class TestReporter {
    private final QueueService service;
    private final RecentOutcomes outcomes;

    /** The index of the last change that {@link #ranking} covers. */
    private long rankedIndex = -1;

    private List<FlakyTest> ranking = List.of();

    /** What the replicated state says about the targets of one test. */
    private record KnownTargets(boolean isSupported, List<String> quarantined, List<String> failing) {}

    TestReporter(QueueService service, RecentOutcomes outcomes) {
        this.service = service;
        this.outcomes = outcomes;
    }

    public synchronized TestStatistics computeStatistics() {
        TestQuarantines quarantines = service.readCopy(
                        (queue, submissions) -> queue.getControls().testQuarantines())
                .join();
        List<OutcomeDigest> digests = outcomes.getDigests();
        long lastIndex = digests.isEmpty()
                ? -1
                : digests.get(digests.size() - 1).summary().index();
        if (lastIndex != rankedIndex) {
            ranking = new TestRanking(
                            digests.stream().map(OutcomeDigest::testRuns).toList())
                    .rankTests();
            rankedIndex = lastIndex;
        }
        Map<String, Integer> failureCounts =
                ranking.stream().collect(Collectors.toMap(FlakyTest::name, FlakyTest::consecutiveFailureCount));
        return new TestStatistics(
                digests.size(),
                ranking,
                quarantines
                        .streamActive()
                        .sorted(Comparator.comparing(TestQuarantine::test))
                        .map(entry -> new TestStatistics.Quarantine(
                                entry.test(),
                                entry.untilMs(),
                                entry.actor(),
                                Strings.emptyToNull(entry.reason()),
                                failureCounts.getOrDefault(entry.test(), 0),
                                entry.targets().isEmpty() ? null : entry.targets()))
                        .toList());
    }

    /**
     * Returns the targets for a quarantine of {@code test} that names none: those of its active quarantine and its flakes, or else those
     * in which it has failed, first for pending changes. Another target may have a test of the same name. An empty result means all.
     */
    public List<String> selectQuarantineTargets(String test) {
        KnownTargets known = service.readCopy((queue, submissions) -> findKnownTargets(queue, test))
                .join();
        if (!known.isSupported) {
            return List.of();
        }
        List<TestRuns.Failure> failures = outcomes.getDigests().stream()
                .flatMap(digest -> digest.testRuns().runs().stream())
                .flatMap(run -> run.failures().stream())
                .filter(failure -> failure.test().equals(test))
                .toList();
        Stream<String> flakyTargets = failures.stream()
                .filter(failure -> failure.cause() == TestRuns.Cause.FLAKE)
                .map(TestRuns.Failure::target);
        return Stream.of(
                        Stream.concat(known.quarantined.stream(), flakyTargets),
                        known.failing.stream(),
                        failures.stream().map(TestRuns.Failure::target))
                .map(targets ->
                        targets.filter(target -> !target.isEmpty()).distinct().toList())
                .filter(targets -> !targets.isEmpty())
                .findFirst()
                .orElse(List.of());
    }

    private static KnownTargets findKnownTargets(QueueView queue, String test) {
        return new KnownTargets(
                queue.getRulesVersion() >= RulesVersion.V6,
                queue.getControls()
                        .testQuarantines()
                        .streamActive()
                        .filter(entry -> entry.test().equals(test))
                        .flatMap(entry -> entry.targets().stream())
                        .toList(),
                queue.getPendingAndHeldChanges().stream()
                        .flatMap(change -> change.getBuilds().stream())
                        .flatMap(build -> build.getRecord().listFailedTests().stream())
                        .filter(failed -> failed.name().equals(test))
                        .map(FailedTest::target)
                        .distinct()
                        .toList());
    }
}
