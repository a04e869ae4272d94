package io.mergeq.worker;

import io.mergeq.core.model.SessionId;
import io.mergeq.protocol.session.CoordinatorMessage;
import io.mergeq.protocol.session.WorkerMessage;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's decision logic: it keeps one session open, replaces it when it ends, and asks the cluster to close ended
 * sessions so that their slots return before their leases expire. It performs no I/O and is confined to its event loop.
 */
public final class Worker {
    static final long HEARTBEAT_INTERVAL_MS = 500;

    /** A partition can end one session before its first lease. More in a row mean that the leader refuses this worker. */
    private static final int MAX_REFUSAL_COUNT = 2;

    private static final long REFUSAL_BACKOFF_MS = 30_000;
    private static final Logger LOGGER = LoggerFactory.getLogger(Worker.class);

    private final String name;
    private final int slotCount;
    private final List<String> labels;
    private final WorkerEnvironment environment;
    private final FailoverConnection connection;
    private final Set<SessionId> unclosedSessions = new LinkedHashSet<>();
    private final CompletableFuture<Void> shutdown = new CompletableFuture<>();
    private @Nullable Session session;
    private int refusalCount;
    private long resumeAtMs = Long.MIN_VALUE;
    private boolean shuttingDown;
    private boolean replacesSessions = true;

    public Worker(String name, int slotCount, List<String> labels, WorkerEnvironment environment) {
        this.name = name;
        this.slotCount = slotCount;
        this.labels = labels;
        this.environment = environment;
        this.connection = new FailoverConnection(
                environment.loop(),
                environment.transport(),
                environment.random(),
                this::sendHeartbeat,
                this::receiveMessage);
    }

    /** Starts the worker. No build of {@code endedSessions}, which an earlier process opened, may be running. */
    public void start(List<SessionId> endedSessions) {
        unclosedSessions.addAll(endedSessions);
        session = createSession();
        connection.openNextStream();
        environment.loop().scheduleTask(HEARTBEAT_INTERVAL_MS, this::handleHeartbeatTimer);
    }

    /** Starts the worker of a CI job, which shuts down when its only session ends. */
    void startSingleSession() {
        replacesSessions = false;
        start(List.of());
    }

    /** Aborts the builds and closes the session. */
    public void requestShutdown() {
        shuttingDown = true;
        if (session != null) {
            session.shutDown();
        }
    }

    /** Shuts down together with the report of the running build, so that the leader funds no other. */
    void shutDownAfterBuild() {
        shuttingDown = true;
        if (session != null) {
            session.endWithNextReport();
        }
    }

    /** Returns a future that completes after {@link #requestShutdown}, once the cluster has closed the session. */
    public CompletableFuture<Void> getShutdown() {
        return shutdown.copy();
    }

    private Session createSession() {
        return new Session(environment, connection::sendMessage, this::handleSessionEnd);
    }

    private void handleHeartbeatTimer() {
        if (!shutdown.isDone()) {
            connection.checkAcknowledgementTimeout();
            sendHeartbeat();
            environment.loop().scheduleTask(HEARTBEAT_INTERVAL_MS, this::handleHeartbeatTimer);
        }
    }

    private void sendHeartbeat() {
        unclosedSessions.forEach(id -> connection.sendMessage(new WorkerMessage.CloseSession(id, shuttingDown)));
        if (session != null && environment.loop().getNowMs() >= resumeAtMs) {
            session.sendHeartbeat(name, slotCount, labels);
        }
    }

    private void receiveMessage(CoordinatorMessage message) {
        if (session != null && session.getId().equals(message.session())) {
            session.receiveMessage(message);
        } else if (message instanceof CoordinatorMessage.SessionEnded) {
            unclosedSessions.remove(message.session());
            if (session == null && unclosedSessions.isEmpty()) {
                connection.close();
                shutdown.complete(null);
            }
        } else if (message instanceof CoordinatorMessage.GrantLease) {
            // A delayed opening heartbeat can open a session after the worker has ended it.
            unclosedSessions.add(message.session());
        }
    }

    private void handleSessionEnd() {
        unclosedSessions.add(Objects.requireNonNull(session).getId());
        refusalCount = session.wasGranted() || shuttingDown ? 0 : refusalCount + 1;
        if (refusalCount > MAX_REFUSAL_COUNT) {
            LOGGER.error(
                    "The cluster refuses this worker, as it does while another one has the name {}; give each its own with --name. Retrying in {} s",
                    name,
                    REFUSAL_BACKOFF_MS / 1_000);
            resumeAtMs = environment.loop().getNowMs() + REFUSAL_BACKOFF_MS;
        }
        session = replacesSessions && !shuttingDown ? createSession() : null;
        sendHeartbeat();
    }
}
