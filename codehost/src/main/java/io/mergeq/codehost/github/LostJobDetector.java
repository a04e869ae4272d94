package io.mergeq.codehost.github;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.mergeq.codehost.Caches;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.JsonClient;
import io.mergeq.codehost.ci.CheckState;
import io.mergeq.codehost.ci.CiObservation.Report;
import io.mergeq.codehost.ci.CiObservation.Workflow;
import io.mergeq.codehost.ci.CiRun;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Finds the jobs of Actions that have failed without a failed step, which is how GitHub reports the loss of a runner. Thread-safe. */
final class LostJobDetector {
    private final JsonClient repository;
    private final Runnable requestListener;
    private final Cache<String, Boolean> isLostByJob =
            CacheBuilder.newBuilder().expireAfterAccess(Duration.ofHours(1)).build();

    /** {@code requestListener} is called before each request. */
    LostJobDetector(JsonClient repository, Runnable requestListener) {
        this.repository = repository;
        this.requestListener = requestListener;
    }

    /**
     * Returns {@code workflow} with its lost jobs as cancelled. It reads the required jobs that have failed, and the first that has. If that
     * one was lost, it may have caused the other failures, so the workflow counts as cancelled too.
     */
    Workflow cancelLostJobs(CiRun run, Workflow workflow) {
        if (!workflow.isPushOf(run.branch())) {
            return workflow;
        }
        List<Report> jobs = new ArrayList<>();
        CheckState state = workflow.state();
        boolean isFirstFailure = true;
        for (Report job : workflow.jobs()) {
            boolean hasFailed = job.state() == CheckState.FAILED;
            boolean isLost = hasFailed && (isFirstFailure || run.checks().contains(job.check())) && isLostJob(job);
            jobs.add(isLost ? job.withState(CheckState.CANCELLED) : job);
            if (isLost && isFirstFailure && state == CheckState.FAILED) {
                state = CheckState.CANCELLED;
            }
            isFirstFailure &= !hasFailed;
        }
        return new Workflow(
                workflow.id(),
                workflow.event(),
                workflow.branch(),
                state,
                workflow.url(),
                workflow.createdAt(),
                List.copyOf(jobs),
                workflow.createsJobsLate());
    }

    /** A job has the id of its check run. A check run that a step has created is no job, and keeps its conclusion. */
    private boolean isLostJob(Report job) {
        return Caches.loadValue(isLostByJob, job.attemptId(), () -> {
            requestListener.run();
            return repository
                    .findJson("/actions/jobs/" + job.attemptId())
                    .map(found -> found.path("steps"))
                    .filter(JsonNode::isArray)
                    .filter(steps -> Json.streamElements(steps)
                            .map(step -> CheckState.parseExecution(
                                    "completed", step.path("conclusion").asText("")))
                            .noneMatch(CheckState.FAILED::equals))
                    .isPresent();
        });
    }
}
