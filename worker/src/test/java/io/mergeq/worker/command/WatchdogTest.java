package io.mergeq.worker.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.mergeq.config.BuildConfig;
import io.mergeq.config.SandboxConfig;
import io.mergeq.core.model.BuildResult;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Finds a build's processes by their command line, independently of the marker that the watchdog uses. */
@ParameterizedClass
@EnumSource(SandboxConfig.Type.class)
@RequiresSandbox
class WatchdogTest {
    private static final int DESCENDANT_COUNT = 3;

    private final SandboxConfig.Type sandboxType;
    private final Path directory;
    private final TestRemote remote;
    private final String mainline;
    private final String sleepCommand;

    /** Starts a child, a child in another process group, and an orphan with its own session and no environment. */
    private final String spawnCommand;

    private final List<Process> workers = new ArrayList<>();

    WatchdogTest(SandboxConfig.Type sandboxType, @TempDir Path directory) throws IOException {
        this.sandboxType = sandboxType;
        this.directory = directory;
        remote = new TestRemote(directory);
        mainline = remote.resolveRevision(TestRemote.MAINLINE);
        sleepCommand = "sleep 300." + Integer.toUnsignedString(directory.hashCode());
        spawnCommand =
                "SLEEP || : & bash -c 'set -m; SLEEP || : &'; (cd /; env -i setsid SLEEP >/dev/null 2>&1 || : &); "
                        .replace("SLEEP", sleepCommand);
    }

    @AfterEach
    void killWorkers() {
        workers.forEach(worker -> worker.destroyForcibly().onExit().join());
    }

    @Test
    void passedBuildLeavesNoProcess() throws IOException {
        try (ExecutorFixture fixture = createFixture(spawnCommand + "sleep 0.2", ExecutorFixture.LONG_DURATION)) {
            assertThat(fixture.startBuild(mainline).awaitReport().result()).isEqualTo(BuildResult.PASSED);
            assertThat(countBuildProcesses()).isZero();
        }
    }

    @Test
    void buildThatNeverEndsAndIgnoresSigtermFailsAtItsTimeout() throws IOException {
        try (ExecutorFixture fixture =
                createFixture("trap '' TERM; echo started; " + spawnCommand + "wait", Duration.ofSeconds(1))) {
            ExecutorFixture.StartedBuild build = fixture.startBuild(mainline);

            assertThat(build.awaitReport().result()).isEqualTo(BuildResult.FAILED);
            assertThat(countBuildProcesses()).isZero();
            assertThat(fixture.getLog(build))
                    .endsWith("started\nmergeq: failed: the command exceeded its timeout of 1s\n");
        }
    }

    @Test
    void cancellationEndsOnlyItsOwnTreeAndIsNeverAPass() throws IOException, InterruptedException {
        try (ExecutorFixture fixture = createFixture(
                "trap 'echo cleanup; exit 0' TERM; " + spawnCommand + "while :; do sleep 1; done",
                ExecutorFixture.LONG_DURATION)) {
            ExecutorFixture.StartedBuild cancelled = fixture.startBuild(mainline);
            ExecutorFixture.StartedBuild aborted = fixture.startBuild(mainline);
            awaitProcessCount(2 * DESCENDANT_COUNT);

            cancelled.control().cancelBuild();
            assertThat(cancelled.awaitReport().result()).isEqualTo(BuildResult.CANCELLED);
            assertThat(countBuildProcesses()).isEqualTo(DESCENDANT_COUNT);
            assertThat(fixture.getLog(cancelled)).contains("cleanup");

            aborted.control().abortBuild();
            assertThat(aborted.awaitReport().result()).isEqualTo(BuildResult.LOST);
            assertThat(countBuildProcesses()).isZero();
        }
    }

    @Test
    void cancellationLetsAChildCleanUpAfterItsParentHasEnded() throws IOException, InterruptedException {
        try (ExecutorFixture fixture = createFixture(
                "(trap 'sleep 0.3; echo cleanup' TERM; " + spawnCommand + "wait) & wait",
                ExecutorFixture.LONG_DURATION)) {
            ExecutorFixture.StartedBuild build = fixture.startBuild(mainline);
            awaitProcessCount(DESCENDANT_COUNT);

            build.control().cancelBuild();

            assertThat(fixture.getLog(build)).contains("cleanup");
        }
    }

    @Test
    void commandStartsWithoutABlockedSignal() throws IOException {
        try (ExecutorFixture fixture = createFixture("grep SigBlk /proc/self/status", ExecutorFixture.LONG_DURATION)) {
            assertThat(fixture.getLog(fixture.startBuild(mainline))).containsPattern("SigBlk:\\s+0+\n");
        }
    }

