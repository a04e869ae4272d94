package io.mergeq.worker.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.mergeq.config.BuildConfig;
import io.mergeq.config.SandboxConfig;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.git.GitChange;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import io.mergeq.sandbox.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each change adds a script that is named after it, and a build runs the script of its head. */
@RequiresSandbox
class BuildIsolationTest {
    private static final String LIST_HOME = "cd; find . -mindepth 1 -printf '%y %m %p %l\\n' | sort; grep -r . | sort";

    private final Path dataDirectory;
    private final TestRemote remote;
    private String mainline;
    private ExecutorFixture fixture;
    private int changeCount;

    private record Change(GitChange branch, Map<String, String> files) {}

    BuildIsolationTest(@TempDir Path directory) throws IOException {
        dataDirectory = directory.resolve("worker: a, b");
        remote = new TestRemote(directory);
        mainline = remote.pushToMainline(Map.of("lib/file", "text\n"));
        fixture = createFixture();
    }

    @AfterEach
    void closeFixture() {
        fixture.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            touch ~/skip-tests                        | test ! -e ~/skip-tests
            git config --global core.bare true        | test -z "$(git config --global core.bare)"
            echo changed >~/landed                    | grep -x text ~/landed
            rm ~/landed                               | test -e ~/landed
            chmod 000 ~                               | touch ~/file
            touch /tmp/a /var/tmp/a /dev/shm/a        | test ! -e /tmp/a -a ! -e /var/tmp/a -a ! -e /dev/shm/a
            touch ../a ../build/a ../../a 2>&-; true  | test ! -e ../a -a ! -e ../build/a -a ! -e ../../a
            mkfifo lib/pipe                           | test ! -e lib/pipe
            chmod a-w lib/file                        | test -w lib/file
            chmod 1777 lib                            | test ! -k lib
            """)
    void unlandedChangeLeavesNothingForAnother(String firstScript, String secondScript) throws IOException {
        buildAndLand("echo text >~/landed");

        runBuild(createChange(firstScript));
        runBuild(createChange(secondScript));
    }

    /** The first two builds make {@code lib} older than the scan threshold, so that git must detect the modifications. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            chmod a-w lib/file                                                | test -w lib/file
            cp -p lib/file copy; echo edit >lib/file; touch -r copy lib/file  | grep -x text lib/file
            mkfifo lib/pipe                                                   | test ! -e lib/pipe
            """)
    void modificationInAnOldDirectoryDoesNotSurvive(String firstScript, String secondScript) throws IOException {
        runBuild(createChange("sleep 2"));
        runBuild(createChange("sleep 1"));

        runBuild(createChange(firstScript));
        runBuild(createChange(secondScript));
    }

    /** The second value is the default access control list {@code u::---,g::---,o::---}. */
    @ParameterizedTest
    @CsvSource({"user.name, 61", "system.posix_acl_default, 0200000001000000ffffffff04000000ffffffff20000000ffffffff"})
    void extendedAttributeOfADirectoryDoesNotSurvive(String name, String hexValue) throws Exception {
        assumeTrue(
                new ProcessBuilder("sh", "-c", "command -v python3").start().waitFor() == 0,
                "python3 is not installed");
        runBuild(createChange("python3 -c 'import os; os.setxattr(\"lib\", \"%s\", bytes.fromhex(\"%s\"))'"
                .formatted(name, hexValue)));

        assertThat(runBuild(createChange("python3 -c 'import os; print(os.listxattr(\"lib\"))'")))
                .doesNotContain(name);
    }

    @Test
    void failedBuildLeavesNothingEvenIfItsChangeLands() throws IOException {
        Change flaky = createChange("touch ~/partial; false");
        assertThat(fixture.startBuild(mainline, flaky.branch()).awaitReport().result())
                .isEqualTo(BuildResult.FAILED);
        landChange(flaky);

        runBuild(createChange("test ! -e ~/partial"));
    }

    @Test
    void changeOverTheDiffLimitIsBuiltWithoutAListOfItsFiles() throws IOException {
        buildAndLand("touch ~/small");
        String prefix = ("d".repeat(199) + "/").repeat(10);
        Map<String, String> files = new HashMap<>(Map.of("wide", "touch ~/wide\n"));
        for (int index = 0; index <= BuildCommits.MAX_DIFF_BYTES / prefix.length(); index++) {
            files.put(prefix + index, "");
        }
        Change wide = new Change(remote.createBranch("wide", files), files);
        Change failing = createChange("cp \"$MERGEQ_TARGETS_FILE\" \"$MERGEQ_FAILED_TARGETS_FILE\"; false");

        runBuild(wide);
        assertThat(fixture.startBuild(mainline, wide.branch(), failing.branch()).awaitReport())
                .isEqualTo(new BuildReport(BuildResult.FAILED, List.of(), "the command exited with status 1"));
        runBuild(createChange("test ! -e ~/wide -a ! -e " + prefix));
        landChange(wide);
        buildAndLand("test -e ~/small -a ! -e ~/wide -a -e " + prefix + "0; touch ~/later");
        runBuild(createChange("test -e ~/later"));
    }

