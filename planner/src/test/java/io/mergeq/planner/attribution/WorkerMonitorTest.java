package io.mergeq.planner.attribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.Outage;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkerMonitorTest {
    private static final List<String> WORKERS = List.of("first", "second", "third");
    private static final BuildReport FAILURE = BuildReport.of(BuildResult.FAILED);
    private static final BuildReport PASS = BuildReport.of(BuildResult.PASSED);

    private final QueueStateMachine machine = new QueueStateMachine(new InMemoryChangeHistory());
    private final FailureAttribution attribution = new FailureAttribution(machine.getView());
    private final List<Command> proposals = new ArrayList<>();

    WorkerMonitorTest() {
        applyCommand(new Command.InitializeQueue(3));
        WORKERS.forEach(name -> applyCommand(new Command.OpenSession(new SessionId(name), name, 1)));
    }

    @Test
    void quarantinesAfterFiveFailuresWhereFailuresAreRare() {
        IntStream.range(0, 5).forEach(index -> runBuild("first", FAILURE));

        assertThat(proposals).hasAtLeastOneElementOfType(AttributionCommand.QuarantineWorker.class);
    }

    @Test
    void quarantinesOnlyABrokenWorkerWhereFailuresAreFrequent() {
        Random random = new Random(1);
        for (int index = 0; index < 5_000; index++) {
            runBuild(WORKERS.get(index % WORKERS.size()), random.nextInt(4) == 0 ? FAILURE : PASS);
        }
        assertThat(proposals).noneMatch(AttributionCommand.QuarantineWorker.class::isInstance);

        IntStream.range(0, 15).forEach(index -> runBuild("first", FAILURE));

        assertThat(proposals).hasAtLeastOneElementOfType(AttributionCommand.QuarantineWorker.class);
    }

    @Test
    void shutdownsOfWorkersCauseNoQuarantineAndNoOutage() {
        WORKERS.forEach(name -> IntStream.range(0, 20).forEach(index -> runBuild(name, BuildReport.WORKER_SHUTDOWN)));

        assertThat(proposals)
                .noneMatch(AttributionCommand.SetOutage.class::isInstance)
                .noneMatch(AttributionCommand.QuarantineWorker.class::isInstance);
    }

    @Test
    void buildsThatAnOutageFailsAfterItsEndCauseNoQuarantine() {
        applyCommand(new Control.SetBudget(10, "admin"));
        applyCommand(new Command.OpenSession(new SessionId("large"), "large", 10));
        applyCommand(new AttributionCommand.SetOutage(new Outage(0, new BuildId(1), false)));
        IntStream.range(0, 6).forEach(index -> fundBuild("large"));
        applyCommand(new AttributionCommand.SetOutage(null));

        for (Run run : machine.getView().getLedger().getCluster().getSessionRuns(new SessionId("large"))) {
            applyCommand(new Command.FinishBuild(run.getId(), run.getSpec().session(), FAILURE));
        }

        assertThat(attribution.planRound(0, /* includesAllMonitors= */ true))
                .noneMatch(AttributionCommand.QuarantineWorker.class::isInstance);
    }

    /** These five failures may be those of defects, but a broken worker has the same results so far. */
    @Test
    void earlyFailuresThatNoOtherWorkerRepeatsCauseAQuarantine() {
        applyCommand(new Control.SetBudget(10, "admin"));
        applyCommand(new Command.OpenSession(new SessionId("large"), "large", 10));
        IntStream.range(0, 10).forEach(index -> fundBuild("large"));
        List<Run> runs = List.copyOf(machine.getView().getLedger().getCluster().getSessionRuns(new SessionId("large")));

        for (Run run : runs.subList(5, 10)) {
            applyCommand(new Command.FinishBuild(run.getId(), run.getSpec().session(), FAILURE));
        }

        assertThat(isQuarantineProposed()).isTrue();
    }

    @Test
    void failuresThatAllWorkersRepeatCauseAQuarantineOnlyAfterFifteen() {
        IntStream.range(0, 14).forEach(index -> failChange("first", "second", "third"));
        assertThat(isQuarantineProposed()).isFalse();

        failChange("first", "second", "third");
        assertThat(isQuarantineProposed()).isTrue();
    }

    @Test
    void failuresThatAWorkingWorkerRepeatsAreNotAmongTheFive() {
        for (int index = 0; index < 3; index++) {
            failChange("first", "second");
            runBuild("second", PASS);
        }
        // These passes restore the usual rate of failures.
        IntStream.range(0, 30).forEach(index -> runBuild("third", PASS));
        IntStream.range(0, 4).forEach(index -> failChange("first"));
        assertThat(isQuarantineProposed()).isFalse();

        failChange("first");
        assertThat(isQuarantineProposed()).isTrue();
    }

    @Test
    void twoBrokenWorkersDoNotExplainEachOthersFailures() {
        IntStream.range(0, 5).forEach(index -> failChange("first", "second"));

        assertThat(isQuarantineProposed()).isTrue();
    }

    private boolean isQuarantineProposed() {
        return attribution.planRound(machine.getView().getTimeMs(), /* includesAllMonitors= */ true).stream()
                .anyMatch(AttributionCommand.QuarantineWorker.class::isInstance);
    }

    /** Fails one build of a new change on each of {@code workerNames}. */
    private void failChange(String... workerNames) {
        ChangeId id = submitChange();
        for (String name : workerNames) {
            fundBuild(id, name);
            applyCommand(new Command.FinishBuild(
                    new BuildId(machine.getView().getLastBuildId()), new SessionId(name), FAILURE));
        }
    }

    private ChangeId fundBuild(String workerName) {
        ChangeId id = submitChange();
        fundBuild(id, workerName);
        return id;
    }

    /** Submits a change with a target of its own. */
    private ChangeId submitChange() {
        ChangeId id = new ChangeId("c" + machine.getView().getNextSequence());
        applyCommand(new Command.SubmitChange(new Submission(
                new ChangeSpec(id, "author", "", List.of(id.value()), 1, null),
                new Payload("test", "", List.of()),
                "author",
                id.value())));
        return id;
    }

    private void fundBuild(ChangeId id, String workerName) {
        WORKERS.forEach(name -> applyCommand(new Control.SetWorkerDrained(name, !name.equals(workerName), "admin")));
        applyCommand(new Command.FundBuild(id, BuildKind.SPECULATIVE, List.of()));
        WORKERS.forEach(name -> applyCommand(new Control.SetWorkerDrained(name, false, "admin")));
    }

    private void runBuild(String workerName, BuildReport report) {
        ChangeId id = fundBuild(workerName);
        applyCommand(new Command.FinishBuild(
                new BuildId(machine.getView().getLastBuildId()), new SessionId(workerName), report));
        proposals.addAll(attribution.planRound(machine.getView().getTimeMs()));
        if (!report.equals(PASS)) {
            applyCommand(new Command.CancelChange(id, "author", true));
        }
        machine.applyCommand(machine.getView().getTimeMs() + 1_000, new Command.AdvanceTime());
    }

    private void applyCommand(Command command) {
        Transition transition = machine.applyCommand(machine.getView().getTimeMs(), command);
        assertThat(transition.rejection()).isNull();
        attribution.observeTransition(transition);
    }
}
