package io.mergeq.coordinator.ci;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.codehost.ci.BuildbotCanceller;
import io.mergeq.codehost.ci.CheckState;
import io.mergeq.codehost.ci.CiCanceller;
import io.mergeq.codehost.ci.CiClient;
import io.mergeq.codehost.ci.CiObservation;
import io.mergeq.codehost.ci.CiReporter;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.CiBranch;
import io.mergeq.core.model.CiLedger;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.RunRecord;
import io.mergeq.core.model.RunSpec;
import io.mergeq.core.model.SessionId;
import java.net.URI;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunTrackerTest {
    private final RunTracker tracker = new RunTracker(
            new CiClient(
                    null,
                    new CiReporter.Account("ci"),
                    new BuildbotCanceller(URI.create("http://127.0.0.1"), Optional.empty())),
            new CiSettings(OptionalLong.empty(), 60_000, false, 10_000, 0, 10),
            assumption -> true);

    @Test
    void lateStatusKeepsOnlyLaterRunsFromCountingAsLost() {
        List<Integer> ids = List.of(1, 2, 3);
        tracker.updateRuns(
                new CiQueueState(
                        0,
                        0,
                        RulesVersion.LATEST,
                        1,
                        true,
                        true,
                        CiLedger.INITIAL,
                        ids.stream().map(RunTrackerTest::createRun).toList()),
                0);
        ids.forEach(id -> tracker.recordObservation(createObservation(id, CheckState.UNREPORTED), 0));
        ids.forEach(id -> tracker.updateRun(formatCommit(id), run -> run.recordEndReport(true, 30_000)));

        tracker.recordObservation(createObservation(2, CheckState.QUEUED), 40_000);
        ids.forEach(id -> tracker.updateRun(formatCommit(id), run -> run.recordEndReport(true, 60_000)));
        tracker.recordObservation(createObservation(1, CheckState.UNREPORTED), 60_000);
        tracker.recordObservation(createObservation(3, CheckState.UNREPORTED), 60_000);

        List<Command> commands = tracker.mapRuns(
                runs -> runs.flatMap(run -> run.listCommands().stream()).toList());
        assertThat(commands)
                .filteredOn(Command.FinishCiRun.class::isInstance)
                .extracting(finish -> ((Command.FinishCiRun) finish).run())
                .containsExactly(new BuildId(1));
    }

    @ParameterizedTest
    @CsvSource({"1, 59, false", "1, 60, true", "2, 0, true"})
    void passWaitsForAsManyWorkflowsAsThePreviousRunHad(int workflowCount, long ageS, boolean expectedFinished) {
        RunTracker actions = new RunTracker(
                new CiClient(null, new CiReporter.Actions(), CiCanceller.UNSUPPORTED),
                new CiSettings(OptionalLong.empty(), 60_000, false, 10_000, 0, 10),
                assumption -> true);
        actions.updateRuns(
                new CiQueueState(
                        0,
                        0,
                        RulesVersion.LATEST,
                        1,
                        true,
                        true,
                        CiLedger.INITIAL,
                        List.of(createRun(1), createRun(2))),
                0);
        actions.recordObservation(createPassedWorkflows(1, 2, 0), 0);

        actions.recordObservation(createPassedWorkflows(2, workflowCount, ageS), 0);

        List<Command> commands = actions.mapRuns(
                runs -> runs.skip(1).flatMap(run -> run.listCommands().stream()).toList());
        assertThat(commands.stream().anyMatch(Command.FinishCiRun.class::isInstance))
                .isEqualTo(expectedFinished);
    }

    private static CiObservation createPassedWorkflows(int number, int workflowCount, long ageS) {
        CiObservation.Workflow workflow = new CiObservation.Workflow(
                number,
                "push",
                "mergeq/build/b" + number,
                CheckState.PASSED,
                "",
                Instant.EPOCH,
                List.of(new CiObservation.Report("test", new CiReporter.Actions(), CheckState.PASSED, "", "")),
                /* createsJobsLate= */ true);
        return new CiObservation(
                formatCommit(number),
                List.of(),
                Collections.nCopies(workflowCount, workflow),
                Instant.ofEpochSecond(ageS));
    }

    private static RunRecord createRun(int number) {
        BuildId id = new BuildId(number);
        return new RunRecord(
                new RunSpec(id, id, new ChangeId("change"), BuildKind.SPECULATIVE, "ci", SessionId.NONE, "(ci)", 0),
                null,
                null,
                null,
                new CiBranch(id, formatCommit(number), List.of("test"), 0, 1),
                null,
                List.of());
    }

    private static CiObservation createObservation(int number, CheckState state) {
        return new CiObservation(
                formatCommit(number),
                List.of(new CiObservation.Report("test", new CiReporter.Account("ci"), state, "", "")),
                List.of(),
                Instant.EPOCH);
    }

    private static String formatCommit(int number) {
        return "%040d".formatted(number);
    }
}
