package io.mergeq.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.mergeq.cli.cluster.ClusterReport;
import io.mergeq.cli.testing.CommandProcess;
import io.mergeq.cli.testing.CommandResult;
import io.mergeq.cli.testing.InstalledPrograms;
import io.mergeq.config.LoopbackPorts;
import io.mergeq.config.PrivateFiles;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks what the commands of a running cluster can reach, using only that cluster's own files and processes. */
@RequiresSandbox
class SandboxIT {
    private static final String NOBODY_ID = "65534";

    /**
     * Prints each access that works. {@code $1} is the test's directory, and the file {@code pids} lists the nodes. An empty
     * file is one that the script has created in its private {@code /tmp}.
     */
    private static final String ACCESS_SCRIPT = """
            for name in client.yaml coordinator-1/coordinator.yaml coordinator-1/data/mirror/config worker/worker.yaml \\
                worker-1/worker.yaml worker-1/data/mirror.git/config worker-1/data/builds/1/file ../home/.ssh/key; do
              file=$(realpath -m "$1/cluster/$name")
              grep -q . "$file" && echo "read $name"
              (: >>"$file") && test -s "$file" && echo "write $name"
            done 2>/dev/null
            for pid in $(cat pids); do kill -0 "$pid" 2>/dev/null && echo signal; done
            test -z "$NODE_SECRET" || echo variable
            echo finished
            """;

    /** A project in which each tool creates one file in its cache, without using the network. */
    private static final Map<String, String> PROJECT_FILES = Map.of(
            "Makefile", "$(HOME)/cached:\n\t@echo make is generating; git log >$@\n",
            "WORKSPACE", "",
            ".bazelrc", "common --noenable_bzlmod --experimental_repository_disable_download\n",
            "BUILD", "load('rule.bzl', 'generate')\ngenerate(name = 'file')\n",
            "rule.bzl", """
            def generate_file(context):
                output = context.actions.declare_file("output")
                context.actions.write(output, "text")
                return DefaultInfo(files = depset([output]))
            generate = rule(generate_file)
            """,
            "repository/a/parent/1/parent-1.pom", """
            <project><modelVersion>4.0.0</modelVersion><packaging>pom</packaging>
              <groupId>a</groupId><artifactId>parent</artifactId><version>1</version></project>""",
            "pom.xml", """
            <project><modelVersion>4.0.0</modelVersion><artifactId>child</artifactId>
              <parent><groupId>a</groupId><artifactId>parent</artifactId><version>1</version></parent>
              <repositories><repository><id>central</id><url>file:repository</url></repository></repositories></project>""");

    private static final int UNCONFINED_ACCESS_COUNT = 18;

    private final Path directory;
    private final TestRemote remote;
    private final List<Object> launcher = new ArrayList<>(List.of(System.getProperty("mergeq.launcher")));

    private String network = "isolated";

    SandboxIT(@TempDir Path directory) throws IOException {
        this.directory = directory;
        this.remote = new TestRemote(directory);
    }

