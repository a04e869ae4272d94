package io.mergeq.coordinator.queues;

import com.google.common.util.concurrent.RateLimiter;
import io.mergeq.config.ConfigException;
import io.mergeq.coordinator.ci.CiService;
import io.mergeq.coordinator.landing.FenceMonitor;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.QueueName;
import io.mergeq.git.QueueRefs;
import io.mergeq.git.landing.RefListing;
import io.mergeq.git.landing.RemoteRefs;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One queue on one coordinator. Its services start when they are first needed. Their tasks run while the queue has work, and for a short
 * time after an event or a request. Thread-safe.
 */
final class ManagedQueue {
    private static final Logger LOGGER = LoggerFactory.getLogger(ManagedQueue.class);

    /** Lets every task that is due take some steps. */
    private static final Duration SHORT_ACTIVITY = Duration.ofSeconds(2);

    private static final Duration START_RETRY_DELAY = Duration.ofSeconds(10);

    /** The services hold caches, and a target command may leave a server running. Both are worth keeping between two changes. */
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

    private final NodeContext node;
    private final ManagedRepository repository;
    private final CompletableFuture<Void> predecessorsClosed;
    private final Object lifecycleLock = new Object();
    private final AtomicBoolean isStarting = new AtomicBoolean();
    private final AtomicLong activeUntilNs = new AtomicLong(System.nanoTime());
    private volatile QueueSummary summary;
    private volatile @Nullable QueueServices services;
    private volatile @Nullable String reportedStartError;
    private volatile long nextStartNs = System.nanoTime();
    private volatile boolean isStartRequested;
    private volatile boolean isClosed;
    private volatile boolean isExpired;

    // Only updateState uses these.
    private long eventSequence;
    private boolean wasLeader;

    // Only observeListing uses this.
    private @Nullable String listedFence;

    /** {@code predecessorsClosed} completes when no earlier services use this queue's directories and refs. */
    ManagedQueue(
            NodeContext node,
            ManagedRepository repository,
            QueueSummary summary,
            CompletableFuture<Void> predecessorsClosed) {
        this.node = node;
        this.repository = repository;
        this.summary = summary;
        this.predecessorsClosed = predecessorsClosed;
    }

    QueueSummary getSummary() {
        return summary;
    }

    void setSummary(QueueSummary newSummary) {
        summary = newSummary;
    }

    /** Returns whether the services have been idle for so long that they should stop. */
    boolean isExpired() {
        return isExpired;
    }

    ManagedRepository getRepository() {
        return repository;
    }

    Optional<QueueServices> findStartedServices() {
        return Optional.ofNullable(services);
    }

    QueueRefs getRefs() {
        return QueueRefs.fromSettings(summary.settings());
    }

    String getFenceRef() {
        return getRefs().getFenceRef(repository.getConfig().landing().fenceRef());
    }

    /** Returns the services for a request, and resumes their tasks. */
    QueueServices useServices() throws IOException {
        QueueServices started = startServices();
        extendActivity(SHORT_ACTIVITY);
        started.getTasks().setState(true, node.cluster().getNodeStatus().isLeader());
        return started;
    }

    /** See {@link QueueDirectory#requireCurrentQueue}. A queue without work has no change that a write could affect. */
    void requireCurrentState(boolean isWrite) {
        if (!isWrite || !summary.hasWork()) {
            findStartedServices().ifPresent(QueueServices::requireNoRefusal);
            return;
        }
        try {
            useServices().requireCurrentState();
        } catch (IOException | ConfigException e) {
            // As during an outage of the remote, changes can still be cancelled, and nothing lands.
            LOGGER.debug("Cannot start the services of queue {}", summary.name(), e);
        }
    }

