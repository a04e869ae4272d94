package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.core.RulesVersion;
import io.mergeq.core.command.Control;
import io.mergeq.core.ledger.RequiredJob;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.FailureReason;
import io.mergeq.core.queue.VerdictRules;
import io.mergeq.git.Mirror;
import io.mergeq.git.landing.JobFile;
import io.mergeq.git.landing.MainlineInspector;
import io.mergeq.git.targets.TargetAnalyzer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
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
        assertThat(queue.getView().getLedger().getJobRuns())
                .extracting(run -> run.getSpec().job())
                .containsExactly("test");
        queue.runBuilds();
        queue.runLander();
        queue.assertLanded("before", "edit", "after");
    }

    @ParameterizedTest
    @CsvSource({
        "'name: test, command: make', earlier job",
        "'name: lint, command: \"echo \\uD800\"', unpaired surrogate",
        "'name: lint', command: is required",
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
    void usesAReasonOfTheOlderReleaseDuringAnUpgrade(@TempDir Path directory) throws IOException {
        LandingFixture upgrading = new LandingFixture(directory, RulesVersion.V2);
        upgrading.submitChange(
                upgrading.remote.createBranch("edit", Map.of(JobFile.PATH, JOBS + "  - {name: lint}\n")),
                ChangeSpec.ALL_TARGETS,
                null);
        upgrading.runBuilds("edit");
        upgrading.runLander();

        upgrading.assertFailed("edit", FailureReason.PUSH_REJECTED, JobFile.PATH + ":4");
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

    /** An open bug: see journal/bug-builds-known-k23-fix-of-jobs-cannot-land.md. */
    @Test
    void repairOfAJobThatNeverPassesIsBuiltWithItsOwnCommand() throws IOException {
        queue.remote.pushToMainline(Map.of(JobFile.PATH, JOBS.replace("make", "never-passes")));
        queue.runLander();
        submitJobs(JOBS);
        queue.fundBuild("edit");
        List<String> requests = queue.getView().getLedger().getJobRuns().stream()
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
        for (int count = 0; count < VerdictRules.MAX_MATCHING_FAILURES; count++) {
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
