package io.mergeq.coordinator.health;

import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.state.JobLedger;
import io.mergeq.core.state.QueueView;
import java.util.List;
import java.util.Optional;

/** Finds the required jobs that no worker can run. */
public final class JobWorkerCheck {
    private JobWorkerCheck() {}

    /** Of the further queues, only those with changes have a problem. */
    public static Optional<String> findProblem(QueueView queue) {
        return queue.getName().equals(QueueName.DEFAULT) || queue.countPendingAndHeldChanges() > 0
                ? findProblem(queue, List.of(ChangeSpec.ALL_TARGETS))
                : Optional.empty();
    }

    /** Considers only the jobs that a build of {@code targets} needs. */
    public static Optional<String> findProblem(QueueView queue, List<String> targets) {
        JobLedger jobs = queue.getLedger().getJobs();
        boolean hasOutdatedWorker = queue.getLedger()
                .getCluster()
                .streamActiveSessions()
                .anyMatch(session -> session.labels().isEmpty());
        return jobs.selectJobs(targets).stream()
                .filter(job -> !jobs.hasWorker(job))
                .map(job -> "job " + job.name() + describeCause(job, hasOutdatedWorker))
                .reduce((first, second) -> first + "; " + second);
    }

    private static String describeCause(RequiredJob job, boolean hasOutdatedWorker) {
        if (job.runsOnTeamCi()) {
            return " cannot start, because the leader cannot push branches for the team's CI";
        } else if (job.labels().isEmpty()) {
            return " has no worker " + (hasOutdatedWorker ? "of release 0.4 or later" : "that accepts builds");
        }
        return " has no worker with the labels " + String.join(",", job.labels());
    }
}
