package io.mergeq.faults.pulls.github;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergeq.codehost.Json;
import io.mergeq.faults.Directories;
import io.mergeq.faults.pulls.Programs;
import io.mergeq.faults.pulls.TestCi;
import io.mergeq.faults.pulls.github.RepositoryModel.WorkflowRun;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * GitHub Actions on the test server, with unlimited runners. It has one workflow for each push of mergeq's App to one of its own
 * branches, with one job for each check.
 */
public final class ActionsRunner implements TestCi {
    private static final long POLL_INTERVAL_MS = 50;
    private static final Pattern SKIP_PHRASE =
            Pattern.compile("\\[(skip ci|ci skip|no ci|skip actions|actions skip)]|skip-checks: ?true");

    private final GitHubServer server;
    private final Path directory;
    private final ExecutorService jobs = Executors.newCachedThreadPool();
    private final Map<Integer, Run> runsById = new ConcurrentHashMap<>();
    private volatile boolean available = true;

    /** Starts to run workflows in {@code directory}, and gives mergeq's App the access that it needs for them. */
    public ActionsRunner(GitHubServer server, Path directory) throws IOException {
        this.server = server;
        this.directory = Files.createDirectories(directory);
        server.editModel(model -> {
            model.settings.permissions.put("actions", "write");
            model.settings.events.add("workflow_run");
            model.pushListener = (branch, commit) -> startWorkflow(model, branch, commit);
        });
    }

    @Override
    public List<String> getConnectArguments(boolean cancels) {
        return List.of("--ci-actions");
    }

    @Override
    public List<Run> listRuns() {
        return List.copyOf(runsById.values());
    }

    @Override
    public void killServer(Duration outage) throws InterruptedException {
        available = false;
        Thread.sleep(outage.toMillis());
        available = true;
    }

    @Override
    public void close() {
        jobs.shutdownNow();
    }

    private void startWorkflow(RepositoryModel model, String branch, String commit) {
        String message = Programs.runGit(model.gitDirectory, "log", "-1", "--format=%B", commit);
        if (SKIP_PHRASE.matcher(message).find()) {
            return;
        }
        WorkflowRun workflow = new WorkflowRun(1_000 + runsById.size(), commit, "push", branch);
        long startMs = System.currentTimeMillis();
        runsById.put(workflow.id, new Run(branch, commit, startMs, Long.MAX_VALUE));
        model.updateWorkflow(workflow, "");
        List<CompletableFuture<String>> conclusions = CHECKS.stream()
                .map(check -> {
                    int id = model.createCheckRun(
                            RepositoryModel.CI_APP_ID, createFields(workflow, check, "status", "queued"));
                    return CompletableFuture.supplyAsync(() -> runJob(model, workflow, check, id), jobs);
                })
                .toList();
        jobs.execute(() -> {
            List<String> results =
                    conclusions.stream().map(CompletableFuture::join).toList();
            synchronized (model) {
                runsById.put(workflow.id, new Run(branch, commit, startMs, System.currentTimeMillis()));
                model.updateWorkflow(
                        workflow,
                        results.contains("cancelled")
                                ? "CANCELLED"
                                : results.contains("failure") ? "FAILURE" : "SUCCESS");
            }
        });
    }

    /** Returns the job's conclusion. */
    private String runJob(RepositoryModel model, WorkflowRun workflow, String check, int checkRunId) {
        String conclusion = "cancelled";
        try {
            while (!available && !isCancelled(model, workflow)) {
                Thread.sleep(POLL_INTERVAL_MS);
            }
            if (!isCancelled(model, workflow)) {
                server.editModel(unused ->
                        model.updateCheckRun(checkRunId, createFields(workflow, check, "status", "in_progress")));
                conclusion = runScript(model, workflow, check, directory.resolve(Integer.toString(checkRunId)));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        JsonNode fields = createFields(workflow, check, "conclusion", conclusion);
        server.editModel(unused -> model.updateCheckRun(checkRunId, fields));
        return conclusion;
    }

    /** GitHub reports the job of a lost runner as failed. */
    private String runScript(RepositoryModel model, WorkflowRun workflow, String check, Path checkout)
            throws IOException, InterruptedException {
        Programs.runGit(
                directory, "clone", "--shared", "--no-checkout", model.gitDirectory.toString(), checkout.toString());
        Programs.runGit(checkout, "checkout", "--detach", workflow.commit);
        Process process = new ProcessBuilder("sh", "test.sh", check)
                .directory(checkout.toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            while (!process.waitFor(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS)) {
                if (!available) {
                    return "failure";
                } else if (isCancelled(model, workflow)) {
                    return "cancelled";
                }
            }
            return process.exitValue() == 0 ? "success" : "failure";
        } finally {
            List<ProcessHandle> children = process.descendants().toList();
            process.destroyForcibly().onExit().join();
            children.forEach(ProcessHandle::destroyForcibly);
            Directories.deleteDirectory(checkout);
        }
    }

    private static boolean isCancelled(RepositoryModel model, WorkflowRun workflow) {
        synchronized (model) {
            return !workflow.cancellations.isEmpty();
        }
    }

    private static JsonNode createFields(WorkflowRun workflow, String check, String stateField, String state) {
        return Json.MAPPER.valueToTree(
                Map.of("name", check, "head_sha", workflow.commit, "suite_id", workflow.id, stateField, state));
    }
}
