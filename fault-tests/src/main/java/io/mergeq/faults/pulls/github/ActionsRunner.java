package io.mergeq.faults.pulls.github;

import io.mergeq.faults.Directories;
import io.mergeq.faults.pulls.Programs;
import io.mergeq.faults.pulls.TestCi;
import io.mergeq.faults.pulls.github.WorkflowEngine.Job;
import io.mergeq.faults.pulls.github.WorkflowEngine.Workflow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** GitHub Actions on the test server, with unlimited runners. It runs a pipeline for each push of mergeq's App to one of its own branches. */
public final class ActionsRunner implements TestCi {
    private static final Pattern SKIP_PHRASE =
            Pattern.compile("\\[(skip ci|ci skip|no ci|skip actions|actions skip)]|skip-checks: ?true");

    /** The workflows of a push. */
    public enum Pipeline {
        /** One workflow with one job for each check. */
        SIMPLE,
        /**
         * One workflow for each check, which summarizes the job that it needs with {@code always()}. A further workflow has a matrix
         * that is not required, and whose check runs need a second page.
         */
        STAGED
    }

    private static final int MATRIX_SIZE = 101;

    private final Path gitDirectory;
    private final Path directory;
    private final WorkflowEngine engine;
    private final List<Workflow> workflows;
    private final Map<String, Run> runsByPush = new ConcurrentHashMap<>();

    /** Starts to run workflows in {@code directory}, and gives mergeq's App the access that it needs for them. */
    public ActionsRunner(GitHubServer server, Path directory, Pipeline pipeline) throws IOException {
        this.directory = Files.createDirectories(directory);
        this.gitDirectory = server.getModel().gitDirectory;
        this.engine = new WorkflowEngine(server.getModel());
        this.workflows = createWorkflows(pipeline);
        server.editModel(model -> {
            model.settings.permissions.put("actions", "write");
            model.settings.events.add("workflow_run");
            model.pushListener = this::startPush;
        });
    }

    @Override
    public List<String> getConnectArguments(boolean cancels) {
        return List.of("--ci-actions");
    }

    @Override
    public List<Run> listRuns() {
        return List.copyOf(runsByPush.values());
    }

    @Override
    public void killServer(Duration outage) throws InterruptedException {
        engine.setHasRunners(false);
        Thread.sleep(outage.toMillis());
        engine.setHasRunners(true);
    }

    @Override
    public void close() {
        engine.close();
    }

    private List<Workflow> createWorkflows(Pipeline pipeline) {
        if (pipeline == Pipeline.SIMPLE) {
            return List.of(new Workflow(
                    "",
                    CHECKS.stream().map(check -> createScriptJob(check, check)).toList()));
        }
        Workflow matrix = new Workflow(
                "",
                IntStream.range(0, MATRIX_SIZE)
                        .mapToObj(index -> Job.create("matrix (" + index + ")", Job.NO_STEP))
                        .toList());
        return Stream.concat(
                        CHECKS.stream()
                                .map(check -> new Workflow(
                                        "",
                                        List.of(
                                                createScriptJob(check + " tests", check),
                                                Job.createSummary(check, check + " tests")))),
                        Stream.of(matrix))
                .toList();
    }

    private Job createScriptJob(String name, String check) {
        return Job.create(name, (commit, isCancelled) -> runScript(commit, check, isCancelled));
    }

    private void startPush(String branch, String commit) {
        if (SKIP_PHRASE
                .matcher(Programs.runGit(gitDirectory, "log", "-1", "--format=%B", commit))
                .find()) {
            return;
        }
        String push = runsByPush.size() + " " + branch;
        long startMs = System.currentTimeMillis();
        runsByPush.put(push, new Run(branch, commit, startMs, Long.MAX_VALUE));
        engine.startPush(
                branch,
                commit,
                workflows,
                () -> runsByPush.put(push, new Run(branch, commit, startMs, System.currentTimeMillis())));
    }

    /** GitHub reports the job of a lost runner as failed. */
    private String runScript(String commit, String check, BooleanSupplier isCancelled)
            throws IOException, InterruptedException {
        Path checkout = Files.createTempDirectory(directory, "job");
        Programs.runGit(directory, "clone", "--shared", "--no-checkout", gitDirectory.toString(), checkout.toString());
        Programs.runGit(checkout, "checkout", "--detach", commit);
        Process process = new ProcessBuilder("sh", "test.sh", check)
                .directory(checkout.toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            while (!process.waitFor(WorkflowEngine.POLL_INTERVAL_MS, TimeUnit.MILLISECONDS)) {
                if (!engine.hasRunners()) {
                    return "failure";
                } else if (isCancelled.getAsBoolean()) {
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
}
