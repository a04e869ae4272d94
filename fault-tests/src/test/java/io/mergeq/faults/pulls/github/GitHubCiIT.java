package io.mergeq.faults.pulls.github;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import io.mergeq.cli.cluster.Polling;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.QueueBranch;
import io.mergeq.codehost.SetupRequirement;
import io.mergeq.codehost.ci.CheckState;
import io.mergeq.codehost.ci.CiCanceller.Progress;
import io.mergeq.codehost.ci.CiHost;
import io.mergeq.codehost.ci.CiReporter;
import io.mergeq.codehost.ci.CiRun;
import io.mergeq.codehost.ci.CiRunState;
import io.mergeq.codehost.ci.CiRunState.Phase;
import io.mergeq.codehost.github.GitHubHost;
import io.mergeq.config.CiConfig;
import io.mergeq.config.LandingConfig;
import io.mergeq.faults.pulls.github.RepositoryModel.WorkflowRun;
import io.mergeq.faults.pulls.github.WorkflowEngine.Job;
import io.mergeq.faults.pulls.github.WorkflowEngine.Workflow;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads and cancels runs of the team's CI on the GitHub test server. */
class GitHubCiIT extends AbstractGitHubClientIT {
    private static final CiReporter ACTIONS = new CiReporter.Actions();
    private static final String CANCEL = "actions/cancel-workflow-run";
    private static final String FORCE_CANCEL = "actions/force-cancel-workflow-run";

    private final AtomicLong timeNs = new AtomicLong();
    private CiHost ci;
    private ServerSettings settings;
    private int lastId = 10_000;

    @BeforeEach
    void createClient() {
        settings = new ServerSettings();
        server.editModel(model -> model.settings = settings);
        Ticker ticker = new Ticker() {
            @Override
            public long read() {
                return timeNs.get();
            }
        };
        ci = new GitHubHost(createConfig(), LandingConfig.DEFAULT, ticker).getCi();
    }

