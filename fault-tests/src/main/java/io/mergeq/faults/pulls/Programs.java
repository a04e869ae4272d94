package io.mergeq.faults.pulls;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Futures;
import io.mergeq.cli.node.NodeRunner;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;

/** Runs the programs of a test. */
public final class Programs {
    static final String LAUNCHER = System.getProperty("mergeq.launcher", resolveInCheckout("mergeq"));

    private Programs() {}

    /** Runs mergeq, and returns its output. Nodes that it starts end with this JVM at the latest. */
    static String runMergeq(Iterable<String> arguments) {
        return runMergeq(LAUNCHER, arguments);
    }

    /** Like {@link #runMergeq(Iterable)}, for the release whose program is {@code launcher}. */
    static String runMergeq(String launcher, Iterable<String> arguments) {
        ProcessBuilder builder = new ProcessBuilder(launcher);
        arguments.forEach(builder.command()::add);
        builder.environment()
                .put(
                        NodeRunner.OWNER_PID_VARIABLE,
                        Long.toString(ProcessHandle.current().pid()));
        return new String(runProcess(builder, new byte[0]), UTF_8);
    }

    /** Returns the path {@code relativePath} in the source tree. */
    public static String resolveInCheckout(String relativePath) {
        return Path.of(System.getProperty("mergeq.checkout", "."))
                .resolve(relativePath)
                .toAbsolutePath()
                .toString();
    }

    /** Runs {@code command} with {@code input}, and returns its standard output. Any exit status but 0 is an error. */
    public static String runProgram(Path directory, String input, String... command) {
        return new String(
                        runProcess(new ProcessBuilder(command).directory(directory.toFile()), input.getBytes(UTF_8)),
                        UTF_8)
                .strip();
    }

    public static String runGit(Path directory, String... arguments) {
        try {
            return new Git(directory).runCommand(arguments).output().strip();
        } catch (GitException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Like {@link #runProgram}, for binary data. */
    public static byte[] runProcess(ProcessBuilder builder, byte[] input) {
        try {
            Process process = builder.start();
            FutureTask<byte[]> errorOutput = new FutureTask<>(process.getErrorStream()::readAllBytes);
            new Thread(errorOutput).start();
            try (OutputStream stream = process.getOutputStream()) {
                stream.write(input);
            }
            byte[] output = process.getInputStream().readAllBytes();
            if (process.onExit().join().exitValue() != 0) {
                throw new IOException(builder.command() + " exited with status " + process.exitValue() + ": "
                        + new String(output, UTF_8) + new String(Futures.getUnchecked(errorOutput), UTF_8));
            }
            return output;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
