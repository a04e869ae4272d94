package io.mergeq.coordinator.health;

import io.mergeq.coordinator.QueueService;
import io.mergeq.core.QueueView;
import io.mergeq.core.ledger.JobLedger;
import io.mergeq.core.queue.ChangeSpec;
import java.util.List;
import java.util.Optional;

/** Finds the required jobs that no worker can run. */
public final class JobWorkerCheck {
    private JobWorkerCheck() {}

    public static Optional<String> findProblem(QueueService service) {
        return service.readCopy((queue, submissions) -> findProblem(queue, List.of(ChangeSpec.ALL_TARGETS)))
                .join();
    }

    /** Considers only the jobs that a build of {@code targets} needs. */
    public static Optional<String> findProblem(QueueView queue, List<String> targets) {
        JobLedger jobs = queue.getLedger().getJobs();
        boolean hasOutdatedWorker = queue.getLedger()
                .streamActiveSessions()
                .anyMatch(session -> session.labels().isEmpty());
        return jobs.selectJobs(targets).stream()
                .filter(job -> !jobs.hasWorker(job))
                .map(job -> "job " + job.name() + " has no worker "
                        + (job.labels().isEmpty()
                                ? (hasOutdatedWorker ? "of release 0.4 or later" : "that accepts builds")
                                : "with the labels " + String.join(",", job.labels())))
                .reduce((first, second) -> first + "; " + second);
    }
}
