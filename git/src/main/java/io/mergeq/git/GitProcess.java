package io.mergeq.git;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;

/** Runs one process to its end, or ends it and its descendants. */
final class GitProcess {
    /** The time between SIGTERM, on which git removes its lock files, and SIGKILL. */
    private static final long TERMINATION_TIMEOUT_MS = 2_000;

    static final ExecutorService THREADS = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setNameFormat("mergeq-git-%d")
            .setDaemon(true)
            .build());

    private GitProcess() {}

    static GitResult runProcess(ProcessBuilder builder, String subcommand, String input, Duration timeout)
            throws GitException {
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        Process process;
        try {
            process = builder.start();
        } catch (IOException e) {
            throw new GitException("git " + subcommand + " could not start: " + e.getMessage());
        }
        try {
            THREADS.execute(() -> writeInput(process, input));
            Future<String> output = THREADS.submit(() -> readText(process.getInputStream()));
            Future<String> errorOutput = THREADS.submit(() -> readText(process.getErrorStream()));
            if (!process.waitFor(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
                throw new TimeoutException();
            }
            return new GitResult(
                    subcommand,
                    process.exitValue(),
                    awaitText(output, deadlineNs),
                    Git.redactCredentials(awaitText(errorOutput, deadlineNs)));
        } catch (TimeoutException e) {
            throw new GitException("git " + subcommand + " exceeded its timeout of " + timeout.toMillis() + " ms");
        } catch (ExecutionException e) {
            throw new GitException("the output of git " + subcommand + " could not be read: " + e.getCause());
        } catch (InterruptedException e) {
            throw GitException.forInterrupt();
        } finally {
            if (process.isAlive()) {
                terminateProcessTree(process);
            }
        }
    }

    private static void terminateProcessTree(Process process) {
        List<ProcessHandle> tree = Stream.concat(Stream.of(process.toHandle()), process.descendants())
                .toList();
        tree.forEach(ProcessHandle::destroy);
        CompletableFuture.delayedExecutor(TERMINATION_TIMEOUT_MS, TimeUnit.MILLISECONDS, THREADS)
                .execute(() -> tree.forEach(ProcessHandle::destroyForcibly));
    }

    private static void writeInput(Process process, String input) {
        try (OutputStream stream = process.getOutputStream()) {
            stream.write(input.getBytes(UTF_8));
        } catch (IOException ignored) {
            // The process exited before it read its input, and its exit status says why.
        }
    }

    private static String readText(InputStream stream) throws IOException {
        try (stream) {
            return new String(stream.readAllBytes(), UTF_8);
        }
    }

    private static String awaitText(Future<String> text, long deadlineNs)
            throws InterruptedException, ExecutionException, TimeoutException {
        return text.get(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
}
