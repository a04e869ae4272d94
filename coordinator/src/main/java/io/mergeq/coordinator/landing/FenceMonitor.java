package io.mergeq.coordinator.landing;

import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.tasks.TaskGroup;
import io.mergeq.git.GitException;
import io.mergeq.loop.Backoff;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link StaleStateCheck} until it passes, and on the leader a {@link FenceRefresher} and a {@link FenceGate}. */
public final class FenceMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(FenceMonitor.class);
    private static final long POLL_INTERVAL_MS = 100;

    /** How long after its last event a queue must stay active, so that its fence covers that event. */
    public static final Duration MAX_REFRESH_DELAY =
            FenceRefresher.INTERVAL.multipliedBy(2).plusSeconds(5);

    private final Backoff backoff = new Backoff(POLL_INTERVAL_MS, FenceGate.OPEN_POLL_INTERVAL.toMillis());
    private final QueueService service;

    private FenceMonitor(QueueService service) {
        this.service = service;
    }

    /** {@code gate} is empty if the queue has neither a code host nor a launcher. */
    public static void start(
            QueueService service,
            StaleStateCheck check,
            FenceGuard guard,
            FenceRefresher refresher,
            Optional<FenceGate> gate,
            TaskGroup tasks) {
        FenceMonitor monitor = new FenceMonitor(service);
        tasks.createTask(TaskGroup.Scope.ANY_NODE, () -> monitor.runComparison(check, guard))
                .requestStep(0);
        long intervalMs = FenceRefresher.INTERVAL.toMillis();
        tasks.createTask(TaskGroup.Scope.LEADER, () -> monitor.runRefresher(refresher))
                .requestStep(intervalMs);
        gate.ifPresent(present -> tasks.repeatAction(
                TaskGroup.Scope.ANY_NODE,
                POLL_INTERVAL_MS,
                () -> present.updateGate(service.getNodeStatus().isLeader())));
    }

    private long runRefresher(FenceRefresher refresher) {
        try {
            if (service.getNodeStatus().isLeader()) {
                refresher.refreshFence();
            }
        } catch (GitException | CompletionException e) {
            LOGGER.debug("Cannot request a fence", e);
        }
        return FenceRefresher.INTERVAL.toMillis();
    }

    private long runComparison(StaleStateCheck check, FenceGuard guard) {
        if (!service.getNodeStatus().ready()) {
            return POLL_INTERVAL_MS;
        }
        return check.compareState(guard) ? TaskGroup.NO_DELAY_SET : backoff.takeDelayMs();
    }
}
