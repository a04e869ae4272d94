package io.mergeq.worker.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.mergeq.sandbox.SecretMask;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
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

    /** Runs the script of {@code workspace}. When this method returns or throws, no process of the build is left. */
    CommandOutcome runCommand(
            Workspace workspace, Map<String, String> environment, BuildControl control, OutputStream log)
            throws IOException, InterruptedException {
        ProcessBuilder builder = new ProcessBuilder(createCommandLine(workspace));
        builder.environment()
                .keySet()
                .removeIf(name -> !WATCHDOG_VARIABLE.matcher(name).matches());
        for (Map<String, String> variables : List.of(workspace.getSandboxEnvironment(), environment)) {
            variables.forEach((name, value) -> builder.environment().put(Watchdog.VARIABLE_PREFIX + name, value));
        }
        Process process = builder.start();
        CompletableFuture<Void> output =
                CompletableFuture.runAsync(() -> copyOutput(process, workspace.getSecretMask(), log), threads);
        boolean treeEnded = false;
        try {
            CommandOutcome outcome = superviseWatchdog(process, control, System::nanoTime);
            treeEnded = !control.isAborted();
            if (outcome.cause() == CommandOutcome.Cause.EXITED
                    && outcome.exitStatus() != 0
                    && Files.notExists(workspace.getStartFile())) {
                throw new IOException("the sandbox did not start; the build's log has its error");
            }
            return outcome;
        } finally {
            new PrintStream(process.getOutputStream(), false, UTF_8).close();
            if (!treeEnded) {
                // The shell goes first, so that it cannot kill the next build with this marker.
                process.toHandle().destroyForcibly();
                workspace.getMarker().killProcesses();
            }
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
            } else if (control.isStopRequested()) {
                instructions.println(Watchdog.CANCEL);
            } else if (!commandDeadline.hasPassed()) {
                remainingTime = RESPONSE_TIMEOUT;
            }
            if (remainingTime.isNegative()) {
                throw new IOException(
                        "the watchdog did not stop the command in " + RESPONSE_TIMEOUT.toSeconds() + " s");
            }
            // Only a watchdog that already has its marker may start the command: a restarted worker then finds it.
            if (ready.isDone()) {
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

    private List<String> createCommandLine(Workspace workspace) throws IOException {
        String limit = Long.toString(workspace.getMarker().minLimit());
        // In a session of its own, the watchdog is not stopped or killed together with the worker's process group.
        List<String> command = new ArrayList<>(List.of("setsid", "bash", "-c", LAUNCH_SCRIPT, limit));
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(JVM_OPTIONS);
        command.addAll(
                List.of("-cp", getClassPath(), Watchdog.class.getName(), limit, Long.toString(timeout.toMillis())));
        command.add(workspace.getCheckoutDirectory().toString());
        command.add(workspace.getScriptFile().toString());
        command.add(workspace.getStartFile().toString());
        command.addAll(workspace.createSandboxPrefix());
        return command;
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
