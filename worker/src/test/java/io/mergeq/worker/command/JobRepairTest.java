package io.mergeq.worker.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.config.BuildConfig;
import io.mergeq.config.SandboxConfig;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.git.GitChange;
import io.mergeq.git.landing.JobFile;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@RequiresSandbox
class JobRepairTest {
    @ParameterizedTest
    @CsvSource({
        "false, test, true, old, PASSED",
        "false, renamed, true, old, PASSED",
        "false, test, exit 2, old, FAILED",
        "false, test, true, edited, FAILED",
        "test -z $MERGEQ_CHANGE_ID, renamed, true, old, FAILED",
        "git diff --quiet origin/main, test, true, old, FAILED",
        "shopt -s lastpipe; false && true; true, test, true, edited, PASSED",
        "shopt -s lastpipe; false && true; true, test, shopt -s lastpipe; false && true; true, edited, CANCELLED"
    })
    void passesOnlyARepairOfAJobThatIsRefusedOrFailsWithoutIt(
            String oldCommand,
            String newName,
            String newCommand,
            String otherContent,
            BuildResult expectedResult,
            @TempDir Path directory)
            throws IOException {
        TestRemote remote = new TestRemote(directory);
        remote.pushToMainline(Map.of(JobFile.PATH, formatJobs("test", oldCommand), "other", "old"));
        GitChange change = remote.createBranch(
                "fix", Map.of(JobFile.PATH, formatJobs(newName, newCommand), "other", otherContent));
        RequiredJob job = new RequiredJob("test", oldCommand, List.of(), List.of());
        BuildConfig config = new BuildConfig(remote.getUrl(), "true", ExecutorFixture.LONG_DURATION);

        try (ExecutorFixture fixture = new ExecutorFixture(directory.resolve("worker"), config, Duration.ZERO)) {
            assertThat(fixture.startJob(job, BuildKind.SPECULATIVE, remote.resolveRevision("main"), change)
                            .awaitReport()
                            .result())
                    .isEqualTo(expectedResult);

            fixture.setGroupMembers("fix");
            assertThat(fixture.startJob(job, BuildKind.PROBE, remote.resolveRevision("main"), change)
                            .awaitReport()
                            .result())
                    .as("an overloaded queue first tests the change in a probe")
                    .isEqualTo(expectedResult);
        }
    }

    @Test
    void jobThatFailsOnlyOnThisWorkerCannotBeReplaced(@TempDir Path directory) throws IOException {
        TestRemote remote = new TestRemote(directory);
        String mainline = remote.pushToMainline(Map.of(JobFile.PATH, formatJobs("test", "false")));
        GitChange change = remote.createBranch("edit", Map.of(JobFile.PATH, formatJobs("test", "true")));
        RequiredJob job = new RequiredJob("test", "false", List.of(), List.of());
        BuildConfig config = new BuildConfig(remote.getUrl(), "true", ExecutorFixture.LONG_DURATION);
        try (ExecutorFixture fixture = new ExecutorFixture(directory.resolve("worker"), config, Duration.ZERO)) {
            fixture.forbidJobRepair();

            assertThat(fixture.getLog(fixture.startJob(job, BuildKind.SPECULATIVE, mainline, change)))
                    .contains("on another worker", "mergeq: lost");
        }
    }

    @Test
    void workerWithoutACommandRunsOnlyJobs(@TempDir Path directory) throws IOException {
        TestRemote remote = new TestRemote(directory);
        GitChange change = remote.createBranch("change", Map.of("file", "new"));
        BuildConfig config = new BuildConfig(
                remote.getUrl(),
                Optional.empty(),
                ExecutorFixture.LONG_DURATION,
                SandboxConfig.DEFAULT,
                Optional.empty());
        RequiredJob job = new RequiredJob("test", "true", List.of(), List.of());

        try (ExecutorFixture fixture = new ExecutorFixture(directory.resolve("worker"), config, Duration.ZERO)) {
            String tip = remote.resolveRevision("main");
            assertThat(fixture.startJob(job, BuildKind.SPECULATIVE, tip, change)
                            .awaitReport()
                            .result())
                    .isEqualTo(BuildResult.PASSED);
            assertThat(fixture.startJob(null, BuildKind.SPECULATIVE, tip, change)
                            .awaitReport()
                            .result())
                    .isEqualTo(BuildResult.LOST);
        }
    }

    private static String formatJobs(String name, String command) {
        return "{format: mergeq-jobs/1, jobs: [{name: %s, command: '%s'}]}".formatted(name, command);
    }
}
