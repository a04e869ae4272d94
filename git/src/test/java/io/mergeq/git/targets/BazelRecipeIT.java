package io.mergeq.git.targets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.mergeq.config.RepositoryConfig;
import io.mergeq.config.SandboxConfig;
import io.mergeq.git.Mirror;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the scripts of {@code recipes/bazel} on a real workspace. It is skipped unless {@code bazel} is on the path. */
@RequiresSandbox
class BazelRecipeIT {
    private static final Path RECIPE_DIRECTORY =
            Path.of("../recipes/bazel").toAbsolutePath().normalize();

    /** The recipe must override each option of {@code query}. */
    private static final String BAZELRC = """
            common --noenable_bzlmod --experimental_repository_disable_download
            query --output=label_kind --null --consistent_labels --relative_locations --noxml:line_numbers
            query --noimplicit_deps --notool_deps --nonodep_deps --aspect_deps=off --universe_scope=@absent//...
            """;

    @TempDir
    Path directory;

    private TargetAnalyzer analyzer;

    private Mirror mirror;

    @BeforeEach
    void installBazelWrapper() throws Exception {
        assumeTrue(runShell(directory, "command -v bazel") == 0, "bazel is not on PATH");
        Path wrapper = Files.createDirectory(directory.resolve("bin")).resolve("bazel");
        Files.writeString(
                wrapper,
                "#!/bin/sh\nexec '%s' --output_user_root='%s' --max_idle_secs=60 \"$@\"\n"
                        .formatted(readOutput().strip(), directory.resolve("bazel")));
        assertThat(wrapper.toFile().setExecutable(true)).isTrue();
    }

    @AfterEach
    void stopBazelServers() throws Exception {
        if (Files.isDirectory(directory.resolve("clone"))) {
            runShell(directory.resolve("clone"), "bazel shutdown");
        }
    }

    @Test
    void findsAffectedTargets() throws IOException {
        TestRemote remote = createWorkspace();

        remote.createBranch("source", Map.of("lib/a.txt", "edited"));
        assertThat(analyzeBranch(remote, "source").targets()).containsExactly("//app:app", "//lib:lib");
        remote.createBranch("addition", Map.of("tool/new file.txt", "new"));
        assertThat(analyzeBranch(remote, "addition").targets()).containsExactly("//tool:tool");
        remote.createBranch("build-file", Map.of("lib/BUILD", formatRule("lib", "") + "# edited\n"));
        assertThat(analyzeBranch(remote, "build-file").targets()).containsExactly("//app:app", "//lib:lib");
        remote.checkOutRevision("main");
        Files.delete(remote.getCloneDirectory().resolve("lib/a.txt"));
        remote.commitAndPush("deletion", "Delete a source file");
        assertThat(analyzeBranch(remote, "deletion").targets()).containsExactly("//app:app", "//lib:lib");
        remote.createBranch("edge", Map.of("tool/BUILD.bazel", formatRule("tool", "'//lib:lib'")));
        assertThat(analyzeBranch(remote, "edge").edit().newInputs())
                .containsExactly(new Target("//tool:tool", List.of(), List.of("//lib:lib")));
        remote.createBranch("macro", Map.of("lib/macros.bzl", "VALUE = 1\n"));
        assertThat(analyzeBranch(remote, "macro").reason()).contains("has the path 'lib/macros.bzl'");
        remote.createBranch("invalid", Map.of("lib/BUILD", "unknown_rule()\n"));
        assertThat(analyzeBranch(remote, "invalid").reason()).contains("exited with status", "unknown_rule");
    }

