package io.mergeq.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The flaky and the quarantined tests of one queue.
 *
 * @param outcomeCount the number of latest final changes whose builds {@code tests} covers
 * @param tests those with the largest sum of {@code slotMs} and {@code delayMs} first
 * @param quarantines sorted by test
 */
public record TestStatistics(int outcomeCount, List<FlakyTest> tests, List<Quarantine> quarantines) {
    public TestStatistics {
        tests = List.copyOf(tests);
        quarantines = List.copyOf(quarantines);
    }

    /**
     * A test that has failed on a tree which also passed.
     *
     * @param runCount the builds that ran one of {@code targets}
     * @param flakeCount those in which it failed, unless a defective change or a broken mainline explains that
     * @param slotMs the slot time of the builds that its flakes have failed
     * @param delayMs the time from its flakes to the passes that landed their changes
     * @param consecutiveFailureCount the number of its latest runs in which it failed
     * @param lastFailedChange the change of the latest build in which it failed
     */
    public record FlakyTest(
            String name,
            List<String> targets,
            int runCount,
            int flakeCount,
            long slotMs,
            long delayMs,
            int consecutiveFailureCount,
            String lastFailedChange) {
        public FlakyTest {
            targets = List.copyOf(targets);
        }
    }

    /**
     * An active quarantine.
     *
     * @param consecutiveFailureCount that of {@link FlakyTest}. A large one means that the test is broken
     * @param targets those in which the test is quarantined, or null for all
     */
    public record Quarantine(
            String test,
            long untilMs,
            String actor,
            @Nullable String reason,
            int consecutiveFailureCount,
            @Nullable List<String> targets) {}
}
