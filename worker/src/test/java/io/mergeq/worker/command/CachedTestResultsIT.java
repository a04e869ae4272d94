package io.mergeq.worker.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.mergeq.config.BuildConfig;
import io.mergeq.config.SandboxConfig;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.git.GitChange;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each project has a test that passes while the file {@code service} exists, which no tool knows as an input. */
@RequiresSandbox
class CachedTestResultsIT {
    private static final String BAZEL_RULES = """
            def write_test(context):
                context.actions.write(context.outputs.executable, context.attr.script, is_executable = True)
            script_test = rule(write_test, test = True, attrs = {"script": attr.string()})
            def run_script(context):
                output = context.actions.declare_file(context.label.name + ".out")
                context.actions.run_shell(outputs = [output], command = context.attr.script + " >" + output.path)
                return DefaultInfo(files = depset([output]))
            script = rule(run_script, attrs = {"script": attr.string(), "deps": attr.label_list()})
            """;

    private static final Path RECIPE_DIRECTORY =
            Path.of("../recipes").toAbsolutePath().normalize();
    private static final String RECIPE_COMMAND =
            "echo '*' >\"$MERGEQ_TARGETS_FILE\"\n'" + RECIPE_DIRECTORY + "/bazel/build.sh'";

    private final Path directory;
    private final Path service;
    private final TestRemote remote;
    private final List<Path> readablePaths = new ArrayList<>();

    CachedTestResultsIT(@TempDir Path directory) throws IOException {
        this.directory = directory;
        this.service = Files.createFile(directory.resolve("service"));
        this.remote = new TestRemote(directory);
        readablePaths.add(service);
    }

    @Test
    void checkIgnoresTheStampFilesOfMake() throws Exception {
        findOutput("command -v make");
        remote.pushToMainline(Map.of("Makefile", "$(HOME)/tested: Makefile\n\ttest -e " + service + "\n\ttouch $@\n"));

        assertOnlyTheCheckFails("make");
    }

    @ParameterizedTest
    @ValueSource(strings = {"passed", ".tool/passed", ".cache/tool/passed"})
    void checkIgnoresTheTestResultsOfAnUnknownTool(String resultFile) throws Exception {
        assertOnlyTheCheckFails("""
                [ ! -e ~/%1$s ] || exit 0
                test -e %2$s
                install -D /dev/null ~/%1$s
                """.formatted(resultFile, service));
    }

    @ParameterizedTest
    @CsvSource({
        "true, known",
        "touch ~/unknown, known unknown known",
        "touch ~/unknown ~/.mergeq-checks-run-tests, known unknown"
    })
    void checkRunsAgainOnlyWithoutUnknownCachesAndKeepsThem(String command, String expectedFiles) throws Exception {
        String prefix = "cat ~/.cache/pip/name ~/unknown 2>/dev/null || true; mkdir -p ~/.cache/pip\n";
        String suffix = "\necho found-known >~/.cache/pip/name; [ ! -e ~/unknown ] || echo found-unknown >~/unknown";
        try (ExecutorFixture fixture = createFixture(prefix + command + suffix)) {
            String mainline = remote.resolveRevision(TestRemote.MAINLINE);
            runBuild(fixture, BuildKind.MAINLINE_CHECK, BuildResult.PASSED, mainline);
            for (int index = 0; index < 2; index++) {
                assertThat(fixture.getLog(fixture.startBuild(BuildKind.MAINLINE_CHECK, mainline))
                                .lines()
                                .filter(line -> line.startsWith("found-"))
                                .map(line -> line.replace("found-", "")))
                        .containsExactly(expectedFiles.split(" "));
            }
        }
    }

    @Test
    void checkIgnoresTheTestResultsOfBazel() throws Exception {
        String prefix = createBazelWorkspace("script_test(name = 'test', script = 'test -e " + service + "')");

        assertOnlyTheCheckFails(prefix + "bazel test //...");
    }

    @Test
    void checkIgnoresTheTestResultsOfGo() throws Exception {
        assumeInstalled("go");
        remote.pushToMainline(Map.of("go.mod", "module example\n", "service_test.go", """
                package example
                import ("os"; "testing")
                func TestService(t *testing.T) { if _, e := os.Stat("%s"); e != nil { t.Fatal(e) } }
                """.formatted(service)));

        assertOnlyTheCheckFails("GOFLAGS=-mod=mod\ngo build ./...\ngo test ./...");
    }

    @Test
    void checkIgnoresTheTestResultsOfGradle() throws Exception {
        assumeInstalled("gradle");
        remote.pushToMainline(Map.of(
                "settings.gradle",
                "",
                "build.gradle",
                """
                plugins { id 'java' }
                test {
                    def service = new File('%s')
                    if (it.hasProperty('failOnNoDiscoveredTests')) { failOnNoDiscoveredTests = false }
                    doFirst { assert service.exists() }
                }
                """.formatted(service),
                "src/test/java/Example.java",
                "class Example {}"));

        assertOnlyTheCheckFails("gradle --offline --build-cache test");
    }

