package io.mergeq.coordinator.reporting;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.BuildDetail;
import io.mergeq.api.QueueStatistics;
import io.mergeq.api.QueueStatistics.TargetCost;
import io.mergeq.config.Labels;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.http.InMemoryQueueService;
import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Submission;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StatisticsReporterTest {
    private static final SessionId SESSION = new SessionId("session");

    private final InMemoryQueueService service = new InMemoryQueueService();
    private final SlotTimeSums slotTimes = new SlotTimeSums();
    private final StatisticsReporter reporter = createReporter(service);

    @BeforeEach
    void openSession() {
        applyCommand(0, new Command.InitializeQueue(10));
        applyCommand(0, new Command.RaiseRulesVersion(RulesVersion.LATEST));
        applyCommand(0, new Command.OpenSession(SESSION, "worker", 4));
    }

    @Test
    void dividesLatencyByCauseAndSlotTimeByTarget() {
        submitChange(0, "a", "x");
        submitChange(0, "b", "x", "y");
        fundBuild(0, "a");
        fundBuild(10, "b");
        finishBuild(30, 2, BuildResult.FAILED);
        fundBuild(30, "b");
        finishBuild(70, 3, BuildResult.PASSED);
        finishBuild(150, 1, BuildResult.PASSED);

        QueueStatistics statistics = reporter.computeStatistics();

        assertThat(statistics.waitingTimes())
                .filteredOn(time -> time.meanMs() > 0)
                .map(time -> time.cause() + " " + time.meanMs())
                .containsExactly("NO_BUILD 5", "DEPENDENCIES 40", "LANDING_BUILD 95", "FAILED_BUILDS 10");
        assertThat(statistics.targetCosts()).containsExactly(new TargetCost("x", 2, 180), new TargetCost("y", 1, 30));
    }

    @Test
    void countsBuildsOnWrongAssumptionsAndTheSlotWaitOfADependencyAsCostsOfTheBudget() {
        submitChange(0, "a", "x");
        submitChange(0, "b", "x");
        applyCommand(0, new Command.FundBuild(new ChangeId("b"), BuildKind.SPECULATIVE, List.of(new ChangeId("a"))));
        finishBuild(20, 1, BuildResult.FAILED);
        fundBuild(20, "b");
        fundBuild(60, "a");
        finishBuild(100, 2, BuildResult.PASSED);
        finishBuild(180, 3, BuildResult.PASSED);

        assertThat(reporter.computeStatistics().waitingTimes())
                .filteredOn(time -> time.meanMs() > 0)
                .map(time -> time.cause() + " " + time.meanMs() + (time.budgetCost() ? " budget" : ""))
                .containsExactly(
                        "NO_BUILD 30 budget",
                        "OTHER_BUILDS 10 budget",
                        "DEPENDENCY_SLOTS 30 budget",
                        "DEPENDENCIES 10",
                        "LANDING_BUILD 100");
    }

    @Test
    void countsAPauseAsSuchForADependentToo() {
        applyCommand(0, new Control.PauseLanding("release", "admin"));
        submitChange(0, "a", "x");
        submitChange(0, "b", "x");
        fundBuild(0, "a");
        fundBuild(0, "b");
        finishBuild(10, 2, BuildResult.PASSED);
        finishBuild(30, 1, BuildResult.PASSED);
        applyCommand(1_030, new Control.ResumeLanding("admin"));

        assertThat(listWaits(new TimeRange(0, Long.MAX_VALUE)))
                .containsExactly("DEPENDENCIES 10", "LANDING_BUILD 20", "PUSH_OR_PAUSE 1000");
    }

    @Test
    void countsTheSlotTimeOfABuildUntilItStops() {
        submitChange(0, "a", "x");
        fundBuild(0, "a");
        applyCommand(10, new Command.CancelChange(new ChangeId("a"), "author", false));
        finishBuild(50, 1, BuildResult.CANCELLED);

        assertThat(reporter.computeStatistics().budgetUse())
                .contains(new QueueStatistics.BudgetUse(BuildDetail.Kind.SPECULATIVE, 0, 0, 50));
    }

    @Test
    void countsTheWaitForTheHoldOfADependencyAndTheHoldItself() {
        ChangeId suspect = new ChangeId("suspect");
        submitChange(0, "slow", "x");
        submitChange(0, "suspect", "x", "y");
        submitChange(0, "dependent", "y");
        fundBuild(0, "slow");
        fundBuild(0, "suspect");
        applyCommand(0, new Command.FundBuild(new ChangeId("dependent"), BuildKind.SPECULATIVE, List.of(suspect)));
        finishBuild(3, 2, BuildResult.FAILED);
        finishBuild(3, 3, BuildResult.PASSED);
        applyCommand(20, new Command.HoldSuspect(suspect));
        finishBuild(100, 1, BuildResult.PASSED);
        fundBuild(100, "suspect");
        finishBuild(103, 4, BuildResult.PASSED);

        assertThat(listWaits(new TimeRange(20, 21))).containsExactly("DEPENDENCIES 17", "LANDING_BUILD 3");
        assertThat(listWaits(new TimeRange(103, 104)))
                .containsExactly("LANDING_BUILD 3", "FAILED_BUILDS 3", "HOLD_OR_DIRECT_PUSH 97");
    }

    @Test
    void doesNotChargeTheBudgetForTheTimeBeforeAnUrgencyDuringAPause() {
        applyCommand(0, new Control.PauseLanding("incident", "admin"));
        submitChange(0, "a", "x");
        submitChange(0, "fix", "x");
        fundBuild(0, "a");
        fundBuild(0, "fix");
        finishBuild(10, 1, BuildResult.PASSED);
        finishBuild(10, 2, BuildResult.PASSED);
        applyCommand(1_000, new Control.SetChangeUrgent(new ChangeId("fix"), true, "admin"));
        applyCommand(1_000, new Control.ResumeLanding("admin"));
        fundBuild(1_000, "fix");
        fundBuild(1_000, "a");
        finishBuild(1_010, 3, BuildResult.PASSED);
        finishBuild(1_010, 4, BuildResult.PASSED);

        assertThat(listWaits(new TimeRange(0, Long.MAX_VALUE))).containsExactly("LANDING_BUILD 10", "REORDERING 1000");
    }

    @Test
    void countsTheChecksThatEndedInTheRange() {
        submitChange(0, "a", "x");
        for (long number = 1; number <= 400; number++) {
            applyCommand(
                    10 * number,
                    new AttributionCommand.FundCheck(
                            AttributionCheck.Purpose.BASELINE, List.of("x"), new ChangeId("a"), SESSION));
            finishBuild(10 * number + 7, number, BuildResult.PASSED);
        }

        assertThat(reporter.computeStatistics().budgetUse())
                .contains(new QueueStatistics.BudgetUse(BuildDetail.Kind.MAINLINE_CHECK, 0, 0, 2_800));
        assertThat(reporter.computeStatistics(new TimeRange(1_000, 3_000)).budgetUse())
                .contains(new QueueStatistics.BudgetUse(BuildDetail.Kind.MAINLINE_CHECK, 0, 0, 1_400));
        QueueName tools = new QueueName("tools");
        applyCommand(5_000, new Control.SetQueue(tools, QueueSettings.INITIAL.withMainline("", "tools"), "admin"));
        assertThat(createReporter(service.forQueue(tools)).computeStatistics().budgetUse())
                .contains(new QueueStatistics.BudgetUse(BuildDetail.Kind.MAINLINE_CHECK, 0, 0, 0));
    }

    @Test
    void countsTheSlotTimeOfEachRequiredJob() {
        applyCommand(0, new Command.OpenSession(SESSION, "worker", 4, 0, Labels.DEFAULT));
        applyCommand(
                0,
                new MainlineCommand.UpdateMainline(
                        new MainlineUpdate(null, "root", false, List.of(), false, List.of(), List.of()), 0));
        applyCommand(
                0,
                new MainlineCommand.RequireJobs(
                        "root",
                        Stream.of("linux", "lint")
                                .map(name -> new RequiredJob(name, "make", List.of(), List.of()))
                                .toList()));
        submitChange(0, "a", "x");
        fundBuild(0, "a");
        applyCommand(
                0,
                new AttributionCommand.FundCheck(
                        AttributionCheck.Purpose.BASELINE, List.of("x"), new ChangeId("a"), SESSION));
        // Each build is followed by the runs of its two jobs.
        finishBuild(10, 2, BuildResult.PASSED);
        finishBuild(20, 5, BuildResult.PASSED);
        finishBuild(30, 6, BuildResult.PASSED);
        applyCommand(70, new Command.CancelChange(new ChangeId("a"), "author", false));

        QueueStatistics statistics = reporter.computeStatistics();

        assertThat(statistics.targetCosts()).containsExactly(new TargetCost("x", 1, 10 + 70));
        assertThat(statistics.budgetUse())
                .contains(new QueueStatistics.BudgetUse(BuildDetail.Kind.MAINLINE_CHECK, 0, 0, 20 + 30));
    }

    @Test
    void readsARangeBeforeTheCachedChangesAndSamplesALongOne() {
        for (long number = 1; number <= 6_000; number++) {
            submitChange(10 * number, "c" + number, "x");
            fundBuild(10 * number, "c" + number);
            finishBuild(10 * number + 5, number, BuildResult.PASSED);
        }

        assertThat(reporter.computeStatistics(new TimeRange(100, 200)).targetCosts())
                .containsExactly(new TargetCost("x", 10, 50));
        QueueStatistics all = reporter.computeStatistics(new TimeRange(0, Long.MAX_VALUE));
        assertThat(all.sampleSize()).isEqualTo(RecentOutcomes.MAX_COUNT);
        assertThat(all.latency().landedCount()).isEqualTo(6_000);
        assertThat(all.targetCosts()).containsExactly(new TargetCost("x", 6_000, 30_000));
    }

    private List<String> listWaits(TimeRange range) {
        return reporter.computeStatistics(range).waitingTimes().stream()
                .filter(time -> time.meanMs() > 0)
                .map(time -> time.cause() + " " + time.meanMs())
                .toList();
    }

    private StatisticsReporter createReporter(QueueService queue) {
        return new StatisticsReporter(queue, new RecentOutcomes(queue::getHistory), slotTimes);
    }

    private void submitChange(long timeMs, String id, String... targets) {
        ChangeSpec spec = new ChangeSpec(new ChangeId(id), "author", "", List.of(targets), 1, null);
        applyCommand(
                timeMs,
                new Command.SubmitChange(new Submission(spec, new Payload("test", "", List.of()), "author", "")));
    }

    private void fundBuild(long timeMs, String id) {
        applyCommand(timeMs, new Command.FundBuild(new ChangeId(id), BuildKind.SPECULATIVE, List.of()));
    }

    private void finishBuild(long timeMs, long number, BuildResult result) {
        applyCommand(timeMs, new Command.FinishBuild(new BuildId(number), SESSION, BuildReport.of(result)));
    }

    private void applyCommand(long timeMs, Command command) {
        assertThat(service.applyCommand(timeMs, command)).isEmpty();
    }
}
