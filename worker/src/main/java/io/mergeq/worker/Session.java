package io.mergeq.worker;

import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.SessionLimits;
import io.mergeq.loop.EventLoop;
import io.mergeq.protocol.session.CoordinatorMessage;
import io.mergeq.protocol.session.WorkerMessage;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One session of a worker. It is opening until its first grant, then active, then ending until its builds have stopped.
 * Only an active session starts builds.
 */
final class Session {
    private static final Logger LOGGER = LoggerFactory.getLogger(Session.class);

    private final SessionId id;
    private final EventLoop loop;
    private final BuildExecutor executor;
    private final ActivityRecorder recorder;
    private final Consumer<WorkerMessage> sender;
    private final Runnable onEnded;
    private final Lease lease;
    private final SessionBuilds builds;
    private EventLoop.Timer leaseTimer = () -> {};
    private boolean ending;
    private boolean shuttingDown;
    private boolean endsWithNextReport;

    /** Creates a session that calls {@code onEnded} once, when it is ending and no build runs. */
    Session(WorkerEnvironment environment, Consumer<WorkerMessage> sender, Runnable onEnded) {
        this.id = environment.sessionIds().get();
        this.loop = environment.loop();
        this.executor = environment.executor();
        this.recorder = environment.recorder();
        this.sender = sender;
        this.onEnded = onEnded;
        this.lease = new Lease(loop.getNowMs());
        this.builds = new SessionBuilds(id, executor, recorder, this::handleReport);
    }

    SessionId getId() {
        return id;
    }

    boolean wasGranted() {
        return lease.wasGranted();
    }

    void sendHeartbeat(String workerName, int slotCount, List<String> labels) {
        checkLease();
        if (!ending) {
            builds.getUncommittedReports().forEach(sender);
            sender.accept(new WorkerMessage.Heartbeat(
                    id,
                    workerName,
                    slotCount,
                    !lease.wasGranted(),
                    loop.getNowMs(),
                    builds.getKnownBuilds(),
                    labels,
                    executor.listProblems(),
                    new SessionLimits(false, executor.listUnreachableRepositories()),
                    builds.collectFailures(loop.getNowMs())));
        }
    }

    void receiveMessage(CoordinatorMessage message) {
        checkLease();
        if (ending) {
            return;
        }
        if (message instanceof CoordinatorMessage.GrantLease grant) {
            applyGrant(grant);
        } else if (message instanceof CoordinatorMessage.StartBuild start && lease.wasGranted()) {
            builds.startBuild(start.request(), lease.getDeadlineMs());
        } else if (message instanceof CoordinatorMessage.CancelBuild cancel) {
            builds.cancelBuild(cancel.build());
        } else if (message instanceof CoordinatorMessage.SessionEnded) {
            endSession("the leader ended the session");
        }
    }

    /** Ends the session. Its builds are reported as cancelled, so that their loss counts against no change. */
    void shutDown() {
        if (!ending) {
            shuttingDown = true;
            endSession("the worker is shutting down");
        }
    }

    /** Makes the next report after which no build runs also close the session. */
    void endWithNextReport() {
        endsWithNextReport = true;
    }

    private void endSession(String reason) {
        if (!ending) {
            ending = true;
            LOGGER.info("Session {} is ending: {}", id, reason);
            recorder.recordSessionEnd(id, reason);
            leaseTimer.cancel();
            builds.getUncommittedReports().forEach(sender);
            builds.abortBuilds();
            notifyIfEnded();
        }
    }

    private void applyGrant(CoordinatorMessage.GrantLease grant) {
        builds.reconcileBuilds(grant);
        boolean wasOpening = !lease.wasGranted();
        long nowMs = loop.getNowMs();
        if (lease.applyGrant(grant, nowMs)) {
            if (wasOpening) {
                LOGGER.info("Session {} is open, with a lease of {} ms", id, grant.leaseMs());
            }
            builds.extendDeadlines(lease.getDeadlineMs());
            leaseTimer.cancel();
            leaseTimer = loop.scheduleTask(lease.getAbortAtMs() - nowMs, this::checkLease);
        }
        checkLease();
    }

    private void checkLease() {
        if (lease.hasLapsed(loop.getNowMs())) {
            endSession("the lease was not renewed in time");
        }
    }

    private void handleReport(WorkerMessage.ReportBuild report) {
        boolean aborted = shuttingDown && report.report().result() == BuildResult.LOST;
        boolean isLast = (shuttingDown || endsWithNextReport) && !builds.hasRunningBuilds();
        sender.accept(new WorkerMessage.ReportBuild(
                id, report.build(), aborted ? BuildReport.WORKER_SHUTDOWN : report.report(), isLast));
        if (isLast && !ending) {
            shutDown();
        } else {
            notifyIfEnded();
        }
    }

    private void notifyIfEnded() {
        if (ending && !builds.hasRunningBuilds()) {
            onEnded.run();
        }
    }
}
