package io.mergeq.git.targets;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.mergeq.config.Values;
import io.mergeq.config.shell.ShellScript;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.sandbox.LayeredCache;
import io.mergeq.sandbox.RepeatedCommand;
import io.mergeq.sandbox.Sandbox;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Runs the target command in a checkout, one run at a time. Every run uses the same directory, so that only the files that
 * differ are rewritten. A run inherits processes and cached files only from runs on commits of the mainline.
 */
final class CommandGraphSource implements GraphSource {
    private static final int MAX_CACHED_GRAPHS = 4;
    private static final int MAX_OUTPUT_BYTES = 32 << 20;

    /** Saving the cache ends the sandbox, so the next run has to start a build tool's server again. */
    private static final Duration CACHE_SAVE_INTERVAL = Duration.ofMinutes(10);

    private final Mirror mirror;
    private final Git git;
    private final RepeatedCommand command;
    private final Duration timeout;
    private final TreeCheckout checkout;
    private final ReentrantLock checkoutLock = new ReentrantLock(true);
    private final Cache<String, TargetGraph> graphsByTree =
            CacheBuilder.newBuilder().maximumSize(MAX_CACHED_GRAPHS).build();
    private volatile long saveCacheAtNs = System.nanoTime();

    CommandGraphSource(Mirror mirror, Sandbox sandbox, Path directory, String command, Duration timeout)
            throws GitException {
        this.mirror = mirror;
        this.git = mirror.getGit();
        this.timeout = timeout;
        Path checkoutDirectory = directory.resolve("checkout");
        this.command = new RepeatedCommand(
                sandbox,
                new LayeredCache(mirror.getDirectory().resolveSibling(""), "target-command"),
                checkoutDirectory,
                ShellScript.createScript(command),
                MAX_OUTPUT_BYTES + 1);
        this.checkout = new TreeCheckout(mirror, sandbox, checkoutDirectory, directory.resolve("index"));
    }

    @Override
    public TargetGraph loadGraph(String commit) throws IOException {
        String tree =
                git.runCommand("rev-parse", "--verify", commit + "^{tree}").getFirstLine();
        TargetGraph graph = graphsByTree.getIfPresent(tree);
        try {
            // The graphs of a busy mainline are all cached from before their trees landed.
            return graph == null || (isCacheSaveDue() && mirror.isOnMainline(commit))
                    ? computeGraph(tree, mirror.isOnMainline(commit))
                    : graph;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("the target command was interrupted", e);
        }
    }

    @Override
    public String getName() {
        return "the target command's output";
    }

    private TargetGraph computeGraph(String tree, boolean landed) throws IOException, InterruptedException {
        if (!checkoutLock.tryLock(timeout.toMillis(), TimeUnit.MILLISECONDS)) {
            throw new IOException(
                    "the target command was busy with other commits for " + Values.formatDuration(timeout));
        }
        try {
            TargetGraph graph = graphsByTree.getIfPresent(tree);
            boolean savesCache = landed && isCacheSaveDue();
            if (graph == null || savesCache) {
                checkout.checkOutTree(tree);
                graph = GraphParser.parseGraph(getName(), runCommand(), new TreePaths(git, tree));
                graphsByTree.put(tree, graph);
            }
            if (savesCache) {
                command.saveCache();
                saveCacheAtNs = System.nanoTime() + CACHE_SAVE_INTERVAL.toNanos();
            }
            return graph;
        } finally {
            if (!landed) {
                command.stopSandbox();
            }
            checkoutLock.unlock();
        }
    }

    private boolean isCacheSaveDue() {
        return System.nanoTime() - saveCacheAtNs >= 0;
    }

    private String runCommand() throws IOException, InterruptedException {
        RepeatedCommand.Result result;
        try {
            result = command.runCommand(timeout);
        } catch (TimeoutException e) {
            throw new IOException("the target command exceeded its timeout of " + Values.formatDuration(timeout), e);
        }
        if (result.exitStatus() != 0) {
            throw new IOException(
                    "the target command exited with status " + result.exitStatus() + ": " + result.errorTail());
        }
        GraphParser.checkSize(getName(), result.outputBytes(), MAX_OUTPUT_BYTES);
        return result.output();
    }
}