    @Test
    void furtherBuildOfAHeadDoesNotSeeItsEarlierBuild() throws IOException {
        Change dependency = createChange("true");
        Change head = createChange("mkdir ~/test-result");

        runBuild(dependency, head);
        runBuild(dependency, head);
    }

    @Test
    void buildSeesTheFilesOfItsDependenciesOnly() throws IOException {
        Change rejected = createChange("touch ~/rejected");
        Change dependent = createChange("test -e ~/rejected; touch ~/dependent");
        runBuild(rejected);
        runBuild(rejected, dependent);
        landChange(dependent);

        runBuild(createChange("test ! -e ~/rejected -a ! -e ~/dependent"));
    }

    @Test
    void laterLayerSurvivesTheLandingOfItsDependency() throws IOException {
        Change first = createChange("touch ~/first");
        Change second = createChange("touch ~/second");
        runBuild(first);
        runBuild(first, second);
        landChange(first);
        runBuild(createChange("test -e ~/first -a ! -e ~/second"));
        landChange(second);

        runBuild(createChange("test -e ~/first -a -e ~/second"));
    }

    @Test
    void nextBuildSeesExactlyTheHomeDirectoryThatALandedBuildLeft() throws IOException {
        buildAndLand("cd; mkdir -p kept/a replaced/a deleted/a to-file read-only;"
                + " for name in kept/a/b kept/c replaced/a/b to-directory read-only/a; do echo 1 >$name; done;"
                + " chmod 555 read-only; ln -s kept link");
        String expected = buildAndLand("cd; rm -r replaced deleted to-file to-directory kept/c link;"
                + " mkdir -p replaced/b to-directory link/a; echo 2 | tee -a to-file kept/a/b read-only/a >link/a/b;"
                + " echo 3 >$(printf 'kept/\\377'); chmod 700 kept/a; ln -s /missing dangling; " + LIST_HOME);

        assertThat(runBuild(createChange(LIST_HOME))).contains("./replaced/b").isEqualTo(expected);
    }

    @Test
    void cacheSurvivesARestartButNotAReboot() throws IOException {
        buildAndLand("touch ~/landed");
        runBuild(createChange("touch ~/unlanded"));
        fixture.close();
        fixture = createFixture();
        runBuild(createChange("test -e ~/landed -a ! -e ~/unlanded"));

        Files.writeString(dataDirectory.resolve("caches/v1/0/boot-id"), "an earlier boot");
        runBuild(createChange("test ! -e ~/landed"));
    }

    @Test
    void cacheOfRelease04IsDeleted() throws IOException {
        buildAndLand("touch ~/copied");
        runBuild(createChange("test -e ~/copied"));

        Files.writeString(dataDirectory.resolve("caches/v1/0/boot-id"), FileTrees.readBootId());
        runBuild(createChange("test ! -e ~/copied"));
    }

    @Test
    void concurrentBuildSeesNoFileOfAnotherSlot() throws Exception {
        buildAndLand("echo text >~/landed");
        ExecutorFixture.StartedBuild running = fixture.startBuild(
                mainline,
                createChange("echo changed >~/landed; touch written; sleep 600").branch());
        ExecutorFixture.waitUntil("the write", () -> Files.exists(dataDirectory.resolve("builds/0/checkout/written")));

        runBuild(createChange("test ! -e ~/landed"));
        running.control().cancelBuild();
        assertThat(running.awaitReport().result()).isEqualTo(BuildResult.CANCELLED);
        runBuild(createChange("grep -x text ~/landed"));
    }

