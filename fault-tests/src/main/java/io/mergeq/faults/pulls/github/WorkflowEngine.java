package io.mergeq.faults.pulls.github;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergeq.codehost.Json;
import io.mergeq.faults.pulls.github.RepositoryModel.WorkflowRun;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;

/**
 * Runs workflows on the test server by the rules of GitHub Actions. A job has no check run until those that it needs have ended. One with
 * {@code always()} also runs after a failure or a cancellation. A concurrency group has one running and one pending workflow, and the
 * workflows beyond GitHub's limit are dropped. Thread-safe.
 */
final class WorkflowEngine implements AutoCloseable {
    static final long POLL_INTERVAL_MS = 50;
    static final int MAX_WORKFLOWS_PER_WINDOW = 500;

    /** The result of a step whose runner was lost. The job then fails, and the step has no conclusion. */
    static final String LOST_RUNNER = "lost runner";

    private static final Duration WINDOW = Duration.ofSeconds(10);
    private static final int FIRST_WORKFLOW_ID = 1_000;
    private static final String SUCCESS = "success";

    /** What a job executes. */
    interface Step {
        /** Returns the conclusion, which is "cancelled" soon after {@code isCancelled} holds. */
        String runStep(String commit, BooleanSupplier isCancelled) throws IOException, InterruptedException;
    }

    /** @param runsAlways whether it has {@code if: always()}, and fails unless all of {@code needs} have passed */
    record Job(String name, List<String> needs, boolean runsAlways, Step step) {
        static final Step NO_STEP = (commit, isCancelled) -> SUCCESS;

        static Job create(String name, Step step, String... needs) {
            return new Job(name, List.of(needs), /* runsAlways= */ false, step);
        }

        static Job createSummary(String name, String... needs) {
            return new Job(name, List.of(needs), /* runsAlways= */ true, NO_STEP);
        }
    }

    /**
     * @param concurrencyGroup empty for none
     * @param jobs each after those that it needs
     */
    record Workflow(String concurrencyGroup, List<Job> jobs) {}

    private final RepositoryModel model;
    private final ExecutorService threads = Executors.newCachedThreadPool();

    // The model's lock guards these.
    private final List<Instant> recentStarts = new ArrayList<>();
    private final Map<String, WorkflowRun> runningByGroup = new HashMap<>();
    private final Map<String, WorkflowRun> pendingByGroup = new HashMap<>();
    private int droppedCount;

    private volatile boolean hasRunners = true;

    WorkflowEngine(RepositoryModel model) {
        this.model = model;
    }

    /** Without runners, jobs stay queued. */
    void setHasRunners(boolean value) {
        hasRunners = value;
    }

    boolean hasRunners() {
        return hasRunners;
    }

    int getDroppedCount() {
        synchronized (model) {
            return droppedCount;
        }
    }

