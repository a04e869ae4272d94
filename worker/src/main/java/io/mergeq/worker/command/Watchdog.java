package io.mergeq.worker.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The process that starts one build's command and ends its process tree, even if the worker is killed or paused. It uses
 * only the JDK, so that it starts quickly.
 *
 * <p>It prints {@link #READY}, and then reads lines: {@link #CANCEL}, or a deadline on {@link System#nanoTime}, which is
 * the same clock in every JVM of a Linux machine. The first deadline starts the command. The tree is killed at the latest
 * deadline or at the end of the input. Once the tree is gone, the watchdog prints a {@link CommandOutcome} and exits. Its
 * standard error carries the command's output.
 */
final class Watchdog {
    static final String READY = "ready";
    static final String CANCEL = "cancel";

    /** The time between SIGTERM and SIGKILL after a cancellation or a timeout. */
    static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(5);

    private static final long POLL_INTERVAL_MS = 20;

    private final BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    private final ProcessMarker marker;
    private volatile long killAtNs = System.nanoTime();
    private volatile boolean cancelled;

    private Watchdog(ProcessMarker marker) {
        this.marker = marker;
    }

    /** Takes the marker's limit, the timeout in milliseconds, the working directory and the script to run. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        Watchdog watchdog = new Watchdog(ProcessMarker.of(Long.parseLong(arguments[0])));
        // In a session of its own, the command can signal its process group without reaching the watchdog.
        ProcessBuilder command = new ProcessBuilder(
                        "/bin/sh", "-c", "exec setsid /bin/sh \"$0\" </dev/null >&2", arguments[3])
                .directory(new File(arguments[2]))
                .redirectError(ProcessBuilder.Redirect.INHERIT);
        System.out.println(READY);
        System.out.println(watchdog.runCommand(command, Duration.ofMillis(Long.parseLong(arguments[1])))
                .formatLine());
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
                terminateProcesses();
                return CommandOutcome.of(timedOut ? CommandOutcome.Cause.TIMED_OUT : CommandOutcome.Cause.CANCELLED);
            }
        }
        return new CommandOutcome(CommandOutcome.Cause.EXITED, process.exitValue());
    }

    private void terminateProcesses() throws InterruptedException {
        Deadline deadline = Deadline.after(TERMINATION_TIMEOUT);
        marker.findProcesses().forEach(ProcessHandle::destroy);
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
            killAtNs = System.nanoTime();
        } else if (line.equals(CANCEL)) {
            cancelled = true;
        } else {
            killAtNs = Long.parseLong(line);
        }
    }

    private boolean hasLeaseEnded() {
        return System.nanoTime() - killAtNs >= 0;
    }
}
