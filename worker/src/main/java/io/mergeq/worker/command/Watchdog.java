package io.mergeq.worker.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The process that starts one build's command and ends its process tree, even if the worker is killed or paused. It uses
 * only the JDK, so that it starts quickly.
 *
 * <p>It starts during the checkout, and exits if its input ends before a {@link WatchedCommand}.
 * After that it prints {@link #READY}, and reads lines: {@link #CANCEL}, or a deadline on the {@link BootClock}.
 * The first deadline starts the command. The tree is killed at the latest
 * deadline or at the end of the input. Once the tree is gone, the watchdog prints a {@link CommandOutcome} and exits. Its
 * standard error carries the command's output.
 */
final class Watchdog {
    static final String READY = "ready";
    static final String CANCEL = "cancel";

    /** The time between SIGTERM and SIGKILL after a cancellation or a timeout. */
    static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(5);

    private static final long POLL_INTERVAL_MS = 20;

    /**
     * In a session of its own, the command can signal its process group without reaching the watchdog. It would inherit the
     * JVM's blocked SIGQUIT and the worker's ignored signals, which env(1) resets from coreutils 8.31 on. If
     * memory runs out, the kernel kills the largest process of any command, and neither the worker nor a watchdog.
     */
    private static final String START_SCRIPT = """
            exec </dev/null >&2
            { echo 1000 >/proc/self/oom_score_adj; } 2>/dev/null
            ! env --default-signal true 2>/dev/null || exec env --default-signal setsid "$@"
            exec setsid "$@"
            """;

    private final BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    private final ProcessMarker marker;
    private final boolean sandboxed;
    private volatile long killAtNs = BootClock.SYSTEM.getNowNs();
    private volatile boolean cancelled;

    private Watchdog(ProcessMarker marker, boolean sandboxed) {
        this.marker = marker;
        this.sandboxed = sandboxed;
    }

    /** Takes the marker's limit and the timeout in milliseconds. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        // Initializes the JDK's process classes before the command arrives.
        var unusedHandle = ProcessHandle.current();
        WatchedCommand command;
        try {
            command = WatchedCommand.readFrom(new DataInputStream(System.in));
        } catch (EOFException e) {
            return;
        }
        Watchdog watchdog = new Watchdog(
                ProcessMarker.of(Long.parseLong(arguments[0])),
                !command.sandboxPrefix().isEmpty());
        System.out.println(READY);
        System.out.println(
                watchdog.runCommand(createProcessBuilder(command), Duration.ofMillis(Long.parseLong(arguments[1])))
                        .formatLine());
    }

    private static ProcessBuilder createProcessBuilder(WatchedCommand command) {
        List<String> words = new ArrayList<>(List.of("/bin/sh", "-c", START_SCRIPT, "sh"));
        words.addAll(command.sandboxPrefix());
        words.addAll(List.of(
                "/bin/sh", "-c", ": >\"$1\" && exec bash --posix \"$0\"", command.scriptFile(), command.startFile()));
        ProcessBuilder builder = new ProcessBuilder(words)
                .directory(new File(command.directory()))
                .redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.environment().clear();
        builder.environment().putAll(command.variables());
        return builder;
    }

    private CommandOutcome runCommand(ProcessBuilder command, Duration timeout)
            throws IOException, InterruptedException {
        readInstruction();
        if (hasLeaseEnded()) {
            return CommandOutcome.of(cancelled ? CommandOutcome.Cause.CANCELLED : CommandOutcome.Cause.LEASE_ENDED);
        }
        Thread reader = new Thread(this::readInstructions, "watchdog-input");
        reader.setDaemon(true);
        reader.start();
        try {
            return awaitCommand(command.start(), timeout);
        } finally {
            marker.killProcesses();
        }
    }

    private CommandOutcome awaitCommand(Process process, Duration timeout) throws InterruptedException {
        Deadline deadline = Deadline.after(timeout);
        while (!process.waitFor(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS)) {
            if (hasLeaseEnded()) {
                return CommandOutcome.of(CommandOutcome.Cause.LEASE_ENDED);
            }
            boolean timedOut = deadline.hasPassed();
            if (timedOut || cancelled) {
                terminateProcesses(process);
                return CommandOutcome.of(timedOut ? CommandOutcome.Cause.TIMED_OUT : CommandOutcome.Cause.CANCELLED);
            }
        }
        return new CommandOutcome(CommandOutcome.Cause.EXITED, process.exitValue());
    }

    private void terminateProcesses(Process root) throws InterruptedException {
        Deadline deadline = Deadline.after(TERMINATION_TIMEOUT);
        // The end of a sandbox's supervisor would kill the other processes at once.
        marker.findProcesses().stream()
                .filter(process -> !sandboxed || process.pid() != root.pid())
                .forEach(ProcessHandle::destroy);
        while (!hasLeaseEnded()
                && !deadline.hasPassed()
                && !marker.findProcesses().isEmpty()) {
            Thread.sleep(POLL_INTERVAL_MS);
        }
    }

    private void readInstructions() {
        while (!hasLeaseEnded()) {
            readInstruction();
        }
    }

    private void readInstruction() {
        String line;
        try {
            line = input.readLine();
        } catch (IOException e) {
            line = null;
        }
        if (line == null) {
            killAtNs = BootClock.SYSTEM.getNowNs();
        } else if (line.equals(CANCEL)) {
            cancelled = true;
        } else {
            killAtNs = Long.parseLong(line);
        }
    }

    private boolean hasLeaseEnded() {
        return BootClock.SYSTEM.getNowNs() - killAtNs >= 0;
    }
}