    @Test
    void commandIsTheFirstVictimIfMemoryRunsOut() throws IOException {
        try (ExecutorFixture fixture = createFixture("cat /proc/self/oom_score_adj", ExecutorFixture.LONG_DURATION)) {
            assertThat(fixture.getLog(fixture.startBuild(mainline))).endsWith("\n1000\nmergeq: passed\n");
        }
    }

    @Test
    void buildThatKillsItsProcessGroupFails() throws IOException {
        try (ExecutorFixture fixture = createFixture(spawnCommand + "kill -KILL 0", ExecutorFixture.LONG_DURATION)) {
            assertThat(fixture.startBuild(mainline).awaitReport().message())
                    .isEqualTo("the command exited with status 137");
            assertThat(countBuildProcesses()).isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"KILL", "STOP"})
    void treeEndsWithoutItsWorker(String signal) throws IOException, InterruptedException {
        sendSignal(signal, List.of(startWorkerProcess().toHandle()));

        awaitProcessCount(0);
    }

    @Test
    void treeEndsWhenTheWorkerAndTheWatchdogAreKilledTogether() throws IOException, InterruptedException {
        Process worker = startWorkerProcess();
        List<ProcessHandle> jvms = Stream.concat(
                        worker.children().flatMap(ProcessHandle::children), Stream.of(worker.toHandle()))
                .toList();
        assertThat(jvms).hasSize(2);
        sendSignal("STOP", jvms);
        sendSignal("KILL", jvms);

        awaitProcessCount(0);
    }

    @Test
    void restartedWorkerKillsTheBuildsOfItsPredecessor() throws IOException, InterruptedException {
        Process worker = startWorkerProcess();
        ProcessHandle shell = worker.children().findFirst().orElseThrow();
        List<ProcessHandle> supervisors = List.of(shell.children().findFirst().orElseThrow(), shell, worker.toHandle());
        sendSignal("STOP", supervisors);
        sendSignal("KILL", supervisors);
        worker.waitFor();
        // A sandbox ends with its watchdog.
        awaitProcessCount(sandboxType == SandboxConfig.Type.NONE ? DESCENDANT_COUNT : 0);

        createFixture("true", ExecutorFixture.LONG_DURATION).close();
        assertThat(countBuildProcesses()).isZero();
    }

    /** A suspension advances only the uptime. The sandbox cannot mount its own {@code /proc} once a file covers a part of it. */
    @Test
    void treeEndsAfterASuspensionThatOutlastsTheLease() throws IOException, InterruptedException {
        assumeThat(sandboxType).isEqualTo(SandboxConfig.Type.NONE);
        Path uptime = Files.writeString(directory.resolve("uptime"), "0.00 0.00\n");
        String script = "mount --bind \"$0\" /proc/uptime && exec \"$@\"";
        Process worker = startWorkerProcess(
                ExecutorFixture.LONG_DURATION,
                List.of("unshare", "--map-root-user", "--mount", "sh", "-c", script, uptime.toString()));
        sendSignal("STOP", List.of(worker.toHandle()));

        Files.writeString(
                uptime, Duration.ofNanos(System.nanoTime()).plusHours(1).toSeconds() + ".00 0.00\n");

        awaitProcessCount(0);
    }

    private Process startWorkerProcess() throws IOException, InterruptedException {
        return startWorkerProcess(Duration.ofSeconds(3), List.of());
    }

    private Process startWorkerProcess(Duration lease, List<String> prefix) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(prefix);
        command.addAll(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                ExecutorFixture.class.getName(),
                directory.resolve("worker").toString(),
                remote.getUrl(),
                spawnCommand + "wait",
                mainline,
                sandboxType.toString(),
                Long.toString(lease.toSeconds())));
        Process worker = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("worker.log").toFile())
                .start();
        workers.add(worker);
        awaitProcessCount(DESCENDANT_COUNT);
        return worker;
    }

    private static void sendSignal(String signal, List<ProcessHandle> processes)
            throws IOException, InterruptedException {
        for (ProcessHandle process : processes) {
            assertThat(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid())
                            .start()
                            .waitFor())
                    .isZero();
        }
    }

    private void awaitProcessCount(int expectedCount) throws InterruptedException {
        ExecutorFixture.waitUntil(expectedCount + " build processes run", () -> countBuildProcesses() == expectedCount);
    }

    private long countBuildProcesses() {
        return ProcessHandle.allProcesses()
                .filter(process -> process.info().commandLine().orElse("").endsWith("/" + sleepCommand))
                .count();
    }

    private ExecutorFixture createFixture(String command, Duration timeout) throws IOException {
        return new ExecutorFixture(
                directory.resolve("worker"),
                new BuildConfig(remote.getUrl(), command, timeout, SandboxConfig.of(sandboxType)),
                ExecutorFixture.LONG_DURATION);
    }
}
