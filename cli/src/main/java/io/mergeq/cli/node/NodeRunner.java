package io.mergeq.cli.node;

import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.LoggingConfigurator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** The options and the process lifecycle that coordinators and workers share. */
public final class NodeRunner {
    /** If this environment variable holds a pid, a node stops when that process ends. */
    public static final String OWNER_PID_VARIABLE = "MERGEQ_OWNER_PID";

    @Option(names = "--config", paramLabel = "FILE", required = true, description = "The node's configuration.")
    private @Nullable Path configFile;

    @Option(names = "--data-dir", paramLabel = "DIR", description = "Overrides data_directory.")
    private @Nullable Path dataDirectory;

    @Option(
            names = "--log-file",
            paramLabel = "FILE",
            description = "Log to this file, rotated by size, instead of standard error.")
    private @Nullable Path logFile;

    /** A started node. {@code termination} fails on a fatal error; {@code stopAction} is idempotent. */
    record RunningNode(CompletableFuture<Void> termination, Runnable stopAction) {
        synchronized void stopNode() {
            stopAction.run();
        }
    }

    interface NodeStarter {
        RunningNode startNode() throws IOException;
    }

    Path getConfigFile() {
        return Objects.requireNonNull(configFile);
    }

    Path resolveDataDirectory(Path configured) {
        return Objects.requireNonNullElse(dataDirectory, configured).toAbsolutePath();
    }

    /** Runs a node until it fails, its owner process ends or the JVM shuts down, and returns the exit status. */
    int runNode(Path lockedDirectory, NodeStarter starter) throws IOException {
        return runNode(ProcessLock.acquire(lockedDirectory), starter);
    }

    /** Runs a node whose data directory the caller has locked, and then releases {@code lock}. */
    int runNode(ProcessLock lock, NodeStarter starter) throws IOException {
        CompletableFuture<Void> threadError = new CompletableFuture<>();
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
            // An Error ends a thread's loop or leaves its state inconsistent, and only a restart repairs that.
            if (error instanceof Error) {
                threadError.completeExceptionally(error);
            }
            LoggerFactory.getLogger(NodeRunner.class).error("Thread {} failed", thread.getName(), error);
        });
        try (lock;
                HeapWatchdog unused = HeapWatchdog.start()) {
            if (logFile != null) {
                LoggingConfigurator.redirectToFile(logFile);
            }
            RunningNode node = starter.startNode();
            Runtime.getRuntime().addShutdownHook(new Thread(node::stopNode, "node-shutdown"));
            try {
                CompletableFuture.anyOf(node.termination(), threadError, watchOwnerProcess())
                        .join();
                return ExitStatus.SUCCESS;
            } catch (CompletionException e) {
                LoggerFactory.getLogger(NodeRunner.class).error("Stopping after a fatal error", e.getCause());
                throw new CommandException(ExitStatus.UNAVAILABLE, "stopped after a fatal error: " + e.getCause(), e);
            } finally {
                node.stopNode();
            }
        }
    }

    private static CompletableFuture<?> watchOwnerProcess() {
        String pid = System.getenv(OWNER_PID_VARIABLE);
        if (pid == null) {
            return new CompletableFuture<>();
        }
        return ProcessHandle.of(Long.parseLong(pid))
                .map(ProcessHandle::onExit)
                .orElse(CompletableFuture.completedFuture(null));
    }
}
