package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.config.CiConfig;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.CiChecks;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueOverrides;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.state.Run;
import io.mergeq.git.Mirror;
import io.mergeq.git.landing.JobFile;
import io.mergeq.git.landing.LandingOptions;
import io.mergeq.git.landing.MainlineInspector;
import io.mergeq.git.targets.TargetAnalyzer;
import io.mergeq.planner.verdict.Failures;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JobFileTest {
    private static final String JOBS = "format: mergeq-jobs/1\njobs:\n  - {name: test, command: make}\n";

    private final LandingFixture queue;

    JobFileTest(@TempDir Path directory) throws IOException {
        queue = new LandingFixture(directory);
    }

    @Test
    void passedChangeBehindAnEditNeedsTheNewJobs() throws IOException {
        queue.submitChange("before", "x/file", "1");
        submitJobs("\uFEFF" + JOBS.replace("\n", "\r\n"));
        queue.submitChange("after", "z/file", "1");
        queue.runBuilds("before", "edit", "after");

        queue.runLander();
        queue.assertLanded("before", "edit");

        queue.fundBuild("after");
        assertThat(queue.getView().getLedger().getRuns())
                .extracting(run -> run.getSpec().job())
                .containsExactly("test");
        queue.runBuilds();
        queue.runLander();
        queue.assertLanded("before", "edit", "after");
    }

    @Test
    void requiresTheConfiguredChecksThatNoJobNames() throws IOException {
        CiConfig ci = new CiConfig(List.of("linux", "windows"), new CiConfig.Actions());
        queue.options = LandingOptions.fromConfig(RepositoryConfig.of("").withCi(Optional.of(ci)));
        queue.startLeader(queue.openMirror());
        queue.runLander();
        assertThat(queue.getView().getLedger().getJobs().getRequiredJobs())
                .containsExactly(new RequiredJob("ci", "", List.of(), List.of(), ci.checks()));

        queue.remote.pushToMainline(Map.of(JobFile.PATH, JOBS + "  - {name: ci, checks: [windows], targets: [x]}\n"));
        queue.runLander();

        assertThat(queue.getView().getLedger().getJobs().getRequiredJobs())
                .containsExactly(
                        new RequiredJob("test", "make", List.of(), List.of()),
                        new RequiredJob("ci", "", List.of(), List.of("x"), List.of("windows")),
                        new RequiredJob("team-ci", "", List.of(), List.of(), List.of("linux")));
    }

    @Test
    void requiresTheQueuesOwnBuildCommandBesideTheChecks() throws IOException {
        queue.applyCommand(new Control.SetQueue(
                QueueName.DEFAULT,
                QueueSettings.INITIAL.withOverrides(new QueueOverrides(null, null, "make", null)),
                "admin"));

        startLeaderWithChecks(1, "linux");

        assertThat(queue.getView().getLedger().getJobs().getRequiredJobs())
                .containsExactly(
                        new RequiredJob("ci", "", List.of(), List.of(), List.of("linux")),
                        new RequiredJob("build-command", "make", List.of(), List.of()));
    }

    @ParameterizedTest
    @CsvSource({"0, ''", "1, linux", "1, linux;macos;windows", "2, ''", "2, linux"})
    void leaderWithStaleChecksKeepsTheJobsAndReportsIt(long revision, String checks) throws IOException {
        startLeaderWithChecks(2, "linux;windows");
        List<RequiredJob> expectedJobs = queue.getView().getLedger().getJobs().getRequiredJobs();

        startLeaderWithChecks(revision, checks);

        assertThat(queue.getView().getLedger().getJobs().getRequiredJobs())
                .isNotEmpty()
                .isEqualTo(expectedJobs);
        assertThat(queue.getView().getMainline().getRemoteError())
                .contains("configuration is stale", "[linux, windows] at ci_revision 2", "ci_revision to 3");
    }

    @ParameterizedTest
    @CsvSource({"3, ''", "3, macos", "2, linux;macos;windows", "1, linux;windows"})
    void currentChecksTakeEffectAfterAStaleLeader(long revision, String checks) throws IOException {
        startLeaderWithChecks(2, "linux;windows");
        startLeaderWithChecks(0, "");

        startLeaderWithChecks(revision, checks);

        assertThat(queue.getView().getLedger().getJobs().getRequiredJobs())
                .flatExtracting(RequiredJob::checks)
                .isEqualTo(queue.options.getCiChecks().names());
        assertThat(queue.getView().getLedger().getCi().checks().revision()).isEqualTo(Math.max(2, revision));
        assertThat(queue.getView().getMainline().getRemoteError()).isNull();
    }

    @Test
    void checkThatIsRecordedBeforeThePushStopsTheLanding() throws IOException {
        queue.submitChange("a", "x/file", "text");
        queue.runBuilds("a");
        for (int stepCount = 0; stepCount < 100 && queue.getMainline().getIntent() == null; stepCount++) {
            queue.runStep();
        }
        assertThat(queue.getMainline().getIntent()).isNotNull();

        queue.applyCommand(new MainlineCommand.RecordCiChecks(new CiChecks(1, List.of("linux"))));
        IntStream.range(0, 5).forEach(index -> queue.runStep());

        assertThat(queue.getView().countPendingAndHeldChanges()).isOne();
        assertThat(queue.getMainline().getRemoteError()).contains("configuration is stale");
    }

    /** {@code checks} are separated by semicolons. Without any, the configuration has no CI. */
    private void startLeaderWithChecks(long revision, String checks) throws IOException {
        Optional<CiConfig> ci = checks.isEmpty()
                ? Optional.empty()
                : Optional.of(new CiConfig(List.of(checks.split(";")), new CiConfig.Actions()));
        queue.options =
                LandingOptions.fromConfig(RepositoryConfig.of("").withCi(ci)).withCiRevision(revision);
        queue.startLeader(queue.openMirror());
        assertThat(Stream.generate(queue::runStep).limit(100).allMatch(Lander.StepResult.CONTINUE::equals))
                .isFalse();
    }

    @Test
    void failsChangeThatAddsChecksToAQueueWithoutCi() throws IOException {
        submitJobs(JOBS + "  - {name: windows, checks: [windows]}\n");
        queue.runBuilds("edit");
        queue.runLander();

        queue.assertFailed("edit", FailureReason.INVALID_JOB_FILE, "the queue has no CI");
    }

    @ParameterizedTest
    @CsvSource({
        "'name: test, command: make', earlier job",
        "'name: lint, command: \"echo \\uD800\"', unpaired surrogate",
        "'name: lint', command: is required",
        "'name: lint, checks: []', command: is required",
        "'name: lint, checks: [a], command: lint', together with command",
        "'name: lint, checks: [a], labels: [arm]', together with command or labels",
        "'name: lint, command: lint, label: [a]', unknown field",
        "'name: lint, command: lint, targets: [//app/...]', prefix",
        "'name: lint, command: lint, targets: [x, typo]', matches no target",
        "'name: lint, command: lint, targets: [xy*]', matches no target"
    })
    void failsChangeThatMakesTheFileInvalid(String fields, String expectedText) throws IOException {
        submitJobs(JOBS + "  - {" + fields + "}\n");
        queue.runBuilds("edit");
        queue.runLander();

        queue.assertFailed("edit", FailureReason.INVALID_JOB_FILE, JobFile.PATH + ":4");
        queue.assertFailed("edit", FailureReason.INVALID_JOB_FILE, expectedText);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"\\UFFFFFFFF\"", "!!str%20 make"})
    void failsChangeWhoseFileMakesTheYamlLibraryThrow(String command) throws IOException {
        submitJobs(JOBS + "  - {name: lint, command: " + command + "}\n");
        queue.runBuilds("edit");
        queue.runLander();

        queue.assertFailed("edit", FailureReason.INVALID_JOB_FILE, "invalid YAML");
    }

    @Test
    void shadowModeValidatesTheFileOnlyInAMergeThatEditsIt() throws IOException {
        Mirror mirror = queue.openMirror();
        String tip = mirror.fetchMainline();
        String edit = queue.remote.pushToMainline(Map.of(JobFile.PATH, JOBS));
        String unrelated = queue.remote.pushToMainline(Map.of("x/file", "1"));
        mirror.fetchMainline();
        LandingRepository repository = new ShadowLandingRepository(
                mirror,
                new MainlineInspector(mirror, queue.createAnalyzer(mirror), queue.history::findChange),
                /* ciRevision= */ 0,
                () -> tip);

        assertThat(repository.countCommitsBeforeJobEdit(tip, List.of(unrelated)))
                .isZero();
        assertThat(repository.countCommitsBeforeJobEdit(edit, List.of(unrelated)))
                .isOne();
    }

    @Test
    void nothingLandsWhileADirectPushLeavesTheFileInvalid() throws IOException {
        queue.submitChange("change", "x/file", "1");
        queue.remote.pushToMainline(Map.of(JobFile.PATH, JOBS + "  - {name: lint}\n"));
        queue.runStep();
        queue.runBuilds("change");

        assertThat(queue.runStep()).isEqualTo(Lander.StepResult.BACK_OFF);
        assertThat(queue.getMainline().getRemoteError()).contains(JobFile.PATH + ":4");

        queue.remote.pushToMainline(Map.of(JobFile.PATH, JOBS));
        queue.runLander();
        queue.assertLanded();
        queue.runBuilds("change");
        queue.runLander();
        queue.assertLanded("change");
    }

    @Test
    void onlyARepairLandsWhileTheFileIsInvalid() throws IOException {
        queue.remote.pushToMainline(Map.of(JobFile.PATH, JOBS + "  - {name: lint}\n"));
        queue.runStep();
        queue.submitChange("other", "x/file", "1");
        submitJobs(JOBS);
        queue.runBuilds("other");
        assertThat(queue.runStep()).isEqualTo(Lander.StepResult.BACK_OFF);

        assertThat(queue.getMainline().getRemoteError()).contains("make it urgent");

        queue.applyCommand(new Control.SetChangeUrgent(new ChangeId("edit"), true, "admin"));
        queue.runBuilds("edit");
        queue.runLander();
        queue.assertLanded("edit");
    }

    /** An open bug: see journal/bugs/builds-known-k23-fix-of-jobs-cannot-land.md. */
    @Test
    void repairOfAJobThatNeverPassesIsBuiltWithItsOwnCommand() throws IOException {
        queue.remote.pushToMainline(Map.of(JobFile.PATH, JOBS.replace("make", "never-passes")));
        queue.runLander();
        submitJobs(JOBS);
        queue.fundBuild("edit");
        List<String> requests = queue.getView().getLedger().getRuns().stream()
                .filter(Run::hasJob)
                .map(run -> queue.machine.createBuildRequest(run).toString())
                .toList();

        assertThat(requests).isNotEmpty();
        assertThatThrownBy(() -> assertThat(requests).anyMatch(request -> !request.contains("never-passes")))
                .as("expected to fail")
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void jobAppliesToAllTargetsWhileTheMainlineLacksItsTarget() throws IOException {
        queue.remote.pushToMainline(Map.of(JobFile.PATH, JOBS + "  - {name: arm, command: make, targets: [x*, y]}\n"));
        queue.runLander();
        assertThat(listJobs("z")).containsExactly("test");

        String renamedTargets = LandingFixture.TARGETS.replace("name: y", "name: renamed");
        queue.submitChange(
                queue.remote.createBranch("rename", Map.of(TargetAnalyzer.TARGETS_FILE, renamedTargets)),
                ChangeSpec.ALL_TARGETS,
                null);
        queue.runBuilds("rename");
        queue.runLander();
        queue.assertLanded("rename");
        assertThat(listJobs("renamed")).containsExactly("test", "arm");

        queue.remote.pushToMainline(Map.of(TargetAnalyzer.TARGETS_FILE, LandingFixture.TARGETS));
        queue.runLander();
        assertThat(listJobs("z")).containsExactly("test");
    }

    private List<String> listJobs(String target) {
        return queue.getView().getLedger().getJobs().selectJobs(List.of(target)).stream()
                .map(RequiredJob::name)
                .toList();
    }

    @Test
    void changeBehindAnEditDoesNotFailOnTheOldJobs() throws IOException {
        submitJobs(JOBS);
        queue.submitChange("after", "z/file", "defect");
        queue.runBuilds("edit");
        for (int count = 0; count < Failures.MAX_MATCHING_FAILURES; count++) {
            queue.runBuilds("after");
        }

        queue.runLander();

        queue.assertLanded("edit");
        assertThat(queue.getChange("after").getConclusiveBuilds()).isEmpty();
    }

    private void submitJobs(String text) throws IOException {
        queue.submitChange(queue.remote.createBranch("edit", Map.of(JobFile.PATH, text)), ChangeSpec.ALL_TARGETS, null);
    }
}