    /**
     * Suspends or resumes the tasks, and starts the services in the background if they are needed. Calls must not overlap.
     *
     * @param isOnlyQueue whether the cluster has no other queue, in which case this one is never suspended
     * @param idleStarts limits the starts and resumptions of queues without work, of which a restore causes one for every queue
     */
    void updateState(boolean isLeader, boolean isOnlyQueue, RateLimiter idleStarts) {
        QueueSummary current = summary;
        boolean isBusy =
                isOnlyQueue || current.hasWork() || repository.getConfig().isShadow();
        boolean isNeeded = isBusy
                || current.name().equals(QueueName.DEFAULT)
                || (isLeader
                        && (current.needsLeader()
                                || isStartRequested
                                || current.settings().usesCodeHost()
                                || CodeHostRequirement.isRecordingDue(current, repository)
                                || repository.getConfig().codeHost().isPresent()));
        QueueServices started = services;
        if (started == null) {
            if (isNeeded
                    && !current.settings().isPattern()
                    && !isStarting.get()
                    && System.nanoTime() - nextStartNs >= 0
                    && (isBusy || idleStarts.tryAcquire())) {
                isStarting.set(true);
                repository.getStepExecutor().execute(this::startInBackground);
            }
            return;
        }
        boolean isActive = System.nanoTime() - activeUntilNs.get() < 0;
        boolean isDefault = current.name().equals(QueueName.DEFAULT);
        // The default queue's fence covers the controls and all queues, so a pause of all queues wakes no other.
        long sequence = isDefault
                ? node.cluster().getHistory().getLastEventSequence() + current.controlVersion()
                : node.cluster().getLastEventSequence(current.name());
        // A new leader repeats the wait for the fence that its predecessor had begun.
        if ((isActive || isBusy || isDefault) && (sequence != eventSequence || (isLeader && !wasLeader))) {
            extendActivity(FenceMonitor.MAX_REFRESH_DELAY);
        }
        boolean hasDuty = started.getCi().filter(CiService::hasBranches).isPresent()
                || started.awaitsStateCheck()
                || (isLeader && (current.needsLeader() || CodeHostRequirement.isRecordingDue(current, repository)))
                || (isLeader && !started.getGate().isOpen() && !current.hasRemoteError());
        // A coordinator that has stopped leading closes its gate.
        if (isBusy
                || (hasDuty && (isActive || idleStarts.tryAcquire()))
                || (wasLeader && !isLeader && started.hasGate())) {
            extendActivity(SHORT_ACTIVITY);
        }
        eventSequence = sequence;
        wasLeader = isLeader;
        long idleNs = System.nanoTime() - activeUntilNs.get();
        started.getTasks().setState(idleNs < 0, isLeader);
        isStartRequested = false;
        isExpired = !isNeeded && idleNs > IDLE_TIMEOUT.toNanos();
    }

    /** Wakes the lander if {@code listing}, which is empty after a failure, contradicts the queue. Calls must not overlap. */
    void observeListing(Optional<RefListing> listing) {
        QueueSummary current = summary;
        Optional<RemoteRefs> refs = listing.flatMap(present -> present.findRefs(getRefs(), getFenceRef()));
        // The lander records the start and the end of an error.
        if (refs.isPresent()
                ? current.hasRemoteError() || !refs.get().tip().equals(current.commit())
                : !current.hasRemoteError()) {
            isStartRequested = true;
            extendActivity(SHORT_ACTIVITY);
            findStartedServices().ifPresent(QueueServices::requestFetch);
        }
        if (refs.isPresent()
                && findStartedServices()
                        .filter(started -> started.observeFence(refs.get().fence()))
                        .isPresent()) {
            extendActivity(SHORT_ACTIVITY);
        }
        if (refs.isPresent()
                && !refs.get().fence().equals(listedFence)
                && findStartedServices().filter(QueueServices::hasGate).isPresent()) {
            // Another cluster may have taken the fence, which closes the gate.
            extendActivity(SHORT_ACTIVITY);
            listedFence = refs.get().fence();
        }
    }

    /** Waits for a start that is in progress, and for the end of all tasks. */
    void stopServices() {
        isClosed = true;
        synchronized (lifecycleLock) {
            QueueServices started = services;
            services = null;
            try {
                if (started != null) {
                    started.close();
                }
            } catch (IOException e) {
                LOGGER.warn("The services of queue {} did not stop cleanly", summary.name(), e);
            }
        }
    }

    /** Like {@link #stopServices}, after the removal of the queue. Services that have not started have left no pins. */
    void stopRemovedQueue() {
        QueueServices started = services;
        stopServices();
        try {
            if (started != null) {
                started.deletePins(summary.settings());
            }
        } catch (IOException | CompletionException e) {
            LOGGER.warn("The pins of the removed queue {} stay on the remote: {}", summary.name(), e.getMessage());
        }
    }

    private QueueServices startServices() throws IOException {
        QueueServices started = services;
        if (started != null) {
            return started;
        }
        predecessorsClosed.join();
        synchronized (lifecycleLock) {
            if (isClosed) {
                throw new IOException("they are restarting");
            }
            started = services;
            if (started == null) {
                started = QueueServices.start(node, repository, this::getSummary);
                services = started;
            }
            return started;
        }
    }

    private void startInBackground() {
        try {
            useServices();
        } catch (IOException | RuntimeException e) {
            nextStartNs = System.nanoTime() + START_RETRY_DELAY.toNanos();
            isStartRequested = false;
            String message = "the leader cannot start the queue's services: " + e.getMessage();
            // An earlier error of the remote would hide the cause.
            if (!isClosed
                    && !(summary.hasRemoteError() && message.equals(reportedStartError))
                    && node.cluster().getNodeStatus().isLeader()) {
                reportedStartError = message;
                LOGGER.warn("Queue {}: {}", summary.name(), message);
                var unused = node.cluster()
                        .forQueue(summary.name())
                        .executeCommand(new MainlineCommand.SetRemoteError(message));
            }
        } finally {
            isStarting.set(false);
        }
    }

    private void extendActivity(Duration duration) {
        activeUntilNs.accumulateAndGet(
                System.nanoTime() + duration.toNanos(), (old, next) -> next - old > 0 ? next : old);
    }
}