    @Test
    void slotsShareCompilerCacheEntriesOfLandedCodeAndRunningDependencies() throws Exception {
        assumeTrue(
                new ProcessBuilder("sh", "-c", "command -v ccache").start().waitFor() == 0
                        || "true".equals(System.getenv("CI")),
                "ccache is not installed");
        Change landed = createChange(formatCompilation("landed") + "touch ~/other");
        Change failed = createChange(formatCompilation("failed") + "false");
        Change dependency = createChange(formatCompilation("dependency") + "touch started; sleep 600");
        runBuild(landed);
        runBuild(createChange(formatCompilation("rejected")));
        assertThat(fixture.startBuild(mainline, failed.branch()).awaitReport().result())
                .isEqualTo(BuildResult.FAILED);
        ExecutorFixture.StartedBuild firstSlot = fixture.startBuild(mainline, dependency.branch());
        ExecutorFixture.waitUntil("the start", () -> Files.exists(dataDirectory.resolve("builds/0/checkout/started")));
        landChange(landed);
        landChange(failed);

        String listHits =
                "test ! -e ~/other; for name in landed failed rejected dependency; do export CCACHE_STATSLOG=/tmp/$name; "
                        + formatCompilation("$name") + "grep -q cache_miss /tmp/$name || echo $name; done; "
                        + "for path in ../../../caches/v1/exchange/*; do [ ! -w \"$path\" ] || echo writable; done";
        assertThat(runBuild(dependency, createChange(listHits)))
                .isEqualTo("\nlanded\ndependency\nwritable\nmergeq: passed\n");
        assertThat(runBuild(createChange(listHits))).isEqualTo("\nlanded\nwritable\nmergeq: passed\n");
        firstSlot.control().cancelBuild();
        assertThat(firstSlot.awaitReport().result()).isEqualTo(BuildResult.CANCELLED);
    }

    @Test
    void rejectedChangesUseBoundedSpace() throws IOException {
        for (int index = 0; index < 12; index++) {
            runBuild(createChange("touch ~/file"));
        }

        try (var entries = Files.list(dataDirectory.resolve("caches/v1/0"))) {
            assertThat(entries.filter(entry -> Files.exists(entry.resolve("upper/file"))))
                    .hasSize(9);
        }
    }

    @Test
    void logAndReportHaveNoConfiguredValue() throws IOException {
        ExecutorFixture.StartedBuild build = fixture.startBuild(
                mainline,
                createChange("env; echo \"a $TOKEN\" >\"$MERGEQ_FAILED_TARGETS_FILE\"; false")
                        .branch());

        assertThat(fixture.getLog(build)).contains("TOKEN=$TOKEN\n").doesNotContain("registry-password");
        assertThat(build.awaitReport().failedTargets()).isEmpty();
    }

    @Test
    void failedTargetKeepsANameThatContainsAConfiguredValue() throws IOException {
        ExecutorFixture.StartedBuild build = fixture.startBuild(
                mainline,
                createChange("cp \"$MERGEQ_TARGETS_FILE\" \"$MERGEQ_FAILED_TARGETS_FILE\"; false")
                        .branch());

        assertThat(build.awaitReport().failedTargets()).containsExactly("//a:b", "//目标 c");
    }

    private static String formatCompilation(String name) {
        return "echo \"int %1$s;\" >%1$s.c; ccache gcc -c %1$s.c; ".formatted(name);
    }

    private Change createChange(String script) throws IOException {
        String name = "change-" + changeCount++;
        Map<String, String> files = Map.of(name, "# " + name + "\n" + script + "\n");
        return new Change(remote.createBranch(name, files), files);
    }

    private void landChange(Change change) throws IOException {
        mainline = remote.pushToMainline(change.files());
    }

    private String buildAndLand(String script) throws IOException {
        Change change = createChange(script);
        String output = runBuild(change);
        landChange(change);
        return output;
    }

    /** Asserts that the build passes, and returns its log without the first line. */
    private String runBuild(Change... changes) {
        ExecutorFixture.StartedBuild build = fixture.startBuild(
                mainline, List.of(changes).stream().map(Change::branch).toArray(GitChange[]::new));
        String log = fixture.getLog(build);
        assertThat(build.awaitReport().result()).as(log).isEqualTo(BuildResult.PASSED);
        return log.substring(log.indexOf('\n'));
    }

    private ExecutorFixture createFixture() throws IOException {
        SandboxConfig sandbox = new SandboxConfig(
                SandboxConfig.Type.BUBBLEWRAP,
                List.of(),
                List.of(),
                List.of("TOKEN=registry-password", "COMPONENT=目标"),
                Optional.empty());
        return new ExecutorFixture(
                dataDirectory,
                new BuildConfig(remote.getUrl(), "sh -e \"$MERGEQ_CHANGE_ID\"", ExecutorFixture.LONG_DURATION, sandbox),
                ExecutorFixture.LONG_DURATION);
    }
}
