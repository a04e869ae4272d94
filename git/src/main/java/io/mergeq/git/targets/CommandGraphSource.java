package io.mergeq.git.targets;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.io.MoreFiles;
import io.mergeq.config.Values;
import io.mergeq.git.Git;
import io.mergeq.git.Mirror;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;

/**
 * Runs the target command in a checkout, one run at a time. Every run uses the same directory, so that only the files
 * that differ are rewritten and a build tool's server keeps its caches.
 */
final class CommandGraphSource implements GraphSource {
    private static final int MAX_CACHED_GRAPHS = 4;
    private static final int MAX_OUTPUT_BYTES = 32 << 20;
    private static final int MAX_ERROR_BYTES = 1_000;

    private final Git git;
    private final String command;
    private final Duration timeout;
    private final Path checkoutDirectory;
    private final TreeCheckout checkout;
    private final Path outputFile;
    private final Path errorFile;
    private final ReentrantLock checkoutLock = new ReentrantLock(true);
    private final Cache<String, TargetGraph> graphsByTree =
            CacheBuilder.newBuilder().maximumSize(MAX_CACHED_GRAPHS).build();

    CommandGraphSource(Mirror mirror, Path directory, String command, Duration timeout) {
        this.git = mirror.getGit();
        this.command = command;
        this.timeout = timeout;
        this.checkoutDirectory = directory.resolve("checkout");
        this.checkout = new TreeCheckout(mirror, checkoutDirectory, directory.resolve("index"));
        this.outputFile = directory.resolve("stdout");
        this.errorFile = directory.resolve("stderr");
    }

    @Override
    public TargetGraph loadGraph(String commit) throws IOException {
        String tree =
                git.runCommand("rev-parse", "--verify", commit + "^{tree}").getFirstLine();
        TargetGraph graph = graphsByTree.getIfPresent(tree);
        try {
            return graph == null ? computeGraph(tree) : graph;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("the target command was interrupted", e);
        }
    }

    @Override
    public String getName() {
        return "the target command's output";
    }

    private TargetGraph computeGraph(String tree) throws IOException, InterruptedException {
        if (!checkoutLock.tryLock(timeout.toMillis(), TimeUnit.MILLISECONDS)) {
            throw new IOException(
                    "the target command was busy with other commits for " + Values.formatDuration(timeout));
        }
        try {
            TargetGraph graph = graphsByTree.getIfPresent(tree);
            if (graph == null) {
                checkout.checkOutTree(tree);
                graph = GraphParser.parseGraph(getName(), runCommand());
                graphsByTree.put(tree, graph);
            }
            return graph;
        } finally {
            checkoutLock.unlock();
        }
    }

    private String runCommand() throws IOException, InterruptedException {
        // A process left by an earlier run may still write to the old files.
        Files.deleteIfExists(outputFile);
        Files.deleteIfExists(errorFile);
        ProcessBuilder builder = new ProcessBuilder("sh", "-c", command)
                .directory(checkoutDirectory.toFile())
                .redirectOutput(outputFile.toFile())
                .redirectError(errorFile.toFile());
        builder.environment()
                .keySet()
                .removeIf(name -> name.startsWith("MERGEQ_") || name.startsWith("GIT_") || name.startsWith("SSH_"));
        builder.environment().put("GIT_CEILING_DIRECTORIES", String.valueOf(checkoutDirectory.getParent()));
        Process process = builder.start();
        try {
            process.getOutputStream().close();
            if (!process.waitFor(timeout.toMillis(), TimeUnit.MILLISECONDS)) {
                throw new IOException("the target command exceeded its timeout of " + Values.formatDuration(timeout));
            }
        } finally {
            if (process.isAlive()) {
                Stream.concat(Stream.of(process.toHandle()), process.descendants())
                        .toList()
                        .forEach(ProcessHandle::destroyForcibly);
            }
        }
        if (process.exitValue() != 0) {
            throw new IOException(
                    "the target command exited with status " + process.exitValue() + ": " + readErrorTail());
        }
        GraphParser.checkSize(getName(), Files.size(outputFile), MAX_OUTPUT_BYTES);
        return new String(Files.readAllBytes(outputFile), StandardCharsets.UTF_8);
    }

    private String readErrorTail() throws IOException {
        return MoreFiles.asByteSource(errorFile)
                .slice(Math.max(0, Files.size(errorFile) - MAX_ERROR_BYTES), MAX_ERROR_BYTES)
                .asCharSource(StandardCharsets.UTF_8)
                .read()
                .strip();
    }
}