    @Test
    void findsEdgesThatAreNoRuleInputs() throws Exception {
        TestRemote remote = createWorkspace();
        remote.pushToMainline(Map.ofEntries(
                Map.entry("WORKSPACE", "local_repository(name = 'vendor', path = 'vendor')\nTOOL = '@//named'\n"),
                Map.entry("named/BUILD", formatRule("named", "")),
                Map.entry("named/a.txt", ""),
                Map.entry("hidden/BUILD", formatRule("hidden", "")),
                Map.entry("hidden/a.txt", ""),
                Map.entry("vendor/tool/BUILD", formatRule("tool", "'@//hidden'")),
                Map.entry("implicit/BUILD", "load(':a.bzl', 'check')\ncheck(name = 'a')\n"),
                Map.entry(
                        "implicit/a.bzl",
                        "check = rule(lambda ctx: None, attrs = {'_tool': attr.label(default = '@vendor//tool')})\n"),
                Map.entry(".bazelrc", BAZELRC + "build --//flags:flag=//configured --aspects=//lint:a.bzl%lint\n"),
                Map.entry("lint/BUILD", formatRule("tool", "")),
                Map.entry("configured/a.txt", ""),
                Map.entry("compiler/a.txt", ""),
                Map.entry("lint/a.txt", ""),
                Map.entry("vendor/WORKSPACE", ""),
                Map.entry("vendor/BUILD", formatRule("lib", "'@//lib'")),
                Map.entry("indirect/BUILD", "filegroup(name = 'men\u00fc', srcs = ['@vendor//:lib'])\n"),
                Map.entry("configured/BUILD", formatRule("configured", "")),
                Map.entry("compiler/BUILD", formatRule("compiler", "")),
                Map.entry("access/BUILD", "package_group(name = 'users', includes = ['//teams:all_teams'])\n"),
                Map.entry("teams/BUILD", "package_group(name = 'all_teams')\n"),
                Map.entry("private/BUILD", "package(default_visibility = ['//access:users'])\nfilegroup(name = 'a')\n"),
                Map.entry("flags/BUILD", """
                        toolchain_type(name = 'type')
                        toolchain(name = 'toolchain', toolchain = '//compiler', toolchain_type = ':type')
                        """)));

        Map<String, String> expectedTargets = Map.of(
                "lib/a.txt", "//indirect:men\u00fc",
                "configured/a.txt", "//app:app",
                "compiler/a.txt", "//app:app",
                "lint/a.txt", "//app:app",
                "named/a.txt", "//app:app",
                "hidden/a.txt", "//implicit:a",
                "teams/BUILD", "//private:a");
        GraphUnion graph = readGraph();
        expectedTargets.forEach(
                (path, target) -> assertThat(graph.findTransitiveDependents(graph.findOwners(List.of(path))))
                        .as(path)
                        .contains(target));
    }

    @Test
    void findsTheInputsOfIncludedAndLoadedRepositoryFiles() throws Exception {
        createWorkspace()
                .writeFiles(Map.of(
                        "MODULE.bazel", "include('//tool:first.MODULE.bazel')\n",
                        "tool/first.MODULE.bazel", "include('//tool:second.MODULE.bazel')\n",
                        "tool/second.MODULE.bazel",
                                "LOCK = '//lib:a.txt'\nuse_extension('//tool:first.bzl', 'tools')\n",
                        "tool/first.bzl", "load(':second.bzl', 'LOCK')\n",
                        "tool/second.bzl", "LOCK = '//lib:b.txt'  # It is for //app.\n",
                        "app/a.txt", ""));

        GraphUnion graph = readGraph();

        // A file without an owner affects all targets.
        assertThat(graph.findOwners(List.of("lib/a.txt"))).isEmpty();
        assertThat(graph.findOwners(List.of("lib/b.txt"))).isEmpty();
        assertThat(graph.findTransitiveDependents(graph.findOwners(List.of("app/a.txt"))))
                .containsExactly("//app:app");
    }

    /** Breaks each file in turn, which fails the full build. A source is deleted, so that only a dependent rule fails. */
    @Test
    void buildOfAffectedTargetsFindsEveryBrokenFile() throws Exception {
        String check = "load('//:check.bzl', 'check')\ncheck(name = 'check', srcs = ['%s'], count = %d)\n";
        Map<String, String> files = Map.ofEntries(
                Map.entry("WORKSPACE", "local_repository(name = 'vendor', path = 'vendor')\n"),
                Map.entry(
                        ".bazelrc",
                        BAZELRC
                                + "build --//flags:flag=//configured --workspace_status_command='sh tool/status.txt'\n"),
                Map.entry("lib/BUILD", formatRule("lib", "")),
                Map.entry("lib/a.txt", ""),
                Map.entry("vendor/WORKSPACE", ""),
                Map.entry("vendor/BUILD", formatRule("lib", "'@//lib'")),
                Map.entry("vendor/a.txt", ""),
                Map.entry("app/BUILD", check.formatted("@vendor//:lib", 3)),
                Map.entry("configured/BUILD", formatRule("configured", "")),
                Map.entry("configured/a.txt", ""),
                Map.entry(
                        "flags/BUILD",
                        "label_flag(name = 'flag', build_setting_default = '//tool')\n" + check.formatted(":flag", 1)),
                Map.entry("tool/status.txt", ""),
                Map.entry("BUILD", ""),
                Map.entry("check.bzl", """
                        def check_count(ctx):
                            if len(ctx.files.srcs) != ctx.attr.count:
                                fail('a file is missing')
                        check = rule(check_count, attrs = {'srcs': attr.label_list(), 'count': attr.int()})
                        """));
        TestRemote remote = createWorkspace();
        remote.writeFiles(files);
        assertBuildStatus("*\n", 0);
        GraphUnion graph = readGraph();
        assertThat(graph.findOwners(List.of("tool/status.txt"))).isEmpty();

        for (String path : new TreeSet<>(files.keySet())) {
            remote.writeFiles(Map.of(path, "not valid"));
            if (path.endsWith(".txt")) {
                Files.delete(remote.getCloneDirectory().resolve(path));
            }
            Set<String> owners = graph.findOwners(List.of(path));
            // A file without an owner affects all targets.
            if (!owners.isEmpty()) {
                assertThat(runBuild(String.join("\n", graph.findTransitiveDependents(owners))))
                        .as(path)
                        .isNotZero();
            }
            remote.writeFiles(Map.of(path, files.get(path)));
        }
    }

