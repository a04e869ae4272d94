package io.mergeq.verification.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.events.LogEvent;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.TestResults;
import io.mergeq.planner.Policy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every change affects the target of one test, whose command honors the quarantine. */
class FlakyTestVerdictTest {
    private static final String TARGET = "cart";
    private static final String TEST = "Cart#timing";
    private static final double FLAKE_RATE = 0.3;
    private static final Duration BUILD_DURATION = Duration.ofSeconds(30);
    private static final int MAX_WAIT_MINUTES = 600;

    private final SplittableRandom random = new SplittableRandom(1);
    private VirtualFarm farm;

    /** Each queue is new, because the risk is greatest before the first flake. Without the rule for flaky tests, about 11 changes fail. */
    @Test
    void atMostTwoOf1440ValidChangesFail() {
        List<String> failedChanges = new ArrayList<>();
        for (int queueIndex = 0; queueIndex < 120; queueIndex++) {
            int workerCount = 1 << (queueIndex % 3);
            startFarm(workerCount, workerCount, run -> drawFlake());
            farm.disableSnapshots();
            IntStream.range(0, 12).forEach(index -> runChanges("c" + index + "-", 1));
            failedChanges.addAll(farm.listChanges(FinalState.FAILED));
        }

        assertThat(failedChanges).hasSizeLessThanOrEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 8})
    void changeThatAlwaysFailsAFlakyTestFails(int slotCount) {
        startFarm(2, slotCount, run -> run.tree().contains("defect0") || drawFlake());
        learnFlakyTest();
        long startMs = farm.getNowMs();

        runChanges("defect", 3);

        assertThat(farm.listChanges(FinalState.FAILED)).containsExactly("defect0");
        assertThat(farm.getNowMs() - startMs).isLessThan(40 * BUILD_DURATION.toMillis());
    }

    @Test
    void furtherBuildsRunConcurrentlyWhileADependentWaits() {
        startFarm(2, 4, run -> run.tree().contains("defect0") || drawFlake());
        learnFlakyTest();
        farm.switchPolicy(Policy.NO_SPECULATION);

        runChanges("defect", 2);

        List<LogEvent> events = farm.listEvents(LogEvent.class);
        assertThat(events.subList(events.indexOf(new LogEvent.FailureDeferred("defect0")), events.size()))
                .anyMatch(event -> event instanceof LogEvent.BuildFunded funded
                        && funded.head().equals("defect0")
                        && funded.kind().equals("hedge"));
    }

    @Test
    void newLeaderKnowsTheFlakyTest() {
        startFarm(1, 1, run -> drawFlake());
        learnFlakyTest();
        farm.replacePlanner();
        int[] remainingFailureCount = {6};
        setFailures(run -> run.tree().contains("unlucky0") && remainingFailureCount[0]-- > 0);

        runChanges("unlucky", 1);

        assertThat(farm.listChanges(FinalState.LANDED)).contains("unlucky0");
    }

    @ParameterizedTest
    @CsvSource({"2, false", "1000, true"})
    void flakyTestOpensAFaultOnlyAfterASeriesOfFailedChecks(int failedCheckCount, boolean isBreakageExpected) {
        startFarm(2, 2, run -> drawFlake());
        farm.pushDirectly();
        learnFlakyTest();
        int[] remainingFailureCount = {failedCheckCount};
        setFailures(run -> remainingFailureCount[0]-- > 0);
        farm.pushDirectly(TARGET);

        boolean hadFault = false;
        for (int second = 0; second < 900; second++) {
            farm.runSeconds(1);
            hadFault |= farm.queue.getAttribution().getMainlineFault() != null;
        }

        assertThat(hadFault).isEqualTo(isBreakageExpected);
        assertThat(farm.queue.getMainline().getBreakage() != null).isEqualTo(isBreakageExpected);
        assertThat(farm.queue.getAttribution().getDirectPushes().isEmpty()).isEqualTo(!isBreakageExpected);
    }

    /** The queue is long, so that two failures and a passed check would suffice. */
    @ParameterizedTest
    @ValueSource(ints = {10, 40, 70, 100, 600})
    void quarantineOfABrokenTestFailsNoChangeAndEndsTheBreakage(int delayS) {
        startFarm(4, 4, run -> true);
        farm.submitChanges("other", 10, 10);
        IntStream.range(0, 10).forEach(index -> farm.submitChange("c" + index, TARGET));
        farm.runSeconds(delayS);

        farm.applyCommand(new Control.QuarantineTest(TEST, Long.MAX_VALUE, "", "admin"));
        runUntilEmpty();
        farm.runMinutes(2);

        assertThat(farm.listChanges(FinalState.FAILED)).isEmpty();
        assertThat(farm.queue.getMainline().getBreakage()).isNull();
    }

    @Test
    void failureBeforeTheQuarantineIsDiscarded() {
        startFarm(1, 1, run -> true);
        farm.submitChange("valid", TARGET);
        farm.runSeconds(10);

        farm.applyCommand(new Control.QuarantineTest(TEST, Long.MAX_VALUE, "", "admin"));
        runUntilEmpty();

        assertThat(farm.listEvents(LogEvent.FailuresDiscarded.class)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 40})
    void changeThatBreaksTheTestFailsOnceTheQuarantineHasEnded(int delayS) {
        startFarm(2, 2, run -> run.tree().contains("defect"));
        farm.applyCommand(new Control.QuarantineTest(TEST, Long.MAX_VALUE, "", "admin"));
        farm.applyCommand(new Control.PauseLanding("release", "admin"));
        farm.submitChange("defect", TARGET);
        farm.runSeconds(delayS);

        farm.applyCommand(new Control.EndTestQuarantine(TEST, "admin"));
        farm.applyCommand(new Control.ResumeLanding("admin"));
        runChanges("valid", 1);

        assertThat(farm.listChanges(FinalState.FAILED)).containsExactly("defect");
    }

    private void startFarm(int workerCount, int slotCount, Predicate<VirtualFarm.Run> failsTest) {
        farm = new VirtualFarm(Policy.DEFAULT, workerCount, slotCount);
        setFailures(failsTest);
    }

    private void setFailures(Predicate<VirtualFarm.Run> failsTest) {
        farm.setModel(run -> {
            boolean hasFailedTest = run.targets().contains(TARGET) && failsTest.test(run);
            BuildReport report = hasFailedTest && !run.quarantinedTests().contains(TEST)
                    ? new BuildReport(BuildResult.FAILED, List.of(TARGET), "")
                    : BuildReport.of(BuildResult.PASSED);
            List<FailedTest> tests = hasFailedTest ? List.of(new FailedTest(TARGET, TEST, "too slow")) : List.of();
            return new VirtualFarm.Result(
                    report.withTestResults(new TestResults(tests, run.targets(), true, true)), BUILD_DURATION);
        });
    }

    private boolean drawFlake() {
        return random.nextDouble() < FLAKE_RATE;
    }

    private void learnFlakyTest() {
        IntStream.range(0, 15).forEach(index -> runChanges("earlier" + index + "-", 1));
    }

    private void runChanges(String idPrefix, int changeCount) {
        IntStream.range(0, changeCount).forEach(index -> farm.submitChange(idPrefix + index, TARGET));
        runUntilEmpty();
    }

    private void runUntilEmpty() {
        for (int minute = 0; minute < MAX_WAIT_MINUTES && farm.queue.countPendingAndHeldChanges() > 0; minute++) {
            farm.runMinutes(1);
        }
        assertThat(farm.queue.getPendingAndHeldChanges()).isEmpty();
    }
}
