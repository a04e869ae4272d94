package io.mergeq.coordinator.health;

import com.google.common.base.Ascii;
import io.mergeq.api.HealthProblem;
import io.mergeq.protocol.session.WorkerMessage;
import io.mergeq.protocol.session.WorkerProblem;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;

/** Collects the problems in the heartbeats of the workers that are connected to this coordinator. It is thread-safe. */
public final class WorkerProblemCheck {
    /** Bridges the time between a CI job that has ended and the next one with the same problem. */
    private static final Duration RETENTION = Duration.ofSeconds(30);

    private static final int MAX_MESSAGE_LENGTH = 700;

    private record Report(List<WorkerProblem> problems, Instant expiration) {}

    private final InstantSource clock;
    private final Map<String, Report> reportsByWorker = new ConcurrentSkipListMap<>();

    /** Creates the check, and adds it to {@code health}. */
    public WorkerProblemCheck(ClusterHealth health, InstantSource clock) {
        this.clock = clock;
        health.addCheck(HealthProblem.Kind.WORKER_CANNOT_FETCH, () -> findProblem(WorkerProblem.Kind.CANNOT_FETCH));
        health.addCheck(HealthProblem.Kind.WORKER_DISK_FULL, () -> findProblem(WorkerProblem.Kind.DISK_FULL));
    }

    public void recordHeartbeat(WorkerMessage.Heartbeat heartbeat) {
        if (heartbeat.problems().isEmpty()) {
            reportsByWorker.remove(heartbeat.workerName());
        } else {
            reportsByWorker.put(
                    heartbeat.workerName(),
                    new Report(heartbeat.problems(), clock.instant().plus(RETENTION)));
        }
    }

    private Optional<String> findProblem(WorkerProblem.Kind kind) {
        reportsByWorker.values().removeIf(report -> clock.instant().isAfter(report.expiration));
        List<String> messages = reportsByWorker.entrySet().stream()
                .flatMap(entry -> entry.getValue().problems.stream()
                        .filter(problem -> problem.kind() == kind)
                        .map(problem ->
                                entry.getKey() + " " + Ascii.truncate(problem.message(), MAX_MESSAGE_LENGTH, "...")))
                .toList();
        return messages.stream()
                .findFirst()
                .map(first -> messages.size() == 1
                        ? first
                        : first + "; at least " + messages.size() + " workers have such a problem");
    }
}
