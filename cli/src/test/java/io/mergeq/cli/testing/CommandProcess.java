package io.mergeq.cli.testing;

import io.mergeq.cli.node.NodeRunner;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A running command whose output is captured. Nodes that it starts stop when the test's JVM ends. */
public final class CommandProcess implements AutoCloseable {
    /** Bounds every wait in process tests; it is generous enough for a loaded machine with two cores. */
    public static final Duration TIMEOUT = Duration.ofMinutes(4);

    private final Process process;
    private final CompletableFuture<String> standardOutput;
    private final CompletableFuture<String> standardError;

    private CommandProcess(Process process) {
        this.process = process;
        this.standardOutput = readInBackground(process.getInputStream());
        this.standardError = readInBackground(process.getErrorStream());
    }

    /** Runs {@code mergeq} with the string values of {@code arguments}. */
    public static CommandResult runMergeq(Object... arguments) {
        return startMergeq(Map.of(), arguments).waitForResult();
    }

    public static CommandProcess startMergeq(Map<String, String> environment, Object... arguments) {
        return startProgram(environment, System.getProperty("mergeq.launcher"), arguments);
    }

    /** Sends the signal with the given name, such as {@code STOP}. */
    public static void sendSignal(String signal, long pid) {
        startProgram(Map.of(), "sh", "-c", "kill -s " + signal + " " + pid)
                .waitForResult()
                .assertSuccess();
    }

    public static CommandProcess startProgram(Map<String, String> environment, String program, Object... arguments) {
        ProcessBuilder builder = new ProcessBuilder(
                Stream.concat(Stream.of(program), Arrays.stream(arguments).map(String::valueOf))
                        .toList());
        builder.environment()
                .put(
                        NodeRunner.OWNER_PID_VARIABLE,
                        Long.toString(ProcessHandle.current().pid()));
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().remove("MERGEQ_CONFIG");
        builder.environment().putAll(environment);
        try {
            return new CommandProcess(builder.start());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public ProcessHandle getHandle() {
        return process.toHandle();
    }

    public CommandResult waitForResult() {
        try {
            int exitStatus = process.onExit()
                    .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                    .join()
                    .exitValue();
            return new CommandResult(exitStatus, standardOutput.join(), standardError.join());
        } finally {
            close();
        }
    }

    @Override
    public void close() {
        process.destroyForcibly();
    }

    private static CompletableFuture<String> readInBackground(InputStream stream) {
        return CompletableFuture.supplyAsync(
                () -> readFully(stream), task -> new Thread(task, "output-reader").start());
    }

    private static String readFully(InputStream stream) {
        try (stream) {
            return new String(stream.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
