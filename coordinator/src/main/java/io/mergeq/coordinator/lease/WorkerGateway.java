package io.mergeq.coordinator.lease;

import io.mergeq.coordinator.routing.Batcher;
import io.mergeq.coordinator.routing.CommandExecutor;
import io.mergeq.coordinator.routing.LeaderService;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.SessionLimits;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.Run;
import io.mergeq.loop.EventLoop;
import io.mergeq.protocol.peer.RenewalResult;
import io.mergeq.protocol.session.CoordinatorMessage;
import io.mergeq.protocol.session.WorkerMessage;
import io.mergeq.replication.ReplicatedLog;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Terminates worker streams, on the leader or a follower, and relays their traffic to the leader in batches. It retries
 * nothing: a worker repeats each message until it sees the effect.
 */
public final class WorkerGateway {
    private static final long RENEWAL_BATCH_DELAY_MS = 20;
    private static final int MAX_RENEWALS_PER_BATCH = 1_000;
    private static final Logger LOGGER = LoggerFactory.getLogger(WorkerGateway.class);

    private record Renewal(WorkerStream stream, WorkerMessage.Heartbeat heartbeat, long lastBuildId) {}

    private final EventLoop loop;
    private final ReplicatedLog<?> log;
    private final LeaderService leader;
    private final CommandExecutor commands;
    private final BuildDispatcher dispatcher;
    private final long leaseMs;
    private final Batcher<Renewal> renewals;
    private final Set<Command> inFlightCommands = new HashSet<>();

    public WorkerGateway(
            EventLoop loop,
            ReplicatedLog<?> log,
            LeaderService leader,
            CommandExecutor commands,
            BuildDispatcher dispatcher,
            long leaseMs) {
        this.loop = loop;
        this.log = log;
        this.leader = leader;
        this.commands = commands;
        this.dispatcher = dispatcher;
        this.leaseMs = leaseMs;
        this.renewals = new Batcher<>(loop, RENEWAL_BATCH_DELAY_MS, MAX_RENEWALS_PER_BATCH, this::renewLeases);
    }

    /** A message modifies the state only through commands, so one that cannot be handled is dropped, and stops nothing else. */
    public void receiveMessage(WorkerStream stream, WorkerMessage message) {
        try {
            handleMessage(stream, message);
        } catch (RuntimeException | StackOverflowError e) {
            LOGGER.error("Cannot handle a message of session {}", message.session(), e);
        }
    }

    private void handleMessage(WorkerStream stream, WorkerMessage message) {
        SessionId session = message.session();
        if (message instanceof WorkerMessage.Heartbeat heartbeat) {
            receiveHeartbeat(stream, heartbeat);
        } else if (message instanceof WorkerMessage.ReportBuild report) {
            Run run = dispatcher.getLedger().findRun(report.build());
            if (run != null) {
                executeCommand(
                        new Command.FinishBuild(
                                report.build(), session, dispatcher.correctReport(run, report.report())),
                        () -> {});
            }
            if (report.closesSession()) {
                receiveMessage(stream, new WorkerMessage.CloseSession(session, true));
            }
        } else if (message instanceof WorkerMessage.CloseSession close) {
            executeCommand(
                    new Command.CloseSession(
                            session, close.shutdown() ? Long.valueOf(Command.CloseSession.SHUTDOWN) : null),
                    () -> stream.sendMessage(new CoordinatorMessage.SessionEnded(session)));
        }
    }

    /** Forgets {@code stream}. Its session stays open, because the worker may reconnect to any coordinator. */
    public void removeStream(WorkerStream stream) {
        dispatcher.detachStream(stream);
    }

    private void receiveHeartbeat(WorkerStream stream, WorkerMessage.Heartbeat heartbeat) {
        SessionId session = heartbeat.session();
        dispatcher.attachStream(heartbeat, stream);
        Runnable requestRenewal =
                () -> renewals.addItem(new Renewal(stream, heartbeat, dispatcher.getLastBuildId()), 1);
        WorkerSession stored = dispatcher.getLedger().findSession(session);
        // The stored labels are the launcher's for a CI job, and empty for a session from before rules version 3.
        if (stored == null ? heartbeat.opening() : !stored.labels().equals(heartbeat.labels())) {
            executeCommand(
                    new Command.OpenSession(
                            session, heartbeat.workerName(), heartbeat.slotCount(), leaseMs, heartbeat.labels()),
                    requestRenewal);
        } else {
            requestRenewal.run();
        }
        if (dispatcher.supportsSessionLimits()
                && !heartbeat.limits().equals(stored == null ? SessionLimits.NONE : stored.getLimits())) {
            executeCommand(new Command.SetSessionLimits(session, heartbeat.limits()), () -> {});
        }
        if (dispatcher.supportsTestResults()) {
            for (WorkerMessage.RunFailures failures : heartbeat.failures()) {
                if (dispatcher.getLedger().findRun(failures.build()) != null) {
                    executeCommand(new Command.ReportFailures(failures.build(), session, failures.tests()), () -> {});
                }
            }
        }
    }

    private void renewLeases(List<Renewal> batch) {
        List<SessionId> sessions =
                batch.stream().map(renewal -> renewal.heartbeat().session()).toList();
        // A lagging coordinator does not answer, so its workers move to another. It must not renew either: the leader
        // would keep funding builds on sessions that cannot receive them.
        loop.handleCompletion(
                log.awaitReadBarrier().thenComposeAsync(unused -> leader.renewLeases(sessions), loop),
                result -> batch.forEach(renewal -> answerRenewal(renewal, result)),
                error -> LOGGER.debug("Could not renew {} leases: {}", sessions.size(), error.getMessage()));
    }

    private void answerRenewal(Renewal renewal, RenewalResult result) {
        SessionId session = renewal.heartbeat().session();
        if (result.endedSessions().contains(session)) {
            renewal.stream().sendMessage(new CoordinatorMessage.SessionEnded(session));
        } else {
            dispatcher.sendGrant(renewal.stream(), renewal.heartbeat(), renewal.lastBuildId());
        }
    }

    /** Executes {@code command} unless an equal one is in flight. */
    private void executeCommand(Command command, Runnable onApplied) {
        if (inFlightCommands.add(command)) {
            loop.handleCompletion(
                    commands.executeCommand(command),
                    rejection -> {
                        inFlightCommands.remove(command);
                        onApplied.run();
                    },
                    error -> inFlightCommands.remove(command));
        }
    }
}
