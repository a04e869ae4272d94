package io.mergeq.worker.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.config.BuildConfig;
import io.mergeq.config.SandboxConfig;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.MergeFailure;
import io.mergeq.git.Git;
import io.mergeq.git.GitChange;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import io.mergeq.protocol.session.WorkerProblem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@RequiresSandbox
class CommandBuildExecutorTest {
    private final Path directory;
    private final TestRemote remote;
    private final String mainline;

    CommandBuildExecutorTest(@TempDir Path directory) throws IOException {
        this.directory = directory;
        this.remote = new TestRemote(directory);
        this.mainline = remote.resolveRevision(TestRemote.MAINLINE);
    }

    @Test
    void checkoutHoldsTheMainlineAtFundingAndTheChanges() throws IOException {
        GitChange first = remote.createBranch("first", Map.of("a", "1\n"));
        GitChange second = remote.createBranch("second", Map.of("b", "2\n"));
        remote.pushToMainline(Map.of("later", "3\n"));
        try (ExecutorFixture fixture = createFixture(
                "echo $MERGEQ_CHANGE_ID é *; git status -s; git log --format=%s; cat \"$MERGEQ_TARGETS_FILE\" >&2")) {
            ExecutorFixture.StartedBuild build = fixture.startBuild(mainline, first, second);

            assertThat(fixture.getLog(build))
                    .endsWith(
                            " + first + second\nsecond é README a b\nChange second\nChange first\nInitial commit\n//a:b\n//目标 c\nmergeq: passed\n");
            assertThat(build.awaitReport()).isEqualTo(BuildReport.of(BuildResult.PASSED));
        }
    }

    @Test
    void failedBuildNamesTheTargetsThatItWrote() throws IOException {
        try (ExecutorFixture fixture =
                createFixture("printf '//目标 c\\r\\n\\n//a:b\\n//a:b' >\"$MERGEQ_FAILED_TARGETS_FILE\"; exit 3")) {
            assertThat(fixture.startBuild(mainline).awaitReport())
                    .isEqualTo(new BuildReport(
                            BuildResult.FAILED, List.of("//目标 c", "//a:b"), "the command exited with status 3"));
        }
    }

    @Test
    void mergeConflictFailsWithoutATarget() throws IOException {
        GitChange first = remote.createBranch("first", Map.of("README", "1\n"));
        GitChange second = remote.createBranch("second", Map.of("README", "2\n"));
        try (ExecutorFixture fixture = createFixture("true")) {
            assertThat(fixture.startBuild(mainline, first, second).awaitReport())
                    .isEqualTo(new BuildReport(
                            BuildResult.FAILED,
                            List.of(),
                            "change second: merge conflict in README with change first",
                            new MergeFailure(new ChangeId("second"), FailureReason.MERGE_CONFLICT)));
        }
    }