    @Test
    void buildsOnlyListedTargetsThatExist() throws Exception {
        TestRemote remote = createWorkspace();
        remote.writeFiles(Map.of("tool/BUILD.bazel", formatRule("tool", "'missing.c'")));

        assertBuildStatus("//app:app\n//deleted:deleted\n", 0);
        assertBuildStatus("//deleted:deleted\n", 0);
        assertBuildStatus("//tool:tool\n", 1);
        assertBuildStatus("*\n", 1);
        assertThat(readOutput()).contains("missing.c");
    }

    @Test
    void buildsARuleWhoseNameIsNotAscii() throws Exception {
        TestRemote remote = createWorkspace();
        remote.writeFiles(Map.of("tool/BUILD.bazel", formatRule("men\u00fc", "")));
        assertBuildStatus("//tool:men\u00fc\n", 0);
        remote.writeFiles(Map.of("tool/BUILD.bazel", formatRule("men\u00fc", "'missing.c'")));
        assertBuildStatus("//tool:men\u00fc\n", 1);
    }

    @Test
    void skipsOnlyManualAndIncompatibleTargets() throws Exception {
        createWorkspace().writeFiles(Map.of("tool/BUILD.bazel", """
                filegroup(name = 'manual', srcs = ['missing.c'], tags = ['a', 'manual'])
                filegroup(name = 'automatic', srcs = ['missing.c'], tags = ['no-manual-setup'])
                constraint_setting(name = 'device')
                constraint_value(name = 'phone', constraint_setting = ':device')
                filegroup(name = 'incompatible', srcs = ['missing.c'], target_compatible_with = [':phone'])
                """));

        assertBuildStatus("//tool:manual\n", 0);
        assertBuildStatus("//tool:automatic\n", 1);
        assertBuildStatus("//tool:incompatible\n", 0);
    }

    @Test
    void buildsAndTestsWhatBazelSelectsForAllRules() throws Exception {
        createWorkspace()
                .writeFiles(Map.of(
                        ".bazelrc",
                        BAZELRC + "test --build_manual_tests --noincompatible_sandbox_hermetic_tmp\n",
                        "tool/rules.bzl",
                        """
                        def write_test(context):
                            context.actions.write(context.outputs.executable, 'false', is_executable = True)
                            return [DefaultInfo(runfiles = context.runfiles(context.files.data))]
                        failing_test = rule(write_test, test = True, attrs = {'data': attr.label_list(allow_files = True)})
                        """,
                        "c#/BUILD",
                        formatRule("cart", "") + formatRule("cart#unit", "'missing.c'"),
                        "unrun/BUILD",
                        "load('//tool:rules.bzl', 'failing_test')\nfailing_test(name = 'test', tags = ['manual'])",
                        "tool/BUILD.bazel",
                        """
                        load('rules.bzl', 'failing_test')
                        filegroup(name = 'cart')
                        filegroup(name = 'cart#unit', srcs = ['missing.c'])
                        failing_test(name = 'member', tags = ['manual'])
                        test_suite(name = 'suite', tests = [':member'])
                        """,
                        "unbuilt/BUILD",
                        "load('//tool:rules.bzl', 'failing_test')\n"
                                + "failing_test(name = 'test', data = ['missing.c'], tags = ['manual'])"));

        assertBuildStatus("//tool:cart\n//unrun:test\n", 0);
        assertBuildStatus("//tool:cart#unit\n", 1);
        assertBuildStatus("//c#:cart#unit\n", 1);
        assertThat(readOutput()).contains("missing.c");
        assertBuildStatus("//unbuilt:test\n", 1);
        assertThat(runBuild("//tool:member\n")).as(readOutput()).isNotZero();
        assertThat(runBuild("//tool:suite\n")).as(readOutput()).isNotZero();
    }

