package io.mergeq.codehost.gitea;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Suppliers;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.ci.CheckState;
import io.mergeq.codehost.ci.CiCanceller;
import io.mergeq.codehost.ci.CiHost;
import io.mergeq.codehost.ci.CiObservation;
import io.mergeq.codehost.ci.CiObservation.Report;
import io.mergeq.codehost.ci.CiObservation.Workflow;
import io.mergeq.codehost.ci.CiReporter;
import io.mergeq.codehost.ci.CiRun;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the commit statuses of runs, or their workflows, because the statuses of Gitea Actions have no creator. */
record GiteaCi(GiteaApi api, int threadCount) implements CiHost {
    @Override
    public Map<CiRun, CiObservation> readObservations(List<CiRun> runs) {
        Map<CiRun, CiObservation> observations = new ConcurrentHashMap<>();
        AtomicReference<@Nullable CodeHostException> refusal = new AtomicReference<>();
        ConcurrentReads.readAll(runs, threadCount, run -> {
            try {
                observations.put(run, readObservation(run));
            } catch (CodeHostException e) {
                if (e.isTransient()) {
                    throw e;
                }
                refusal.set(e);
            }
        });
        CodeHostException error = refusal.get();
        if (error != null && observations.isEmpty()) {
            throw error;
        }
        return observations;
    }

    /** Gitea has no route that cancels a workflow. */
    @Override
    public CiCanceller getActionsCanceller() {
        return CiCanceller.UNSUPPORTED;
    }

    private CiObservation readObservation(CiRun run) {
        if (run.reporter() instanceof CiReporter.App) {
            throw new IllegalArgumentException("Gitea has no Apps, but the reporter is " + run.reporter());
        }
        boolean usesActions = run.reporter() instanceof CiReporter.Actions;
        return new CiObservation(
                run.commit(),
                usesActions ? List.of() : readStatuses(run.commit()),
                usesActions ? readWorkflows(run) : List.of(),
                api.repository.getLatestResponseTime());
    }

    private List<Report> readStatuses(String commit) {
        return listStatuses(commit).stream()
                .map(status -> Report.ofCommitStatus(
                        status.path("context").asText(),
                        status.at("/creator/login").asText(),
                        Json.requireValue(status, "/status").asText(),
                        status.path("description").asText(),
                        status.path("target_url").asText()))
                .toList();
    }

    /** Lists every status, because the combined status has only the latest of each check, whoever posted it. */
    private List<JsonNode> listStatuses(String commit) {
        try {
            // Despite its name, this order starts with the lowest index, so a new status moves none to another page.
            return api.listPages("/commits/" + commit + "/statuses?sort=highestindex").stream()
                    .sorted(Comparator.comparingLong(GiteaCi::getId))
                    .toList();
        } catch (CodeHostException e) {
            if (e.getHttpStatus() != 404) {
                throw e;
            }
            // Throws if the repository is inaccessible, which has the same status as a missing commit.
            api.readDefaultBranch();
            return List.of();
        }
    }

    private List<Workflow> readWorkflows(CiRun run) {
        List<JsonNode> workflows;
        try {
            workflows = api.listPages("/actions/runs?event=push&head_sha=" + run.commit(), "/workflow_runs");
        } catch (CodeHostException e) {
            if (e.getHttpStatus() != 403) {
                throw e;
            }
            throw new CodeHostException(
                    "Gitea lists the runs of Actions only to an owner of the repository; add mergeq's account to the team Owners: "
                            + e.getMessage(),
                    403);
        }
        Supplier<List<JsonNode>> statuses = Suppliers.memoize(() -> listStatuses(run.commit()));
        return workflows.stream()
                .filter(workflow -> workflow.path("head_sha").asText().equals(run.commit()))
                .map(workflow -> readWorkflow(workflow, statuses))
                .toList();
    }

    private Workflow readWorkflow(JsonNode workflow, Supplier<List<JsonNode>> statuses) {
        List<JsonNode> jobs = api.listPages("/actions/runs/" + getId(workflow) + "/jobs", "/jobs");
        return new Workflow(
                getId(workflow),
                workflow.path("event").asText(),
                workflow.path("head_branch").asText(),
                parseState(workflow),
                workflow.path("html_url").asText(),
                // Only jobs have a time of creation.
                jobs.isEmpty()
                        ? api.repository.getLatestResponseTime()
                        : Instant.parse(
                                Json.requireValue(jobs.get(0), "/created_at").asText()),
                jobs.stream()
                        .flatMap(job -> Stream.concat(
                                streamEarlierFailures(job, statuses),
                                Stream.of(createReport(
                                        job, parseState(job), job.path("id").asText()))))
                        .toList(),
                /* createsJobsLate= */ false);
    }

    /** A rerun overwrites {@code job}, but its {@code statuses} remain. They have no creator, and the state "failure" after a cancellation. */
    private static Stream<Report> streamEarlierFailures(JsonNode job, Supplier<List<JsonNode>> statuses) {
        if (job.path("run_attempt").asInt() <= 1) {
            return Stream.empty();
        }
        return statuses.get().stream()
                .filter(status -> !status.hasNonNull("creator")
                        && status.path("status").asText().equals("failure")
                        && !status.path("description").asText().equals("Has been cancelled")
                        && !status.path("target_url").asText().isEmpty()
                        && job.path("html_url")
                                .asText()
                                .endsWith(status.path("target_url").asText()))
                .map(status -> createReport(job, CheckState.FAILED, "status " + getId(status)));
    }

    private static Report createReport(JsonNode job, CheckState state, String attemptId) {
        return new Report(
                job.path("name").asText(),
                new CiReporter.Actions(),
                state,
                job.path("html_url").asText(),
                attemptId);
    }

    private static CheckState parseState(JsonNode execution) {
        return CheckState.parseExecution(
                execution.path("status").asText(), execution.path("conclusion").asText());
    }

    private static long getId(JsonNode object) {
        return Json.requireValue(object, "/id").asLong();
    }
}