    /** Starts {@code workflows} for a push, and runs {@code endListener} before the last of them is shown as completed. */
    void startPush(String branch, String commit, List<Workflow> workflows, Runnable endListener) {
        synchronized (model) {
            List<WorkflowRun> openRuns = new ArrayList<>();
            for (Workflow workflow : workflows) {
                Instant now = Instant.now();
                recentStarts.removeIf(start -> start.isBefore(now.minus(WINDOW)));
                if (recentStarts.size() >= MAX_WORKFLOWS_PER_WINDOW) {
                    droppedCount++;
                    continue;
                }
                recentStarts.add(now);
                WorkflowRun run = createRun(branch, commit, workflow.concurrencyGroup());
                openRuns.add(run);
                threads.execute(() -> {
                    String conclusion = runWorkflow(workflow, run);
                    synchronized (model) {
                        runningByGroup.remove(workflow.concurrencyGroup(), run);
                        openRuns.remove(run);
                        if (openRuns.isEmpty()) {
                            endListener.run();
                        }
                        model.updateWorkflow(run, conclusion);
                    }
                });
            }
            if (openRuns.isEmpty()) {
                endListener.run();
            }
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private WorkflowRun createRun(String branch, String commit, String group) {
        WorkflowRun run = new WorkflowRun(FIRST_WORKFLOW_ID + model.workflowRunsById.size(), commit, "push", branch);
        if (!group.isEmpty() && !tryEnterGroup(group, run)) {
            WorkflowRun replaced = pendingByGroup.put(group, run);
            if (replaced != null) {
                replaced.cancellations.add("concurrency");
            }
        }
        model.updateWorkflow(run, "");
        return run;
    }

    private boolean tryEnterGroup(String group, WorkflowRun run) {
        synchronized (model) {
            if (pendingByGroup.getOrDefault(group, run).equals(run) && runningByGroup.putIfAbsent(group, run) == null) {
                pendingByGroup.remove(group);
            }
            return run.equals(runningByGroup.get(group));
        }
    }

    /** Returns the workflow's conclusion. */
    private String runWorkflow(Workflow workflow, WorkflowRun run) {
        String group = workflow.concurrencyGroup();
        if (!waitUntil(() -> group.isEmpty() || tryEnterGroup(group, run), () -> isCancelled(run))) {
            synchronized (model) {
                pendingByGroup.remove(group, run);
            }
            return "CANCELLED";
        }
        Map<String, CompletableFuture<String>> conclusions = new LinkedHashMap<>();
        for (Job job : workflow.jobs()) {
            List<CompletableFuture<String>> needs = job.needs().stream()
                    .map(name -> Objects.requireNonNull(conclusions.get(name)))
                    .toList();
            conclusions.put(job.name(), CompletableFuture.supplyAsync(() -> runJob(run, job, needs), threads));
        }
        List<String> results =
                conclusions.values().stream().map(CompletableFuture::join).toList();
        if (results.contains("cancelled")) {
            return "CANCELLED";
        }
        return results.contains("failure") ? "FAILURE" : "SUCCESS";
    }

    /** Returns the job's conclusion. */
    private String runJob(WorkflowRun run, Job job, List<CompletableFuture<String>> needs) {
        boolean hasPassedNeeds =
                needs.stream().map(CompletableFuture::join).toList().stream().allMatch(SUCCESS::equals);
        int checkRunId;
        synchronized (model) {
            checkRunId = model.createCheckRun(RepositoryModel.CI_APP_ID, createFields(run, job, "status", "queued"));
        }
        BooleanSupplier isCancelled = () -> !job.runsAlways() && isCancelled(run);
        String conclusion = "cancelled";
        if (!hasPassedNeeds && !job.runsAlways()) {
            conclusion = "skipped";
        } else if (waitUntil(this::hasRunners, isCancelled)) {
            updateJob(checkRunId, createFields(run, job, "status", "in_progress"));
            try {
                conclusion = hasPassedNeeds ? job.step().runStep(run.commit, isCancelled) : "failure";
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        if (conclusion.equals(LOST_RUNNER)) {
            conclusion = "failure";
            synchronized (model) {
                model.getCheckRun(checkRunId).fields().put(RepositoryModel.LOST_RUNNER_FIELD, true);
            }
        }
        updateJob(checkRunId, createFields(run, job, "conclusion", conclusion));
        return conclusion;
    }

    /** Returns false if {@code isCancelled} holds first, or if the engine is closed. */
    static boolean waitUntil(BooleanSupplier condition, BooleanSupplier isCancelled) {
        try {
            while (!isCancelled.getAsBoolean()) {
                if (condition.getAsBoolean()) {
                    return true;
                }
                Thread.sleep(POLL_INTERVAL_MS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        return false;
    }

    private void updateJob(int checkRunId, JsonNode fields) {
        synchronized (model) {
            model.updateCheckRun(checkRunId, fields);
        }
    }

    private boolean isCancelled(WorkflowRun run) {
        synchronized (model) {
            return !run.cancellations.isEmpty();
        }
    }

    private static JsonNode createFields(WorkflowRun run, Job job, String stateField, String state) {
        return Json.MAPPER.valueToTree(
                Map.of("name", job.name(), "head_sha", run.commit, "suite_id", run.id, stateField, state));
    }
}
