package io.mergeq.worker.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.mergeq.sandbox.SecretMask;
import java.io.BufferedReader;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;

/** Runs the command of one build under a {@link Watchdog}. */
final class WatchdogClient {
    /**
     * Starts the watchdog with the marker {@code $0}. The shell stays as its parent and kills the marked processes if the
     * watchdog is killed, which covers a signal to every JVM of the machine, the worker included.
     */
    private static final String LAUNCH_SCRIPT = """
            (ulimit -S -x "$0" && exec "$@") || for _ in 1 2 3; do
              files=$(grep -ls "^Max file locks  *$0 " /proc/[0-9]*/limits)
              kill -KILL ${files//[^0-9]/ } 2>/dev/null
            done""";

    private static final Pattern WATCHDOG_VARIABLE = Pattern.compile("PATH|LANG|LC_[A-Z]+");
    private static final List<String> JVM_OPTIONS = List.of(
            "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData", "-Xms4m", "-Xmx64m", "-Xlog:disable");
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    /** How long after a cancellation or the timeout the worker kills a watchdog that has not answered. */
    private static final Duration RESPONSE_TIMEOUT = Watchdog.TERMINATION_TIMEOUT.plusSeconds(25);

    /** Bounds the wait for the end of the output, whose pipe a process outside the build may have received. */
    private static final long OUTPUT_TIMEOUT_MS = 5_000;

    private final Executor threads;
    private final Duration timeout;

    WatchdogClient(Executor threads, Duration timeout) {
        this.threads = threads;
        this.timeout = timeout;
    }