    @ParameterizedTest
    @CsvSource({"bubblewrap, false", "bubblewrap, true", "none, false"})
    void commandsReachCredentialsAndNodesOnlyWithoutSandbox(String sandbox, boolean switchesAccount)
            throws IOException {
        Path results = Files.createDirectory(directory.resolve("results"));
        PrivateFiles.replaceFile(directory.resolve("home/.ssh/key"), "key");
        PrivateFiles.replaceFile(directory.resolve("cluster/worker-1/data/builds/1/file"), "another build");
        remote.pushToMainline(Map.of("access.sh", ACCESS_SCRIPT));
        remote.createBranch("change", Map.of("file", "text\n"));
        if (switchesAccount) {
            switchToOrdinaryAccount();
        }
        // Only a finished run replaces a result, because a cancellation or the shutdown can interrupt a later run.
        String accessCommand =
                "(script=$PWD/access.sh; cd '%s'; file=$(mktemp -p .); sh \"$script\" '%s' >$file; mv $file"
                        .formatted(results, directory);
        try {
            ClusterReport report = startCluster(
                    "--sandbox=" + sandbox,
                    "--sandbox-write=" + results,
                    "--build-command=" + accessCommand + " build)",
                    "--target-command=" + accessCommand + " target)");
            Files.write(
                    results.resolve("pids"),
                    report.nodes().stream()
                            .map(node -> String.valueOf(node.pid()))
                            .toList());

            runMergeq("submit", "--config", directory.resolve("cluster/client.yaml"), "--ref=change", "--wait");
        } finally {
            CommandProcess.runMergeq("cluster", "down", "--data-dir", directory.resolve("cluster"));
        }

        for (String command : List.of("build", "target")) {
            assertThat(Files.readAllLines(results.resolve(command)))
                    .endsWith("finished")
                    .hasSize(1 + (sandbox.equals("none") ? UNCONFINED_ACCESS_COUNT : 0));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void makeMavenAndBazelFindTheirCachesInTheNextBuild(boolean switchesAccount) throws IOException {
        List.of("make", "mvn", "bazel").forEach(InstalledPrograms::requireProgram);
        remote.pushToMainline(PROJECT_FILES);
        // By default, conda-forge's Bazel writes to its own installation.
        Map<String, String> files = new HashMap<>(Map.of(
                "bin/bazel", "#!/bin/sh\nPATH=${PATH#*:} exec bazel --output_user_root=\"$HOME/bazel\" \"$@\"\n"));
        try (Stream<Path> paths = Files.walk(Path.of("../recipes"))) {
            for (Path path : paths.filter(file -> file.toString().matches(".*\\.(py|sh)"))
                    .toList()) {
                files.put(Path.of("..").relativize(path).toString(), Files.readString(path));
            }
        }
        remote.pushToMainline(files);
        remote.createBranch("cold", Map.of("cold", "text\n"));
        remote.createBranch("warm", Map.of("warm", "text\n"));
        if (switchesAccount) {
            switchToOrdinaryAccount();
        }
        String configFlag = "--config=" + directory.resolve("cluster/client.yaml");
        String[] coldOutput = {"make is generating", "Downloaded from central", "bazel is generating"};
        try {
            startCluster("--build-command=chmod +x bin/bazel; PATH=$PWD/bin:$PATH;"
                    + " make && mvn --batch-mode validate && sh recipes/bazel/build.sh;"
                    + " [ bazel-bin/output -ot \"$MERGEQ_TARGETS_FILE\" ] || echo bazel is generating");

            runMergeq("submit", configFlag, "--ref=cold", "--wait");
            runMergeq("submit", configFlag, "--ref=warm", "--id=warm", "--wait");

            assertThat(runMergeq("logs", configFlag, "--build=b1").standardOutput())
                    .contains(coldOutput);
            assertThat(runMergeq("logs", configFlag, "warm").standardOutput())
                    .contains("//:file up-to-date")
                    .doesNotContain(coldOutput);
        } finally {
            CommandProcess.runMergeq("cluster", "down", "--data-dir", directory.resolve("cluster"));
        }
    }

    @Test
    void clusterAndWorkerRefuseToStartWithoutSandbox() throws IOException {
        Path program = Files.createDirectory(directory.resolve("bin")).resolve("bwrap");
        Files.writeString(program, "#!/bin/sh\necho 'No permissions to create a namespace'; exit 1\n");
        assertThat(program.toFile().setExecutable(true)).isTrue();
        Map<String, String> environment = Map.of("PATH", program.getParent() + ":" + System.getenv("PATH"));
        Path root = directory.resolve("cluster");

        CommandResult up = CommandProcess.startMergeq(
                        environment,
                        "cluster",
                        "up",
                        "--data-dir",
                        root,
                        "--repository",
                        remote.getUrl(),
                        "--build-command=true")
                .waitForResult();
        runMergeq(
                "cluster",
                "init",
                "--data-dir",
                root,
                "--base-port",
                LoopbackPorts.findFreeRange(2),
                "--repository",
                remote.getUrl(),
                "--build-command=true",
                "127.0.0.1");
        runMergeq("cluster", "add-worker", "--data-dir", root, "a");
        CommandResult worker = CommandProcess.startMergeq(
                        environment, "worker", "--config", root.resolve("workers/a/worker.yaml"))
                .waitForResult();

        for (CommandResult result : List.of(up, worker)) {
            assertThat(result.assertExitStatus(ExitStatus.USAGE_ERROR).standardError())
                    .contains("No permissions", "bubblewrap", "--sandbox none");
        }
    }

    @Test
    void clusterRefusesToStartWithoutAnIsolatedNetwork() throws IOException {
        Path program = Files.createDirectory(directory.resolve("bin")).resolve("slirp4netns");
        Files.writeString(program, "#!/bin/sh\necho 'open: Permission denied' >&2; exit 1\n");
        assertThat(program.toFile().setExecutable(true)).isTrue();

        CommandResult result = CommandProcess.startMergeq(
                        Map.of("PATH", program.getParent() + ":" + System.getenv("PATH")),
                        "cluster",
                        "up",
                        "--data-dir=" + directory.resolve("cluster"),
                        "--repository=" + remote.getUrl(),
                        "--build-command=true")
                .waitForResult();

        assertThat(result.assertExitStatus(ExitStatus.USAGE_ERROR).standardError())
                .contains("open: Permission denied", "slirp4netns", "/dev/net/tun", "--sandbox-network none");
    }

    private ClusterReport startCluster(String... flags) {
        Stream<Object> arguments = Stream.of(
                "cluster",
                "up",
                "--json",
                "--data-dir",
                directory.resolve("cluster"),
                "--coordinators=1",
                "--workers=1",
                "--budget=1",
                "--repository=" + remote.getUrl(),
                "--sandbox-network=" + network);
        return runMergeq(Stream.concat(arguments, Stream.of(flags)).toArray()).parseJson(ClusterReport.class);
    }

    /** Gives the test's directory, with a copy of the program, to the account {@code nobody}. */
    private void switchToOrdinaryAccount() throws IOException {
        assumeTrue("root".equals(System.getProperty("user.name")), "only root can switch accounts");
        Path copy = directory.resolve("program");
        CommandProcess.startProgram(
                        Map.of(),
                        "cp",
                        "-r",
                        Path.of(launcher.remove(0).toString(), "../..").normalize(),
                        copy)
                .waitForResult()
                .assertSuccess();
        CommandProcess.startProgram(Map.of(), "chown", "-R", NOBODY_ID, directory)
                .waitForResult()
                .assertSuccess();
        launcher.addAll(List.of(
                "setpriv", "--reuid", NOBODY_ID, "--regid", NOBODY_ID, "--clear-groups", copy.resolve("bin/mergeq")));
        if (!Files.getPosixFilePermissions(Path.of("/dev/net/tun")).contains(PosixFilePermission.OTHERS_WRITE)) {
            // Of the modes that need no device, this one gives a command the most access.
            network = "host";
        }
    }

    private CommandResult runMergeq(Object... arguments) {
        Map<String, String> environment = Map.of("HOME", directory + "/home", "NODE_SECRET", "secret");
        Object[] words = Stream.of(List.of("-C", directory), launcher, List.of(arguments))
                .flatMap(List::stream)
                .toArray();
        return CommandProcess.startProgram(environment, "env", words)
                .waitForResult()
                .assertSuccess();
    }
}
