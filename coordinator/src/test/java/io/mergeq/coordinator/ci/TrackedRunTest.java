package io.mergeq.coordinator.ci;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.codehost.ci.CheckState;
import io.mergeq.codehost.ci.CiCanceller;
import io.mergeq.codehost.ci.CiObservation;
import io.mergeq.codehost.ci.CiObservation.Report;
import io.mergeq.codehost.ci.CiReporter;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.CiBranch;
import io.mergeq.core.model.CiStart;
import io.mergeq.core.model.RunRecord;
import io.mergeq.core.model.RunSpec;
import io.mergeq.core.model.SessionId;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The verdict and the slot of a run with the checks a and b, whose first check started at time 0. */
class TrackedRunTest {
    private static final String COMMIT = "a".repeat(40);
    private static final BuildId ID = new BuildId(1);
    private static final long TIMEOUT_MS = 600_000;
    private static final long PASS_DURATION_MS = 300_000;
    private static final CiReporter ACCOUNT = new CiReporter.Account("ci");
    private static final CiReporter ACTIONS = new CiReporter.Actions();
    private static final CiCanceller HTTP_CANCELLER = runs -> Map.of();

    private final List<Report> statuses = new ArrayList<>();
    private List<String> recordedStates = List.of();
    private boolean failsFast;
    private TrackedRun run;

    @Test
    void failureThatAFormerLeaderRecordedSurvivesARerun() {
        recordedStates = List.of("failed", "running");
        startTracking(ACTIONS, CiCanceller.UNSUPPORTED);

        readJobs(1_000, CheckState.PASSED, CheckState.PASSED, CheckState.PASSED);

        assertThat(describeFinish()).isEqualTo("FAILED");
    }

    @Test
    void optionalJobKeepsTheSlotButNotTheVerdict() {
        startTracking(ACTIONS, CiCanceller.UNSUPPORTED);

        readJobs(2 * TIMEOUT_MS, CheckState.PASSED, CheckState.PASSED, CheckState.QUEUED);

        assertThat(run.needsCancellation()).isFalse();
        assertThat(describeFinish()).isEqualTo("PASSED, keeps its slot");
        assertThat(run.findDelay(3 * TIMEOUT_MS)).hasValue("job optional was last reported as queued");
    }

    @ParameterizedTest
    @ValueSource(strings = {"success", "pending", "error"})
    void timeoutReleasesNoRunWithAnUnreportedCheck(String state) {
        startTracking(ACCOUNT, CiCanceller.UNSUPPORTED);

        readStatus(2 * TIMEOUT_MS, "a", state, "");
        run.recordCancellation(CiCanceller.Progress.UNSUPPORTED, 2 * TIMEOUT_MS);

        assertThat(describeFinish()).isEmpty();
    }

    @Test
    void timeoutOfAStageEndsAPipelineThatFailsFast() {
        failsFast = true;
        startTracking(ACCOUNT, CiCanceller.UNSUPPORTED);

        readStatus(2 * TIMEOUT_MS, "a", "pending", "");
        run.recordCancellation(CiCanceller.Progress.UNSUPPORTED, 2 * TIMEOUT_MS);

        assertThat(describeFinish()).isEqualTo("CANCELLED");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failedBuildIsStoppedBeforeItsSlotIsReleased(boolean postsEnd) {
        startTracking(ACCOUNT, HTTP_CANCELLER);
        readStatus(1_000, "a", "success", "");
        readStatus(1_000, "b", "failure", "");
        assertThat(describeFinish()).isEqualTo("FAILED, keeps its slot");
        assertThat(run.needsCancellation()).isTrue();
        run.recordCancellation(CiCanceller.Progress.STOPPING, 2_000);
        assertThat(describeFinish()).isEqualTo("FAILED, keeps its slot");

        if (postsEnd) {
            readStatus(3_000, "b", "failure", "");
        } else {
            readStatuses(run.getReadDueAtMs());
        }

        assertThat(describeFinish()).isEqualTo("FAILED");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void earlyFailureOfTeamCityKeepsTheSlotWithoutACanceller(boolean postsEnd) {
        startTracking(ACCOUNT, CiCanceller.UNSUPPORTED);
        readStatus(1_000, "a", "success", "TeamCity build finished");
        readStatus(1_000, "b", "failure", "TeamCity build failed");
        readStatuses(PASS_DURATION_MS);
        assertThat(describeFinish()).isEqualTo("FAILED, keeps its slot");

        if (postsEnd) {
            readStatus(PASS_DURATION_MS, "b", "failure", "TeamCity build failed");
        } else {
            readStatuses(run.getReadDueAtMs());
        }

        assertThat(describeFinish()).isEqualTo("FAILED");
    }

    private void startTracking(CiReporter reporter, CiCanceller canceller) {
        RunRecord record = new RunRecord(
                new RunSpec(ID, ID, new ChangeId("change"), BuildKind.SPECULATIVE, "ci", SessionId.NONE, "(ci)", 0),
                null,
                null,
                null,
                new CiBranch(ID, COMMIT, List.of("a", "b"), 0, 1),
                new CiStart(0, 3),
                recordedStates);
        CiSettings settings = new CiSettings(OptionalLong.of(TIMEOUT_MS), 60_000, failsFast, 10_000, 0, 10);
        run = new TrackedRun(record, reporter, settings, canceller, () -> PASS_DURATION_MS, assumption -> true, 0, 0);
        run.updateRecord(record, 0, 0);
    }

    private void readStatus(long timeMs, String check, String state, String description) {
        statuses.add(Report.ofCommitStatus(check, "ci", state, description, ""));
        readStatuses(timeMs);
    }

    private void readStatuses(long timeMs) {
        run.recordState(run.computeState(new CiObservation(COMMIT, statuses, List.of(), Instant.EPOCH)), timeMs);
    }

    private void readJobs(long timeMs, CheckState a, CheckState b, CheckState optional) {
        List<Report> jobs = List.of(
                new Report("a", ACTIONS, a, "", "1"),
                new Report("b", ACTIONS, b, "", "2"),
                new Report("optional", ACTIONS, optional, "", "3"));
        CiObservation.Workflow workflow = new CiObservation.Workflow(
                1, "push", run.run.branch(), optional, "", Instant.EPOCH, jobs, /* createsJobsLate= */ false);
        run.recordState(
                run.computeState(new CiObservation(COMMIT, List.of(), List.of(workflow), Instant.EPOCH)), timeMs);
    }

    private String describeFinish() {
        return run.listCommands().stream()
                .filter(Command.FinishCiRun.class::isInstance)
                .map(Command.FinishCiRun.class::cast)
                .map(finish -> finish.report().result() + (finish.keepsSlot() ? ", keeps its slot" : ""))
                .findFirst()
                .orElse("");
    }
}
