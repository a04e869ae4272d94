package io.mergeq.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shell command whose runs share one sandbox until {@link #stopSandbox}, so that a server that it starts, such as
 * Bazel's, keeps its caches in memory. The sandbox also ends after a timeout and with this process. What it wrote to its
 * home directory is discarded unless {@link #saveCache} ends it. Not thread-safe.
 */
public final class RepeatedCommand {
    private static final int MAX_ERROR_BYTES = 1_000;
    private static final int NUMBER_WIDTH = 9;
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

    /**
     * Runs {@code $1} once for each line of input, and prints its exit status, then the size and content of its output and
     * errors. The node thus opens no file that the command can replace.
     */
    private static final String LOOP_SCRIPT = """
            while read -r _ && files=$(mktemp -d); do
              bash --posix -c "$1" </dev/null >"$files/output" 2>"$files/errors"
              printf %9d $?
              head -c "$2" "$files/output" >"$files/1"
              tail -c "$3" "$files/errors" >"$files/2"
              for file in "$files/1" "$files/2"; do printf %9d $(wc -c <"$file"); cat "$file"; done
              rm -rf "$files"
            done""";

    /** Its threads never end, because a sandbox ends with the thread that started it. */
    private static final ExecutorService THREADS = new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            Long.MAX_VALUE,
            TimeUnit.NANOSECONDS,
            new SynchronousQueue<>(),
            new ThreadFactoryBuilder()
                    .setNameFormat("mergeq-sandbox-%d")
                    .setDaemon(true)
                    .build());

    private final Sandbox sandbox;
    private final LayeredCache cache;
    private final Path directory;
    private final String command;
    private final int maxOutputBytes;
    private @Nullable Process shell;
    private @Nullable CacheLayer layer;
    private @Nullable Object directoryKey;
    private Set<Path> hiddenPaths = Set.of();

    /**
     * The result of one run.
     *
     * @param output the start of the standard output
     * @param outputBytes the size of {@code output} before it was decoded
     * @param errorTail the end of the standard error
     */
    public record Result(int exitStatus, String output, int outputBytes, String errorTail) {}

    /** Creates a command that runs in {@code directory}, and whose output is cut after {@code maxOutputBytes}. */
    public RepeatedCommand(Sandbox sandbox, LayeredCache cache, Path directory, String command, int maxOutputBytes) {
        this.sandbox = sandbox;
        this.cache = cache;
        this.directory = directory;
        this.command = command;
        this.maxOutputBytes = maxOutputBytes;
    }

    /** Runs the command once. If this method throws, it has killed the command's processes. */
    public Result runCommand(Duration timeout) throws IOException, InterruptedException, TimeoutException {
        boolean completed = false;
        try {
            Process process = getShell();
            Result result = THREADS.submit(() -> requestRun(process)).get(timeout.toMillis(), TimeUnit.MILLISECONDS);
            completed = true;
            return result;
        } catch (ExecutionException e) {
            throw new IOException("the command's shell gave no result: " + e.getCause(), e);
        } finally {
            if (!completed) {
                stopSandbox();
            }
        }
    }

    /** Ends the sandbox, and lets later runs read what it wrote. It must have run only landed code. */
    public void saveCache() throws IOException {
        CacheLayer savedLayer = layer;
        stopSandbox();
        if (savedLayer != null) {
            cache.retainLayer(savedLayer, List.of());
        }
    }

    /** Kills the sandbox's processes, and waits for them to end. */
    public void stopSandbox() {
        if (shell != null) {
            List<ProcessHandle> processes = Stream.concat(Stream.of(shell.toHandle()), shell.descendants())
                    .toList();
            processes.forEach(ProcessHandle::destroyForcibly);
            long deadlineNs = System.nanoTime() + STOP_TIMEOUT.toNanos();
            // A zombie counts as alive, but has no command.
            while (processes.stream()
                            .anyMatch(process -> process.info().command().isPresent())
                    && System.nanoTime() - deadlineNs < 0) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
            }
            shell.destroyForcibly();
        }
        shell = null;
        layer = null;
    }

    private Process getShell() throws IOException, InterruptedException, ExecutionException {
        Object currentKey =
                Files.readAttributes(directory, BasicFileAttributes.class).fileKey();
        Set<Path> nodePaths = sandbox.findNodePaths();
        if (shell == null
                || !shell.isAlive()
                || !Objects.equals(currentKey, directoryKey)
                || !hiddenPaths.containsAll(nodePaths)) {
            stopSandbox();
            layer = cache.startLayer(origin -> true, origin -> false);
            List<String> commandLine =
                    new ArrayList<>(sandbox.createCommandPrefix(List.of(), List.of(directory), Optional.of(layer)));
            commandLine.addAll(List.of(
                    "sh",
                    "-c",
                    LOOP_SCRIPT,
                    "sh",
                    command,
                    Integer.toString(maxOutputBytes),
                    Integer.toString(getRawErrorBytes())));
            ProcessBuilder builder = new ProcessBuilder(commandLine)
                    .directory(directory.toFile())
                    .redirectError(ProcessBuilder.Redirect.DISCARD);
            builder.environment().clear();
            builder.environment().putAll(sandbox.getEnvironment());
            builder.environment().put("GIT_CEILING_DIRECTORIES", String.valueOf(directory.getParent()));
            shell = Uninterruptibles.getUninterruptibly(THREADS.submit(builder::start));
            directoryKey = currentKey;
            hiddenPaths = nodePaths;
        }
        return Objects.requireNonNull(shell);
    }

    private Result requestRun(Process process) throws IOException {
        process.getOutputStream().write('\n');
        process.getOutputStream().flush();
        DataInputStream input = new DataInputStream(process.getInputStream());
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
