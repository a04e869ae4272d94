package io.mergeq.coordinator.monitoring;

import io.mergeq.api.ClusterStatus.LostWorker;
import io.mergeq.coordinator.storage.LoggedEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.WorkerSession;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The workers whose latest session expired, which the queue's state no longer holds. It is thread-safe. */
final class LostWorkers {
    private static final Duration RETENTION = Duration.ofDays(1);

    private final Map<String, LostWorker> workersByName = new TreeMap<>();
    private final Clock clock;

    LostWorkers(Clock clock) {
        this.clock = clock;
    }

    synchronized void recordEvent(LoggedEvent logged) {
        if (logged.event() instanceof QueueEvent.SessionClosed closed
                && !closed.session().id().isJobSession()) {
            WorkerSession session = closed.session();
            workersByName.compute(
                    session.workerName(),
                    (name, previous) ->
                            session.suspected() ? new LostWorker(name, session.slotCount(), logged.timeMs()) : null);
            removeExpiredWorkers();
        }
    }

    /** Returns the workers in the order of their names, including any that has since opened another session. */
    synchronized List<LostWorker> listWorkers() {
        removeExpiredWorkers();
        return List.copyOf(workersByName.values());
    }

    private void removeExpiredWorkers() {
        long minTimeMs = clock.millis() - RETENTION.toMillis();
        workersByName.values().removeIf(worker -> worker.lostAtMs() < minTimeMs);
    }
}