    /** Starts a watchdog for one command in {@code workspace}. The JVM's start can then overlap the checkout. */
    Session startWatchdog(Workspace workspace) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(createCommandLine(workspace.getMarker()));
        builder.environment()
                .keySet()
                .removeIf(name -> !WATCHDOG_VARIABLE.matcher(name).matches());
        return new Session(workspace, builder.start());
    }

    /** One watchdog process. When {@link #close} returns, no process of the build is left. */
    final class Session implements AutoCloseable {
        private final Workspace workspace;
        private final Process process;
        private CompletableFuture<Void> output = CompletableFuture.allOf();
        private boolean hasTreeEnded;
        private boolean isClosed;

        private Session(Workspace workspace, Process process) {
            this.workspace = workspace;
            this.process = process;
        }

        /** Runs the script of the workspace, and closes this session. */
        CommandOutcome runCommand(Map<String, String> environment, BuildControl control, OutputStream log)
                throws IOException, InterruptedException {
            try {
                WatchedCommand command = createCommand(workspace, environment);
                output = CompletableFuture.runAsync(() -> copyOutput(process, workspace.getSecretMask(), log), threads);
                // The message can exceed the pipe's capacity, and a watchdog that hangs must not block this thread.
                threads.execute(() -> sendCommand(process, command));
                CommandOutcome outcome = superviseWatchdog(process, control, System::nanoTime);
                hasTreeEnded = !control.isAborted();
                if (outcome.cause() == CommandOutcome.Cause.EXITED
                        && outcome.exitStatus() != 0
                        && Files.notExists(workspace.getStartFile())) {
                    throw new IOException("the sandbox did not start; the build's log has its error");
                }
                return outcome;
            } finally {
                close();
            }
        }

        @Override
        public void close() {
            if (isClosed) {
                return;
            }
            isClosed = true;
            if (!hasTreeEnded) {
                // The shell goes first, so that it cannot kill the next build with this marker.
                process.toHandle().destroyForcibly();
                workspace.getMarker().killProcesses();
            }
            // This ends a watchdog that did not have its marker yet.
            new PrintStream(process.getOutputStream(), false, UTF_8).close();
            output.completeOnTimeout(null, OUTPUT_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                    .join();
            process.destroyForcibly();
        }
    }

    /** {@code nanoClock} measures how long the watchdog takes to respond. */
    CommandOutcome superviseWatchdog(Process process, BuildControl control, LongSupplier nanoClock)
            throws IOException, InterruptedException {
        BufferedReader responses = process.inputReader(UTF_8);
        // A PrintStream ignores write errors, which only mean that the watchdog has exited.
        PrintStream instructions = new PrintStream(process.getOutputStream(), true, UTF_8);
        CompletableFuture<String> ready = CompletableFuture.supplyAsync(() -> readResponse(responses), threads);
        CompletableFuture<CommandOutcome> outcome =
                ready.thenApplyAsync(unused -> CommandOutcome.parseLine(readResponse(responses)), threads);
        control.signalOnCompletion(ready);
        control.signalOnCompletion(outcome);
        Deadline commandDeadline = Deadline.after(timeout);
        Duration remainingTime = RESPONSE_TIMEOUT;
        while (!outcome.isDone()) {
            if (control.isAborted()) {
                return CommandOutcome.of(CommandOutcome.Cause.LEASE_ENDED);
            }
            boolean isStopRequested = control.isStopRequested();
            if (!isStopRequested && !commandDeadline.hasPassed()) {
                remainingTime = RESPONSE_TIMEOUT;
            }
            if (remainingTime.isNegative()) {
                throw new IOException(
                        "the watchdog did not stop the command in " + RESPONSE_TIMEOUT.toSeconds() + " s");
            }
            // Only a watchdog that already has its marker may start the command: a restarted worker then finds it.
            if (ready.isDone()) {
                if (isStopRequested) {
                    instructions.println(Watchdog.CANCEL);
                }
                instructions.println(control.getKillAtNs());
            }
            long pollStartNs = nanoClock.getAsLong();
            control.awaitSignal(POLL_INTERVAL);
            // A pause of this process must not count against the watchdog.
            remainingTime =
                    remainingTime.minusNanos(Math.min(nanoClock.getAsLong() - pollStartNs, POLL_INTERVAL.toNanos()));
        }
        try {
            return outcome.get();
        } catch (ExecutionException e) {
            throw new IOException("the watchdog exited without a result", e);
        }
    }

    private List<String> createCommandLine(ProcessMarker marker) {
        String limit = Long.toString(marker.minLimit());
        // In a session of its own, the watchdog is not stopped or killed together with the worker's process group.
        List<String> command = new ArrayList<>(List.of("setsid", "bash", "-c", LAUNCH_SCRIPT, limit));
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(JVM_OPTIONS);
        command.addAll(
                List.of("-cp", getClassPath(), Watchdog.class.getName(), limit, Long.toString(timeout.toMillis())));
        return command;
    }

    private static WatchedCommand createCommand(Workspace workspace, Map<String, String> environment)
            throws IOException {
        Map<String, String> variables = new HashMap<>(workspace.getSandboxEnvironment());
        variables.putAll(environment);
        return new WatchedCommand(
                workspace.getCheckoutDirectory().toString(),
                workspace.getScriptFile().toString(),
                workspace.getStartFile().toString(),
                workspace.createSandboxPrefix(),
                variables);
    }

    private static void sendCommand(Process process, WatchedCommand command) {
        try {
            command.writeTo(new DataOutputStream(process.getOutputStream()));
        } catch (IOException ignored) {
            // The watchdog has exited, which superviseWatchdog reports.
        }
    }

    private static String getClassPath() {
        return Path.of(URI.create(Watchdog.class
                        .getProtectionDomain()
                        .getCodeSource()
                        .getLocation()
                        .toString()))
                .toString();
    }

    private static String readResponse(BufferedReader responses) {
        return responses.lines().findFirst().orElseThrow();
    }

    private static void copyOutput(Process process, SecretMask mask, OutputStream log) {
        try {
            mask.copyMasked(process.getErrorStream(), log);
        } catch (IOException ignored) {
            // The stream was closed after the build had ended.
        }
    }
}
