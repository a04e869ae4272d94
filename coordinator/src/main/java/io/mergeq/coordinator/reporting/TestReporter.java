package io.mergeq.coordinator.reporting;

import com.google.common.base.Strings;
import io.mergeq.api.TestStatistics;
import io.mergeq.api.TestStatistics.FlakyTest;
import io.mergeq.coordinator.QueueService;
import io.mergeq.core.model.TestQuarantine;
import io.mergeq.core.model.TestQuarantines;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Reports the flaky and the quarantined tests of one queue. It is thread-safe. */
public final class TestReporter {
    private final QueueService service;
    private final RecentOutcomes outcomes;

    /** The index of the last change that {@link #ranking} covers. */
    private long rankedIndex = -1;

    private List<FlakyTest> ranking = List.of();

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
                                failureCounts.getOrDefault(entry.test(), 0)))
                        .toList());
    }
}
