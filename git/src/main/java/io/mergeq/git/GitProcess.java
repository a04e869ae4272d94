package io.mergeq.git;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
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
import org.jspecify.annotations.Nullable;

/** Runs one process to its end, or ends it and its descendants. */
final class GitProcess {
    static final Duration MONITOR_INTERVAL = Duration.ofMillis(500);

    /** The time between SIGTERM, on which git removes its lock files, and SIGKILL. */
    private static final long TERMINATION_TIMEOUT_MS = 2_000;

    static final ExecutorService THREADS = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setNameFormat("mergeq-git-%d")
            .setDaemon(true)
            .build());

    /** Observes one command. */
    interface Monitor {
        /** Receives the command's process tree every {@link #MONITOR_INTERVAL}. An exception ends the command. */
        void checkProcesses(List<ProcessHandle> processes) throws GitException;

        void recordEnd();
    }

    private GitProcess() {}

    static GitResult runProcess(
            ProcessBuilder builder,
            String subcommand,
            String input,
            Duration timeout,
            int maxOutputBytes,
            @Nullable Monitor monitor)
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
            Future<String> output =
                    THREADS.submit(() -> readText(process.getInputStream(), subcommand, maxOutputBytes));
            Future<String> errorOutput =
                    THREADS.submit(() -> readText(process.getErrorStream(), subcommand, Integer.MAX_VALUE));
            awaitExit(process, deadlineNs, monitor);
            return new GitResult(
                    subcommand,
                    process.exitValue(),
                    awaitText(output, deadlineNs),
                    Git.redactCredentials(awaitText(errorOutput, deadlineNs)));
        } catch (TimeoutException e) {
            throw new GitTimeoutException(
                    "git " + subcommand + " exceeded its timeout of " + timeout.toMillis() + " ms");
        } catch (ExecutionException e) {
            if (e.getCause() instanceof OutputLimitException cause) {
                throw cause;
            }
            throw new GitException("the output of git " + subcommand + " could not be read: " + e.getCause());
        } catch (InterruptedException e) {
            throw GitException.forInterrupt();
        } finally {
            if (process.isAlive()) {
                terminateProcessTree(process);
            }
            if (monitor != null) {
                monitor.recordEnd();
            }
        }
    }

    private static void awaitExit(Process process, long deadlineNs, @Nullable Monitor monitor)
            throws InterruptedException, TimeoutException, GitException {
        long waitNs = MONITOR_INTERVAL.toNanos();
        while (!process.waitFor(Math.min(waitNs, deadlineNs - System.nanoTime()), TimeUnit.NANOSECONDS)) {
            long sampleStartNs = System.nanoTime();
            if (sampleStartNs - deadlineNs >= 0) {
                throw new TimeoutException();
            }
            if (monitor != null) {
                monitor.checkProcesses(ProcessTables.listProcessTree(process.toHandle()));
            }
            // A sample is slow on a machine with many processes and sockets, and the monitor counts intervals.
            waitNs = Math.max(
                    MONITOR_INTERVAL.toNanos() - (System.nanoTime() - sampleStartNs), MONITOR_INTERVAL.toNanos() / 2);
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

    /** Closing {@code stream} early ends the process with SIGPIPE. */
    private static String readText(InputStream stream, String subcommand, int maxBytes) throws IOException {
        try (stream) {
            byte[] bytes = stream.readNBytes(maxBytes);
            if (stream.read() >= 0) {
                throw new OutputLimitException(subcommand, maxBytes);
            }
            return decodeText(bytes);
        }
    }

    /** Like {@code git commit}, this takes each byte that is not valid UTF-8 for ISO 8859-1. */
    private static String decodeText(byte[] bytes) {
        if (Utf8.isWellFormed(bytes)) {
            return new String(bytes, UTF_8);
        }
        ByteBuffer input = ByteBuffer.wrap(bytes);
        CharBuffer output = CharBuffer.allocate(bytes.length);
        CharsetDecoder decoder = UTF_8.newDecoder();
        while (decoder.decode(input, output, true).isError()) {
            output.put((char) Byte.toUnsignedInt(input.get()));
        }
        return output.flip().toString();
    }

    private static String awaitText(Future<String> text, long deadlineNs)
            throws InterruptedException, ExecutionException, TimeoutException {
        return text.get(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
}