    @Test
    void bazelRecipeReportsTheFailedTargets() throws Exception {
        String prefix = createBazelWorkspace("""
                script_test(name = 'passing', script = 'true')
                script_test(name = 'failing', script = 'false')
                script(name = 'built', script = 'true')
                script(name = 'broken', script = 'false')
                script(name = 'unresolved', script = 'true', deps = [':missing.c', '//a:missing'])
                """);
        String mainline = remote.pushToMainline(Map.of("a/BUILD", ""));

        try (ExecutorFixture fixture = createFixture(prefix + RECIPE_COMMAND)) {
            assertThat(runBuild(fixture, BuildKind.MAINLINE_CHECK, BuildResult.FAILED, mainline)
                            .failedTargets())
                    .containsExactly("//:broken", "//:failing", "//:unresolved");
        }
    }

    @Test
    void bazelRecipeReportsTheErrorLocations() throws Exception {
        String prefix = createBazelWorkspace("script(name = 'broken', script = 'echo a/x.c:1:5: error >&2; false')");
        String mainline = remote.resolveRevision(TestRemote.MAINLINE);
        GitChange cause = remote.createBranch("cause", Map.of("a/x.c", "text"));
        GitChange head = remote.createBranch("head", Map.of("a/y.c", "unrelated"));

        try (ExecutorFixture fixture = createFixture(prefix + RECIPE_COMMAND)) {
            assertThat(runBuild(fixture, BuildKind.SPECULATIVE, BuildResult.FAILED, mainline, cause, head)
                            .hintedChanges())
                    .containsExactly(new ChangeId("cause"));
        }
    }

    private void assertOnlyTheCheckFails(String command) throws IOException {
        try (ExecutorFixture fixture = createFixture(command)) {
            String mainline = remote.resolveRevision(TestRemote.MAINLINE);
            runBuild(fixture, BuildKind.MAINLINE_CHECK, BuildResult.PASSED, mainline);
            GitChange change = remote.createBranch("change", Map.of("file", "text"));
            runBuild(fixture, BuildKind.SPECULATIVE, BuildResult.PASSED, mainline, change);
            mainline = remote.pushToMainline(Map.of("file", "text"));
            Files.delete(service);

            GitChange later = remote.createBranch("later", Map.of("other", "text"));
            runBuild(fixture, BuildKind.SPECULATIVE, BuildResult.PASSED, mainline, later);
            runBuild(fixture, BuildKind.MAINLINE_CHECK, BuildResult.FAILED, mainline);
        }
    }

    private static BuildReport runBuild(
            ExecutorFixture fixture, BuildKind kind, BuildResult expected, String mainline, GitChange... changes) {
        ExecutorFixture.StartedBuild build = fixture.startBuild(kind, mainline, changes);
        assertThat(build.awaitReport().result()).as(fixture.getLog(build)).isEqualTo(expected);
        return build.awaitReport();
    }

    /** Returns the first lines of a command. The tools of conda-forge's Bazel run only in their default installation. */
    private String createBazelWorkspace(String rules) throws Exception {
        findOutput("command -v bazel");
        remote.pushToMainline(Map.of(
                "WORKSPACE",
                "",
                ".bazelrc",
                "common --noenable_bzlmod --experimental_repository_disable_download\n",
                "rules.bzl",
                BAZEL_RULES,
                "BUILD",
                "load('rules.bzl', 'script', 'script_test')\n" + rules));
        String installation = findOutput("bazel --batch --output_base='" + directory + "/output' info install_base");
        Path wrapper = Files.createDirectory(directory.resolve("bin")).resolve("bazel");
        Files.writeString(
                wrapper,
                "#!/bin/sh\nexec '%s' --install_base='%s' --output_user_root=\"$HOME/bazel\" \"$@\"\n"
                        .formatted(findOutput("command -v bazel"), installation));
        assertThat(wrapper.toFile().setExecutable(true)).isTrue();
        readablePaths.addAll(List.of(Path.of(installation), wrapper.getParent(), RECIPE_DIRECTORY));
        return "PATH='" + wrapper.getParent() + "':$PATH\n";
    }

    /** For a program that CI does not install. */
    private void assumeInstalled(String program) throws Exception {
        assumeTrue(!findOutput("command -v " + program + " || true").isEmpty(), program + " is not installed");
    }

    /** Skips the test if {@code command} fails, except in CI. */
    private String findOutput(String command) throws Exception {
        Process process = new ProcessBuilder("sh", "-c", command)
                .directory(remote.getCloneDirectory().toFile())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
        assumeTrue(process.waitFor() == 0 || "true".equals(System.getenv("CI")), command + " failed");
        return output;
    }

    private ExecutorFixture createFixture(String command) throws IOException {
        SandboxConfig sandbox =
                new SandboxConfig(SandboxConfig.Type.BUBBLEWRAP, readablePaths, List.of(), List.of(), Optional.empty());
        return new ExecutorFixture(
                directory.resolve("worker"),
                new BuildConfig(remote.getUrl(), command, ExecutorFixture.LONG_DURATION, sandbox),
                ExecutorFixture.LONG_DURATION);
    }
}