    @ParameterizedTest
    @ValueSource(strings = {"ci-bot", "ci[bot]"})
    void forgedStatusNeitherCountsNorHidesAnother(String account) {
        CiRun run = createRun(new CiReporter.Account(account));
        assertThat(readState(run).phase()).isEqualTo(Phase.NOT_STARTED);
        addStatus(run, "ci", "SUCCESS");
        assertThat(readState(run).phase()).isEqualTo(Phase.NOT_STARTED);
        addStatus(run, account, "PENDING");
        assertThat(readState(run).phase()).isEqualTo(Phase.RUNNING);

        addStatus(run, account, "FAILURE");
        addStatus(run, "ci", "SUCCESS");

        assertThat(readState(run).phase()).isEqualTo(Phase.FAILED);
        assertThat(readState(run).url()).isEqualTo("http://127.0.0.1/" + account);
        assertThat(settings.restRequestCount).as("one request for each change").isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({
        "success, PASSED",
        "failure, FAILED",
        "timed_out, FAILED",
        "cancelled, CANCELLED",
        "skipped, CANCELLED",
        "neutral, CANCELLED",
        "action_required, CANCELLED",
        "queued, NOT_STARTED",
        "in_progress, RUNNING"
    })
    void onlyTheCheckRunOfTheConfiguredPrivateAppCounts(String state, Phase expected) {
        CiRun run = createRun(new CiReporter.App(RepositoryModel.CI_APP_ID));
        addCheckRun(run, RepositoryModel.CI_APP_ID, ++lastId, "test", state);
        addCheckRun(run, 99, ++lastId, "test", expected == Phase.PASSED ? "failure" : "success");

        assertThat(readState(run).phase()).isEqualTo(expected);
    }

    @Test
    void onlyTheWorkflowOfTheBranchsPushCounts() {
        CiRun run = createRun(ACTIONS);
        for (WorkflowRun other :
                List.of(addWorkflow(run, "workflow_dispatch", run.branch()), addWorkflow(run, "push", "copy"))) {
            addJob(run, other, "test", "success");
            server.editModel(model -> other.conclusion = "SUCCESS");
        }
        assertThat(readState(run).phase()).isEqualTo(Phase.NOT_STARTED);
        WorkflowRun workflow = addWorkflow(run, "push", run.branch());
        addJob(run, workflow, "compile", "failure");
        addJob(run, workflow, "test", "skipped");
        assertThat(readState(run).phase()).isEqualTo(Phase.RUNNING);

        server.editModel(model -> workflow.conclusion = "FAILURE");

        assertThat(readState(run).phase()).isEqualTo(Phase.FAILED);
        assertThat(readState(run).url()).endsWith("/actions/runs/" + workflow.id);
    }

    @ParameterizedTest
    @CsvSource({"false, false, FAILED", "true, false, CANCELLED", "false, true, FAILED", "true, true, CANCELLED"})
    void jobOfALostRunnerIsNoFailure(boolean isLost, boolean hasSummary, Phase expected) {
        CiRun run = createRun(ACTIONS);
        WorkflowEngine.Step step = (commit, isCancelled) -> isLost ? WorkflowEngine.LOST_RUNNER : "failure";
        try (WorkflowEngine engine = new WorkflowEngine(server.getModel())) {
            startPush(
                    engine,
                    run,
                    new Workflow(
                            "",
                            hasSummary
                                    ? List.of(Job.create("unit", step), Job.createSummary("test", "unit"))
                                    : List.of(Job.create("test", step))));

            assertThat(awaitState(run, state -> state.result() != null).result())
                    .isEqualTo(expected);
        }
    }

    @Test
    void checkThatNoWorkflowHasIsNamed() {
        CiRun run = createRun(ACTIONS);
        WorkflowRun workflow = addWorkflow(run, "push", run.branch());
        addJob(run, workflow, "tests", "success");
        server.editModel(model -> workflow.conclusion = "SUCCESS");
        assertThat(readState(run).hasEnded()).isFalse();

        server.editModel(model -> workflow.createdAt = Instant.now().minusSeconds(120));

        assertThat(readState(run).phase()).isEqualTo(Phase.CANCELLED);
        assertThat(readState(run).listUnreportedChecks()).containsExactly("test");
    }

    @Test
    void furtherPagesOfAllRunsShareAQuery() {
        List<CiRun> runs = createRuns(ACTIONS, 3);
        for (CiRun run : runs) {
            for (int count = 0; count < 100; count++) {
                WorkflowRun other = addWorkflow(run, "push", run.branch());
                addJob(run, other, "other", "success");
                server.editModel(model -> other.conclusion = "SUCCESS");
            }
            WorkflowRun workflow = addWorkflow(run, "push", run.branch());
            addJob(run, workflow, "test", "success");
            server.editModel(model -> workflow.conclusion = "SUCCESS");
        }

        assertThat(ci.readStates(runs).values()).hasSize(3).allMatch(state -> state.phase() == Phase.PASSED);
        assertThat(settings.queryCount).isEqualTo(3);
    }

    @Test
    void runsBeyondTheQueryLimitAreOmitted() {
        List<CiRun> runs = createRuns(ACTIONS, 1_001);

        assertThat(ci.readStates(runs).keySet()).hasSize(1_000).doesNotContain(runs.get(1_000));
        assertThat(settings.queryCount).isEqualTo(20);
        assertThat(cancelRun(runs.get(0))).isEqualTo(Progress.DEFERRED);
        timeNs.addAndGet(Duration.ofSeconds(61).toNanos());
        assertThat(ci.readStates(runs.subList(1_000, 1_001))).hasSize(1);
    }

    @Test
    void batchThatTakesTheLastPermitReadsItsFurtherPages() {
        assertThat(ci.readStates(createRuns(ACTIONS, 19 * 50))).hasSize(19 * 50);
        CiRun run = createRun(ACTIONS);
        WorkflowRun workflow = addWorkflow(run, "push", run.branch());
        IntStream.range(0, 104).forEach(index -> addJob(run, workflow, "matrix " + index, "success"));
        addJob(run, workflow, "test", "success");
        server.editModel(model -> workflow.conclusion = "SUCCESS");

        assertThat(readState(run)).isNotNull().extracting(CiRunState::phase).isEqualTo(Phase.PASSED);
        assertThat(ci.readStates(List.of(run))).isEmpty();
    }

    @Test
    void passWaitsForALateJobOfTheSameName() {
        CiRun run = createRun(ACTIONS);
        AtomicBoolean isBuilt = new AtomicBoolean();
        try (WorkflowEngine engine = new WorkflowEngine(server.getModel())) {
            startPush(
                    engine,
                    run,
                    new Workflow("", List.of(Job.create("test", Job.NO_STEP))),
                    new Workflow(
                            "",
                            List.of(
                                    Job.create("build", createGatedStep(isBuilt)),
                                    Job.create("test", (commit, isCancelled) -> "failure", "build"))));
            assertThat(awaitState(run, state -> state.checks().get("test") == CheckState.PASSED)
                            .result())
                    .isNull();

            isBuilt.set(true);

            assertThat(awaitState(run, CiRunState::hasEnded).result()).isEqualTo(Phase.FAILED);
        }
    }

    @Test
    void summaryThatFailsAfterACancellationIsNoEvidence() {
        CiRun run = createRun(ACTIONS);
        try (WorkflowEngine engine = new WorkflowEngine(server.getModel())) {
            startPush(
                    engine,
                    run,
                    new Workflow(
                            "",
                            List.of(
                                    Job.create("unit", createGatedStep(new AtomicBoolean())),
                                    Job.createSummary("test", "unit"))));
            awaitState(run, state -> state.phase() == Phase.RUNNING);

            assertThat(cancelRun(run)).isEqualTo(Progress.STOPPING);

            assertThat(awaitState(run, state -> state.result() != null).result())
                    .isEqualTo(Phase.CANCELLED);
        }
    }

    @Test
    void runThatWaitsForItsConcurrencyGroupIsQueuedAndAReplacedOneIsNoEvidence() {
        List<CiRun> runs = createRuns(ACTIONS, 3);
        AtomicBoolean mayEnd = new AtomicBoolean();
        try (WorkflowEngine engine = new WorkflowEngine(server.getModel())) {
            runs.forEach(run -> startPush(
                    engine, run, new Workflow("shared", List.of(Job.create("test", createGatedStep(mayEnd))))));
            server.editModel(
                    model -> model.workflowRunsById.values().forEach(workflow -> workflow.createdAt = Instant.EPOCH));

            assertThat(awaitState(runs.get(1), CiRunState::hasEnded).result()).isEqualTo(Phase.CANCELLED);
            assertThat(awaitState(runs.get(2), state -> true).openJobs().values())
                    .containsExactly(CheckState.QUEUED);
            mayEnd.set(true);
            assertThat(awaitState(runs.get(2), CiRunState::hasEnded).result()).isEqualTo(Phase.PASSED);
        }
    }

    @Test
    void pushStaysWithinTheLimitOfWorkflowRuns() {
        Workflow[] workflows =
                Collections.nCopies(10, new Workflow("", List.of())).toArray(Workflow[]::new);
        try (WorkflowEngine engine = new WorkflowEngine(server.getModel())) {
            List<CiRun> firstRuns = createRuns(ACTIONS, Math.min(100, ci.getMaxRunsPerPush(ACTIONS)));
            firstRuns.forEach(run -> startPush(engine, run, workflows));
            assertThat(engine.getDroppedCount()).isZero();

            assertThat(ci.readStates(firstRuns)).isNotEmpty();

            assertThat(ci.getMaxRunsPerPush(ACTIONS) * workflows.length)
                    .isBetween(WorkflowEngine.MAX_WORKFLOWS_PER_WINDOW / 2, WorkflowEngine.MAX_WORKFLOWS_PER_WINDOW);
        }
    }

    @Test
    void runsBeyondTheRestLimitAreOmitted() {
        List<CiRun> runs = createRuns(new CiReporter.Account("ci-bot"), 45);
        runs.forEach(run -> addStatus(run, "ci-bot", "SUCCESS"));

        assertThat(ci.readStates(runs)).hasSize(40);
        timeNs.addAndGet(Duration.ofSeconds(61).toNanos());
        assertThat(ci.readStates(runs).values()).hasSize(45).allMatch(state -> state.phase() == Phase.PASSED);
        assertThat(settings.restRequestCount).isEqualTo(45);
    }

    @Test
    void batchShrinksAfterATimeout() {
        List<CiRun> runs = createRuns(ACTIONS, 50);
        server.editModel(model -> model.settings.maxBatchSize = 30);

        assertThatThrownBy(() -> ci.readStates(runs)).isInstanceOf(CodeHostException.class);
        assertThat(ci.readStates(runs)).hasSize(50);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancellationIsForcedLaterAndConfirmedOnlyByTheWorkflowsEnd(boolean refused) {
        server.editModel(model -> model.settings.refusesCancellations = refused);
        CiRun run = createRun(ACTIONS);
        WorkflowRun other = addWorkflow(run, "push", "copy");
        assertThat(cancelRun(run)).isEqualTo(Progress.NOT_FOUND);
        WorkflowRun workflow = addWorkflow(run, "push", run.branch());

        assertThat(cancelRun(run)).isEqualTo(Progress.STOPPING);
        assertThat(cancelRun(run)).isEqualTo(Progress.STOPPING);
        assertThat(workflow.cancellations).containsExactly(CANCEL);
        timeNs.addAndGet(Duration.ofMinutes(5).toNanos());
        assertThat(cancelRun(run)).isEqualTo(Progress.STOPPING);
        server.editModel(model -> workflow.conclusion = "CANCELLED");
        assertThat(cancelRun(run)).as("the push may still create a workflow").isEqualTo(Progress.STOPPING);
        server.editModel(model -> workflow.createdAt = Instant.now().minusSeconds(120));

        assertThat(cancelRun(run)).isEqualTo(Progress.ENDED);
        assertThat(workflow.cancellations).containsExactly(CANCEL, FORCE_CANCEL);
        assertThat(other.cancellations).isEmpty();
    }

    @Test
    void workflowOfADeletedBranchIsCancelled() {
        CiRun run = createRun(ACTIONS);
        WorkflowRun workflow = addWorkflow(run, "push", "");

        assertThat(cancelRun(run)).isEqualTo(Progress.STOPPING);
        assertThat(workflow.cancellations).containsExactly(CANCEL);
    }

    @Test
    void cancellationsBeyondTheWriteLimitAreDeferred() {
        List<CiRun> runs = createRuns(ACTIONS, 100);
        runs.forEach(run -> addWorkflow(run, "push", run.branch()));

        Map<CiRun, Progress> progress = ci.getActionsCanceller().cancelRuns(runs);

        assertThat(progress.values()).containsOnly(Progress.STOPPING, Progress.DEFERRED);
        assertThat(progress.values()).filteredOn(Progress.STOPPING::equals).hasSize(settings.restRequestCount);
    }

    @Test
    void setupNamesWhatActionsNeedsBeyondPullRequests() {
        Optional<CiConfig> config = Optional.of(new CiConfig(List.of("test"), new CiConfig.Actions()));

        assertThat(listMissingRequirements(config))
                .filteredOn(requirement ->
                        !listMissingRequirements(Optional.empty()).contains(requirement))
                .containsExactly(
                        "the App has write permission for actions",
                        "the App subscribes to the events pull_request, pull_request_review, check_run, status, workflow_run",
                        "a ruleset restricts updates of branch mergeq/build/**/*");
    }

    private List<String> listMissingRequirements(Optional<CiConfig> config) {
        return new GitHubHost(createConfig(), LandingConfig.DEFAULT)
                        .listSetupRequirements(
                                Optional.empty(),
                                List.of(),
                                config,
                                List.of(new QueueBranch("", LandingConfig.DEFAULT)))
                        .stream()
                        .filter(requirement -> !requirement.check().getAsBoolean())
                        .map(SetupRequirement::description)
                        .toList();
    }

    private CiRunState readState(CiRun run) {
        return ci.readStates(List.of(run)).get(run);
    }

    /** Each read is in a new window of the client's rate limit. */
    private CiRunState awaitState(CiRun run, Predicate<CiRunState> condition) {
        AtomicReference<CiRunState> state = new AtomicReference<>();
        Polling.requireCondition(
                "the expected state of " + run.branch(),
                () -> {
                    timeNs.addAndGet(Duration.ofSeconds(61).toNanos());
                    state.set(readState(run));
                    return condition.test(state.get());
                },
                Duration.ofMinutes(1));
        return state.get();
    }

    private static void startPush(WorkflowEngine engine, CiRun run, Workflow... workflows) {
        engine.startPush(run.branch(), run.commit(), List.of(workflows), () -> {});
    }

    private static WorkflowEngine.Step createGatedStep(AtomicBoolean mayEnd) {
        return (commit, isCancelled) -> WorkflowEngine.waitUntil(mayEnd::get, isCancelled) ? "success" : "cancelled";
    }

    private Progress cancelRun(CiRun run) {
        return ci.getActionsCanceller().cancelRuns(List.of(run)).get(run);
    }

    private List<CiRun> createRuns(CiReporter reporter, int count) {
        return Stream.generate(() -> createRun(reporter)).limit(count).toList();
    }

    private CiRun createRun(CiReporter reporter) {
        lastId++;
        return new CiRun(
                "mergeq/build/b" + lastId, "%040x".formatted(lastId), List.of("test"), reporter, Instant.now());
    }

    private void addStatus(CiRun run, String account, String state) {
        Map<String, Object> fields = Map.of(
                "__typename",
                "StatusContext",
                "id",
                Integer.toString(++lastId),
                "context",
                "test",
                "state",
                state,
                "targetUrl",
                "http://127.0.0.1/" + account,
                "createdAt",
                Instant.EPOCH.toString(),
                "creator",
                GitHubServer.createUser(account));
        server.editModel(model -> model.statusesByCommit.put(run.commit(), fields));
    }

    private WorkflowRun addWorkflow(CiRun run, String event, String branch) {
        WorkflowRun workflow = new WorkflowRun(++lastId, run.commit(), event, branch);
        server.editModel(model -> model.workflowRunsById.put(workflow.id, workflow));
        return workflow;
    }

    private void addJob(CiRun run, WorkflowRun workflow, String name, String state) {
        addCheckRun(run, RepositoryModel.CI_APP_ID, workflow.id, name, state);
    }

    /** {@code state} is a status or a conclusion. */
    private void addCheckRun(CiRun run, int appId, int suiteId, String name, String state) {
        Map<String, Object> fields = new HashMap<>(Map.of("name", name, "head_sha", run.commit(), "suite_id", suiteId));
        fields.put(List.of("queued", "in_progress").contains(state) ? "status" : "conclusion", state);
        server.editModel(model -> model.createCheckRun(appId, Json.MAPPER.valueToTree(fields)));
    }
}
