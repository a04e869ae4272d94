package io.mergeq.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A shell command whose output is returned, up to {@code maxOutputBytes}. Each run has a sandbox of its own. Thread-safe. */
public record CapturedCommand(Sandbox sandbox, String command, int maxOutputBytes) {
    private static final int MAX_ERROR_BYTES = 1_000;
    private static final int NUMBER_WIDTH = 9;
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration MEMORY_SAMPLE_INTERVAL = Duration.ofSeconds(1);
    private static final Pattern ANONYMOUS_MEMORY = Pattern.compile("^RssAnon:\\s*(\\d+) kB", Pattern.MULTILINE);

    /**
     * Runs {@code $1}, and prints its exit status, then the size and content of its output and errors. The node thus opens no file that
     * the command can replace. The shell then waits, so that the processes of the command remain its descendants.
     */
    private static final String SCRIPT = """
            files=$(mktemp -d) || exit
            bash --posix -c "$1" </dev/null >"$files/output" 2>"$files/errors"
            printf %9d $?
            head -c "$2" "$files/output" >"$files/1"
            tail -c "$3" "$files/errors" >"$files/2"
            exec 3<"$files/1" 4<"$files/2"
            output_bytes=$(wc -c <"$files/1") error_bytes=$(wc -c <"$files/2")
            rm -rf "$files"
            printf %9d $output_bytes; cat <&3
            printf %9d $error_bytes; cat <&4
            read -r _""";

    private static final ExecutorService READERS = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setNameFormat("mergeq-sandbox-%d")
            .setDaemon(true)
            .build());

    /**
     * The result of one run.
     *
     * @param output the start of the standard output
     * @param outputBytes the size of {@code output} before it was decoded
     * @param errorTail the end of the standard error
     */
    public record Result(int exitStatus, String output, int outputBytes, String errorTail) {}

    /**
     * Runs the command, and kills the processes that it leaves. See {@link Sandbox#createRelocatingPrefix} for the first parameters.
     *
     * @param memoryListener receives the private memory of all the command's processes in bytes, about once a second
     */
    public Result runCommand(
            Path directory, Path mountPoint, CacheLayer home, Duration timeout, LongConsumer memoryListener)
            throws IOException, InterruptedException, TimeoutException {
        Process shell = startShell(directory, mountPoint, home);
        try {
            Future<Result> result = READERS.submit(() -> readResult(shell));
            long deadlineNs = System.nanoTime() + timeout.toNanos();
            while (true) {
                long remainingNs = deadlineNs - System.nanoTime();
                try {
                    return result.get(Math.min(remainingNs, MEMORY_SAMPLE_INTERVAL.toNanos()), TimeUnit.NANOSECONDS);
                } catch (TimeoutException e) {
                    if (remainingNs <= MEMORY_SAMPLE_INTERVAL.toNanos()) {
                        throw e;
                    }
                    memoryListener.accept(shell.descendants()
                            .mapToLong(CapturedCommand::readMemoryBytes)
                            .sum());
                }
            }
        } catch (ExecutionException e) {
            throw new IOException("the command's shell gave no result: " + e.getCause(), e);
        } finally {
            killProcesses(shell);
        }
    }

    private Process startShell(Path directory, Path mountPoint, CacheLayer home) throws IOException {
        List<String> commandLine = new ArrayList<>(sandbox.createRelocatingPrefix(directory, mountPoint, home));
        Path workingDirectory = commandLine.isEmpty() ? directory : mountPoint;
        commandLine.addAll(List.of(
                "sh",
                "-c",
                SCRIPT,
                "sh",
                command,
                Integer.toString(maxOutputBytes),
                Integer.toString(getRawErrorBytes())));
        ProcessBuilder builder = new ProcessBuilder(commandLine)
                .directory(workingDirectory.toFile())
                .redirectError(ProcessBuilder.Redirect.DISCARD);
        builder.environment().clear();
        builder.environment().putAll(sandbox.getEnvironment());
        builder.environment().put("GIT_CEILING_DIRECTORIES", String.valueOf(workingDirectory.getParent()));
        return builder.start();
    }

    private static void killProcesses(Process shell) {
        List<ProcessHandle> processes =
                Stream.concat(Stream.of(shell.toHandle()), shell.descendants()).toList();
        processes.forEach(ProcessHandle::destroyForcibly);
        long deadlineNs = System.nanoTime() + STOP_TIMEOUT.toNanos();
        // A zombie counts as alive, but has no command.
        while (processes.stream().anyMatch(process -> process.info().command().isPresent())
                && System.nanoTime() - deadlineNs < 0) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
        }
        shell.destroyForcibly();
    }

    /** Returns 0 if {@code process} has exited. */
    private static long readMemoryBytes(ProcessHandle process) {
        try {
            Matcher matcher = ANONYMOUS_MEMORY.matcher(
                    new String(Files.readAllBytes(Path.of("/proc/" + process.pid() + "/status")), UTF_8));
            return matcher.find() ? Long.parseLong(matcher.group(1)) << 10 : 0;
        } catch (IOException e) {
            return 0;
        }
    }

    private Result readResult(Process shell) throws IOException {
        DataInputStream input = new DataInputStream(shell.getInputStream());
        int exitStatus = readNumber(input);
        byte[] output = readField(input, maxOutputBytes);
        return new Result(
                exitStatus,
                new String(output, UTF_8),
                output.length,
                formatErrorTail(readField(input, getRawErrorBytes())));
    }

    private int getRawErrorBytes() {
        return MAX_ERROR_BYTES + sandbox.getSecretMask().getMaxSecretBytes();
    }

    private String formatErrorTail(byte[] errors) {
        return sandbox.getSecretMask()
                .maskTail(errors, errors.length == getRawErrorBytes())
                .strip();
    }

    private static byte[] readField(DataInputStream input, int maxBytes) throws IOException {
        byte[] field = new byte[Objects.checkIndex(readNumber(input), maxBytes + 1)];
        input.readFully(field);
        return field;
    }

    private static int readNumber(DataInputStream input) throws IOException {
        byte[] digits = new byte[NUMBER_WIDTH];
        input.readFully(digits);
        return Integer.parseInt(new String(digits, UTF_8).strip());
    }
}
