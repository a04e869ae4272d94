package io.mergeq.coordinator.auth;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.mergeq.coordinator.QueueService;
import io.mergeq.core.command.Command;
import io.mergeq.loop.PeriodicTask;
import io.mergeq.replication.NodeTransport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits sign-outs to the replicated log, so that they survive whatever the queue survives. Release 0.4 stored them in
 * the {@link ClusterRevocations}, which each process consults until it has committed their entries.
 */
public final class LoggedRevocations implements SessionRevocations, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LoggedRevocations.class);
    private static final long IMPORT_INTERVAL_MS = 500;
    private static final Duration IMPORT_TIMEOUT = Duration.ofSeconds(3);

    private final QueueService service;
    private final ClusterRevocations legacy;
    private final ScheduledExecutorService importThread =
            Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                    .setNameFormat("mergeq-revocations")
                    .setDaemon(true)
                    .build());
    private volatile boolean imported;

    private LoggedRevocations(QueueService service, ClusterRevocations legacy) {
        this.service = service;
        this.legacy = legacy;
    }

    /** Adds the service of the {@link ClusterRevocations} to {@code transport}, which must not have started. */
    public static LoggedRevocations start(QueueService service, Path dataDirectory, NodeTransport transport)
            throws IOException {
        LoggedRevocations revocations =
                new LoggedRevocations(service, ClusterRevocations.open(dataDirectory, transport));
        PeriodicTask.scheduleTask(
                revocations.importThread, IMPORT_INTERVAL_MS, IMPORT_INTERVAL_MS, revocations::importLegacyEntries);
        return revocations;
    }

    @Override
    public boolean tryRevokeSession(String sessionId, long expiresAtMs) {
        try {
            commitRevocations(Set.of(sessionId));
            legacy.copyRevocation(sessionId, expiresAtMs);
            return true;
        } catch (CompletionException e) {
            return false;
        }
    }

    @Override
    public boolean awaitCurrentState(Duration timeout) {
        CompletableFuture<Boolean> legacyRead = imported ? CompletableFuture.completedFuture(true) : legacy.shareRead();
        return service.readState(queue -> true)
                .thenCombine(legacyRead, Boolean::logicalAnd)
                .exceptionally(error -> false)
                .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    @Override
    public boolean isRevoked(String sessionId) {
        return legacy.getSessionIds().contains(sessionId)
                || service.getHistory().isUserSessionRevoked(sessionId);
    }

    @Override
    public long getEpoch() {
        return service.getLogEpoch();
    }

    @Override
    public void close() {
        importThread.shutdownNow();
    }

    /** Until the node is ready, this only repairs the copy of a coordinator that is new, was down or lost its disk. */
    private void importLegacyEntries() {
        try {
            boolean isReady = service.getNodeStatus().ready();
            if (legacy.readMajority().get(IMPORT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS) && isReady) {
                commitRevocations(legacy.getSessionIds());
                imported = true;
                importThread.shutdown();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (ExecutionException | TimeoutException | RuntimeException e) {
            LOGGER.debug("Cannot import the signed-out sessions; retrying in {} ms", IMPORT_INTERVAL_MS, e);
        }
    }

    private void commitRevocations(Set<String> sessionIds) {
        List<Command> commands = sessionIds.stream()
                .filter(sessionId -> !service.getHistory().isUserSessionRevoked(sessionId))
                .<Command>map(Command.RevokeUserSession::new)
                .toList();
        if (!commands.isEmpty()) {
            service.executeCommands(commands).join();
        }
    }
}