    @Test
    void loadedFileAffectsAllTargets() throws Exception {
        createWorkspace()
                .writeFiles(Map.of(
                        ".bazelrc", BAZELRC + "common --experimental_enable_scl_dialect\n",
                        "config/BUILD", "filegroup(name = 'srcs', srcs = glob(['**']))",
                        "config/versions.scl", "VERSION = '1'",
                        "config/notes.txt", "",
                        "tool/BUILD.bazel", "load('//config:versions.scl', 'VERSION')\nfilegroup(name = VERSION)"));

        GraphUnion graph = readGraph();

        assertThat(graph.findOwners(List.of("config/versions.scl"))).isEmpty();
        assertThat(graph.findOwners(List.of("config/notes.txt"))).containsExactly("//config:srcs");
    }

    @Test
    void findsTargetThatReadsEditThroughSymbolicLink() throws IOException {
        TestRemote remote = createWorkspace();
        Files.createSymbolicLink(remote.getCloneDirectory().resolve("tool/link.txt"), Path.of("../lib/a.txt"));
        remote.commitAndPush("main", "Add a link");
        remote.createBranch("source", Map.of("lib/a.txt", "edited"));

        assertThat(analyzeBranch(remote, "source").targets()).containsExactly("//app:app", "//lib:lib", "//tool:tool");
    }

    private GraphUnion readGraph() throws Exception {
        assertThat(runShell(directory.resolve("clone"), "'" + RECIPE_DIRECTORY + "/print_targets.py' 2>/dev/null"))
                .isZero();
        return new GraphUnion(List.of(GraphParser.parseGraph("output", readOutput(), path -> true)));
    }

    private void assertBuildStatus(String targets, int expectedStatus) throws Exception {
        assertThat(runBuild(targets)).as(readOutput()).isEqualTo(expectedStatus);
    }

    private int runBuild(String targets) throws Exception {
        Path file = Files.writeString(directory.resolve("targets"), targets);
        return runShell(
                directory.resolve("clone"), "MERGEQ_TARGETS_FILE='" + file + "' '" + RECIPE_DIRECTORY + "/build.sh'");
    }

    private TestRemote createWorkspace() throws IOException {
        TestRemote remote = new TestRemote(directory);
        remote.pushToMainline(Map.of(
                "WORKSPACE",
                "",
                ".bazelrc",
                BAZELRC,
                "lib/BUILD",
                formatRule("lib", ""),
                "lib/a.txt",
                "a",
                "lib/b.txt",
                "b",
                "app/BUILD",
                formatRule("app", "'//lib:lib'"),
                "tool/BUILD.bazel",
                formatRule("tool", "")));
        return remote;
    }

    private static String formatRule(String name, String inputs) {
        return "filegroup(name = '%s', srcs = glob(['*.txt'], allow_empty = True) + [%s], visibility = ['//visibility:public'])\n"
                .formatted(name, inputs);
    }

    private TargetImpact analyzeBranch(TestRemote remote, String branch) throws IOException {
        if (analyzer == null) {
            mirror = Mirror.open(directory.resolve("coordinator/mirror"), remote.getUrl());
            String command = addWrapperToPath("'" + RECIPE_DIRECTORY + "/print_targets.py'");
            SandboxConfig sandbox = new SandboxConfig(
                    SandboxConfig.DEFAULT.type(),
                    List.of(RECIPE_DIRECTORY.getParent()),
                    List.of(directory),
                    List.of(),
                    Optional.empty());
            analyzer = TargetAnalyzer.create(
                    mirror,
                    new RepositoryConfig(remote.getUrl(), Optional.of(command), Duration.ofMinutes(5))
                            .withSandbox(sandbox));
        }
        String commit = remote.resolveRevision(branch);
        mirror.fetchCommits(List.of(commit));
        return analyzer.analyzeDiff(remote.resolveRevision("main"), commit).computeImpact(Map.of(), Integer.MAX_VALUE);
    }

    private String addWrapperToPath(String command) {
        return "PATH='" + directory.resolve("bin") + "':$PATH; " + command;
    }

    private int runShell(Path workingDirectory, String command) throws Exception {
        return new ProcessBuilder("sh", "-c", addWrapperToPath(command))
                .directory(workingDirectory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("output").toFile())
                .start()
                .waitFor();
    }

    private String readOutput() throws IOException {
        return Files.readString(directory.resolve("output"));
    }
}