    @Test
    void unusualPathsBinariesLinksAndModesAreCheckedOutExactly() throws IOException, InterruptedException {
        Path script = Files.writeString(directory.resolve("edit.sh"), """
                printf '\\000\\377\\r\\n' >'./-rf "it" 文件'
                ln -s /nonexistent/target 'a link'
                mv README 'READ ME' && chmod +x 'READ ME'
                """);
        assertThat(new ProcessBuilder("sh", "-e", script.toString())
                        .directory(remote.getCloneDirectory().toFile())
                        .start()
                        .waitFor())
                .isZero();
        GitChange change =
                new GitChange("unusual", remote.commitAndPush("unusual", "--amend '$(id)'"), List.of(mainline));
        try (ExecutorFixture fixture = createFixture(
                "od -An -tx1 './-rf \"it\" 文件' && readlink 'a link' && test -x 'READ ME' && test ! -e README")) {
            assertThat(fixture.startBuild(mainline).awaitReport().result()).isEqualTo(BuildResult.FAILED);
            assertThat(fixture.getLog(fixture.startBuild(mainline, change)))
                    .endsWith(" 00 ff 0d 0a\n/nonexistent/target\nmergeq: passed\n");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "echo x >README; echo '*' >.gitignore; mkdir out; git init -q out/nested",
                "git update-index --skip-worktree README; echo 'B test repository' >README",
                "mkdir -p out/a; touch out/a/b; chmod 0 out/a out README",
                "rm -rf .git README; ln -s .. .git; mkdir README",
                "cd ..; rm -rf checkout; ln -s build checkout",
                "echo damaged >../git/index"
            })
    void buildSeesNothingOfThePreviousBuild(String modification) throws IOException {
        // A sandbox would refuse the modifications outside the checkout.
        BuildConfig config = new BuildConfig(
                remote.getUrl(),
                "LC_ALL=C ls -A; cat README; " + modification,
                ExecutorFixture.LONG_DURATION,
                SandboxConfig.of(SandboxConfig.Type.NONE));
        try (ExecutorFixture fixture =
                new ExecutorFixture(directory.resolve("worker"), config, ExecutorFixture.LONG_DURATION)) {
            for (int index = 0; index < 2; index++) {
                assertThat(fixture.getLog(fixture.startBuild(mainline)))
                        .endsWith(mainline + "\n.git\nREADME\nA test repository\nmergeq: passed\n");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"git init -q source", "chmod a-w source"})
    void buildSeesNoEditOfATrackedDirectoryByThePreviousBuild(String modification) throws IOException {
        String commit = remote.pushToMainline(Map.of("source/file", "1\n"));
        try (ExecutorFixture fixture = createFixture("find source -perm -u+w; " + modification)) {
            for (int index = 0; index < 2; index++) {
                assertThat(fixture.getLog(fixture.startBuild(commit)))
                        .endsWith(commit + "\nsource\nsource/file\nmergeq: passed\n");
            }
        }
    }

    @Test
    void checkoutFollowsTheAttributesOfItsOwnTree() throws IOException {
        GitChange change = remote.createBranch("crlf", Map.of(".gitattributes", "README eol=crlf\n"));
        try (ExecutorFixture fixture = createFixture("cat README")) {
            assertThat(fixture.getLog(fixture.startBuild(mainline, change))).contains("repository\r\n");
            assertThat(fixture.getLog(fixture.startBuild(mainline))).contains("repository\n");
            assertThat(fixture.getLog(fixture.startBuild(mainline, change))).contains("repository\r\n");
        }
    }

    @Test
    void checkoutKeepsUnchangedFile() throws IOException {
        GitChange change = remote.createBranch("other", Map.of("source/file", "1\n"));
        try (ExecutorFixture fixture = createFixture("stat -c '%i %y' README")) {
            String firstStatus = fixture.getLog(fixture.startBuild(mainline, change))
                    .lines()
                    .toList()
                    .get(1);

            assertThat(fixture.getLog(fixture.startBuild(mainline))).contains(firstStatus);
        }
    }

    @Test
    void resultStartsANewLineOfTheLog() throws IOException {
        try (ExecutorFixture fixture = createFixture("printf done")) {
            assertThat(fixture.getLog(fixture.startBuild(mainline))).endsWith("\ndone\nmergeq: passed\n");
        }
    }

    @Test
    void treeThatCannotBeCheckedOutFailsAndLeavesTheCheckoutUsable() throws IOException {
        Git git = remote.getRemoteGit();
        String blob = git.runWithInput("text", "hash-object", "-w", "--stdin").getFirstLine();
        try (ExecutorFixture fixture = createFixture("true")) {
            for (String name : List.of(".git", "x".repeat(300))) {
                assertThat(fixture.startBuild(mainline).awaitReport().result()).isEqualTo(BuildResult.PASSED);
                BuildReport report = fixture.startBuild(writeCommit("100644 blob " + blob + "\t" + name))
                        .awaitReport();

                assertThat(report.result()).as(report.message()).isEqualTo(BuildResult.FAILED);
                assertThat(report.message()).startsWith("cannot check out the tree");
            }
        }
    }

    @Test
    void submoduleDirectoryIsEmptyInEveryBuild() throws IOException {
        String blob = remote.getRemoteGit()
                .runWithInput("", "hash-object", "-w", "--stdin")
                .getFirstLine();
        String commit = writeCommit("100644 blob " + blob + "\t.gitmodules\n160000 commit " + mainline + "\tmodule");
        try (ExecutorFixture fixture = createFixture("mkdir module/output")) {
            assertThat(fixture.startBuild(commit).awaitReport().result()).isEqualTo(BuildResult.PASSED);
            assertThat(fixture.startBuild(commit).awaitReport().result()).isEqualTo(BuildResult.PASSED);
        }
    }

    @Test
    void commandGetsOnlyListedVariablesAndNoRepositoryUrl() throws IOException {
        try (ExecutorFixture fixture = createFixture("env; git remote -v; grep -r remote.git .")) {
            String log = fixture.getLog(fixture.startBuild(mainline));

            assertThat(log).contains("\nPATH=").doesNotContain(remote.getUrl());
            assertThat(log.lines())
                    .allMatch(
                            line -> line.matches(
                                    "mergeq: .*|(PATH|HOME|USER|LOGNAME|SHELL|TMPDIR|TZ|LANG|LC_.*|JAVA_HOME|CI|CCACHE_REMOTE_STORAGE|MERGEQ_.*|PWD|SHLVL|_)=.*"));
        }
    }

    @Test
    void buildWaitsForAnUnavailableRemoteAndCanBeCancelledMeanwhile() throws IOException {
        Path moved = Files.move(Path.of(remote.getUrl()), directory.resolve("moved"));
        try (ExecutorFixture fixture = createFixture("true")) {
            ExecutorFixture.StartedBuild waiting = fixture.startBuild(mainline);
            ExecutorFixture.StartedBuild cancelled = fixture.startBuild(mainline);
            assertThatThrownBy(() -> waiting.report().get(500, TimeUnit.MILLISECONDS))
                    .isInstanceOf(TimeoutException.class);
            cancelled.control().cancelBuild();
            assertThat(cancelled.awaitReport().result()).isEqualTo(BuildResult.CANCELLED);

            Files.move(moved, Path.of(remote.getUrl()));
            assertThat(waiting.awaitReport().result()).isEqualTo(BuildResult.PASSED);
        }
    }

    @Test
    void workerCancelsABuildAfterTheFetchRetryTimeout() throws IOException {
        BuildConfig config =
                new BuildConfig(directory.resolve("missing").toString(), "true", ExecutorFixture.LONG_DURATION);
        try (ExecutorFixture fixture =
                new ExecutorFixture(directory.resolve("worker"), config, Duration.ofMillis(300))) {
            BuildReport report = fixture.startBuild(mainline).awaitReport();

            assertThat(report.result()).isEqualTo(BuildResult.CANCELLED);
            assertThat(report.message()).startsWith("cannot fetch from the repository");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"git upload-pack", "env -u GIT_PROTOCOL git upload-pack"})
    void commitThatALaggingMirrorLacksIsAProblemOfTheWorker(String uploadCommand) throws IOException {
        Path laggingMirror = directory.resolve("lagging.git");
        new Git(directory).runCommand("clone", "--mirror", "--no-local", remote.getUrl(), laggingMirror.toString());
        BuildConfig config = new BuildConfig(laggingMirror.toString(), "true", ExecutorFixture.LONG_DURATION);
        try (ExecutorFixture fixture = new ExecutorFixture(directory.resolve("worker"), config, Duration.ZERO)) {
            new Git(directory.resolve("worker/mirror.git"))
                    .runCommand("config", "remote.mergeq.uploadPack", uploadCommand);
            GitChange change = remote.createBranch("valid", Map.of("a", "1\n"));

            assertThat(fixture.startBuild(mainline, change).awaitReport().result())
                    .isEqualTo(BuildResult.CANCELLED);
            assertThat(fixture.startBuild(mainline).awaitReport().result()).isEqualTo(BuildResult.PASSED);
            assertThat(fixture.listProblems()).singleElement().satisfies(problem -> {
                assertThat(problem.kind()).isEqualTo(WorkerProblem.Kind.CANNOT_FETCH);
                assertThat(problem.message()).contains("check its replication", change.commit());
            });

            new Git(laggingMirror).runCommand("fetch");
            assertThat(fixture.startBuild(mainline, change).awaitReport().result())
                    .isEqualTo(BuildResult.PASSED);
            assertThat(fixture.listProblems()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void failureStatesWhetherTheSameMachinePassesTheRequestedCheck(boolean isMachineWorking) throws IOException {
        GitChange change = remote.createBranch("defect", Map.of("defect", "1\n"));
        try (ExecutorFixture fixture = createFixture(isMachineWorking
                + "; test ! -e defect; test -z \"$MERGEQ_CHANGE_ID\"; grep -qx checked \"$MERGEQ_TARGETS_FILE\"")) {
            fixture.setCheckTargets("checked");
            BuildReport report = fixture.startBuild(mainline, change).awaitReport();

            assertThat(report.result()).isEqualTo(BuildResult.FAILED);
            assertThat(report.hasPassedCheck()).isEqualTo(isMachineWorking);
        }
    }

    @Test
    void lossOnAMachineThatFailsTheRequestedCheckDoesNotCount() throws IOException {
        try (ExecutorFixture fixture = createFixture("exit 75")) {
            fixture.setCheckTargets("checked");

            assertThat(fixture.startBuild(mainline, remote.createBranch("valid", Map.of("a", "1")))
                            .awaitReport()
                            .result())
                    .isEqualTo(BuildResult.CANCELLED);
        }
    }

    private String writeCommit(String treeEntries) throws IOException {
        Git git = remote.getRemoteGit();
        String tree = git.runWithInput(treeEntries + "\n", "mktree").getFirstLine();
        String text = "tree " + tree + "\nauthor A <a@example.com> 0 +0000\ncommitter A <a@example.com> 0 +0000\n\n";
        return git.runWithInput(text, "hash-object", "-w", "-t", "commit", "--stdin")
                .getFirstLine();
    }

    private ExecutorFixture createFixture(String command) throws IOException {
        return new ExecutorFixture(
                directory.resolve("worker data"),
                new BuildConfig(remote.getUrl(), command, ExecutorFixture.LONG_DURATION),
                ExecutorFixture.LONG_DURATION);
    }
}
