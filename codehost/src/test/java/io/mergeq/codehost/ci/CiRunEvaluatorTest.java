package io.mergeq.codehost.ci;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.Collections2;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import io.mergeq.codehost.ci.CiObservation.Report;
import io.mergeq.codehost.ci.CiObservation.Workflow;
import io.mergeq.codehost.ci.CiRunState.Phase;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CiRunEvaluatorTest {
    private static final String BRANCH = "mergeq/build/b1";
    private static final String COMMIT = "a".repeat(40);
    private static final String URL = "http://127.0.0.1/";
    private static final Instant PUSH_TIME = Instant.EPOCH;
    private static final CiReporter ACTIONS = new CiReporter.Actions();

    /** A status is {@code CHECK:STATE:ATTEMPT}, and then its creator unless that is the CI. */
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            no status                  | ''                                                   | NOT_STARTED
            other check                | c:success:1                                          | NOT_STARTED
            pass                       | a:pending:1 b:success:2 a:success:1                  | PASSED
            missing check              | a:success:1                                          | RUNNING
            failure beside open check  | a:failure:1 b:pending:2                              | RUNNING
            failure and missing check  | a:failure:1                                          | RUNNING
            failure                    | a:failure:1 b:success:2                              | FAILED
            failure and cancellation   | a:failure:1 b:error:2                                | FAILED
            error                      | a:error:1 b:success:2                                | CANCELLED
            skipped check              | a:skipped:1 b:success:2                              | CANCELLED
            warning                    | a:warning:1 b:success:2                              | FAILED
            unknown state              | a:done:1 b:success:2                                 | RUNNING
            repeated pass              | a:success:1 a:success:1                              | RUNNING
            waiting for a machine      | a:queued:8 b:queued:9                                | NOT_STARTED
            request announced late     | a:pending:1 a:queued:8 a:success:1 b:success:2       | PASSED
            announcement after a pass  | a:success:1 b:success:2 a:queued:8                   | PASSED
            announcement after failure | a:pending:1 a:failure:1 b:success:2 a:queued:8       | FAILED
            queued retry of a failure  | a:queued:8 a:failure:1 b:success:2 a:queued:9        | RUNNING
            cancelled before the start | a:queued:8 b:queued:9 a:error:8 b:error:9            | CANCELLED
            late start                 | a:success:1 b:success:2 a:pending:1                  | PASSED
            open rerun of a pass       | a:success:1 b:success:2 a:pending:3                  | RUNNING
            retry with the same URL    | a:failure:1 b:success:2 a:pending:1                  | RUNNING
            old pass during a rerun    | a:success:1 b:success:2 a:pending:3 a:success:1      | RUNNING
            rerun passes               | a:failure:1 b:success:2 a:pending:3 a:success:3      | FAILED
            rerun fails                | a:success:1 b:success:2 a:pending:3 a:failure:3      | FAILED
            restart after lost machine | a:pending:1 a:pending:3 a:success:3 b:success:2      | PASSED
            forged passes              | a:success:1:mei b:success:2:mei                      | NOT_STARTED
            forged end                 | a:pending:1 b:success:2 a:success:1:mei              | RUNNING
            forged failure             | a:success:1 b:success:2 a:failure:1:mei              | PASSED
            forged restart             | a:success:1 b:success:2 a:pending:3:mei              | PASSED
            no creator                 | a:success:1: b:success:2:                            | NOT_STARTED
            """)
    void statusesDetermineThePhase(String description, String statuses, Phase expected) {
        assertThat(evaluateStatuses(parseStatuses(statuses)).phase()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "a:pending:1 a:failure:1 b:pending:2, false",
        "a:pending:1 a:failure:1 a:pending:1, true",
        "a:pending:1 a:failure:1 a:pending:1 a:success:1 b:success:2, true"
    })
    void rerunUnderTheSameUrlIsRecognized(String statuses, boolean expected) {
        assertThat(evaluateStatuses(parseStatuses(statuses)).hasRestartedCheck())
                .isEqualTo(expected);
    }

    @Test
    void noOrderOfDeliveryTurnsAFailureIntoAPass() {
        List<Report> statuses =
                parseStatuses("a:pending:1 a:failure:1 a:pending:3 a:success:3 b:success:2 a:success:1:mei");

        assertThat(Collections2.permutations(statuses))
                .extracting(CiRunEvaluatorTest::evaluateStatuses)
                .allSatisfy(state -> {
                    assertThat(state.phase()).isIn(Phase.RUNNING, Phase.FAILED);
                    assertThat(state.failedChecks()).containsExactly("a");
                    assertThat(state.url()).isEqualTo(URL + 1);
                });
    }

    @Test
    void failureIsVisibleBeforeTheRunEnds() {
        CiRunState state = evaluateStatuses(parseStatuses("b:failure:2"));

        assertThat(state.hasEnded()).isFalse();
        assertThat(state.failedChecks()).containsExactly("b");
        assertThat(state.listUnreportedChecks()).containsExactly("a");
    }

    @Test
    void urlWithAnotherSchemeIsOmitted() {
        assertThat(evaluateStatuses(List.of(Report.ofCommitStatus("a", "ci-bot", "failure", "", "javascript:run()")))
                        .url())
                .isNull();
    }

    @Test
    void observationOfAnotherCommitIsRefused() {
        CiObservation observation = new CiObservation("b".repeat(40), List.of(), List.of(), PUSH_TIME);

        assertThatThrownBy(() -> CiRunEvaluator.computeState(createRun(ACTIONS), observation))
                .hasMessageContaining(COMMIT);
    }

    /** Workflows are separated by semicolons. Each is its state, and then {@code NAME:STATE} for each job. */
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            no workflow                   | ''                                      | 99 | NOT_STARTED
            no runner                     | RUNNING a:QUEUED b:SKIPPED              | 99 | NOT_STARTED
            other job has started         | RUNNING c:RUNNING                       | 99 | RUNNING
            pass                          | PASSED a:PASSED; PASSED b:PASSED        | 0  | PASSED
            workflow can add a job        | RUNNING a:PASSED b:PASSED               | 99 | RUNNING
            unrelated workflow is open    | PASSED a:PASSED b:PASSED; RUNNING       | 0  | RUNNING
            optional job fails            | FAILED a:PASSED b:PASSED c:FAILED       | 0  | PASSED
            skipped after a failure       | FAILED c:FAILED a:SKIPPED b:PASSED      | 0  | FAILED
            skipped by a condition        | PASSED a:SKIPPED b:PASSED; FAILED       | 0  | CANCELLED
            job can start after failure   | FAILED a:FAILED b:PASSED c:QUEUED       | 99 | RUNNING
            equal names, one fails        | FAILED a:FAILED a:PASSED b:PASSED       | 0  | FAILED
            equal names, one is cancelled | CANCELLED a:CANCELLED a:PASSED b:PASSED | 0  | CANCELLED
            equal names, one is open      | RUNNING a:RUNNING a:PASSED b:PASSED     | 0  | RUNNING
            workflow may yet be created   | PASSED a:PASSED                         | 59 | RUNNING
            open workflow may have check  | PASSED a:PASSED; QUEUED                 | 99 | RUNNING
            check never reported          | PASSED a:PASSED                         | 60 | CANCELLED
            invalid workflow file         | FAILED                                  | 60 | FAILED
            """)
    void workflowsDetermineThePhase(String description, String workflows, int elapsedS, Phase expected) {
        assertThat(evaluateWorkflows(ACTIONS, parseWorkflows(workflows, true), elapsedS)
                        .phase())
                .isEqualTo(expected);
    }

    /** The columns are the result on GitHub, which creates jobs late, and on Gitea. */
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            optional job waits           | RUNNING a:PASSED b:PASSED c:QUEUED          |           | PASSED
            other workflow runs          | PASSED a:PASSED b:PASSED; RUNNING c:RUNNING |           | PASSED
            other workflow has no job    | PASSED a:PASSED b:PASSED; QUEUED            |           |
            job of the same name waits   | RUNNING a:QUEUED; PASSED a:PASSED b:PASSED  |           |
            failure beside an open job   | RUNNING a:FAILED b:RUNNING                  | FAILED    | FAILED
            always() before a conclusion | RUNNING c:CANCELLED a:FAILED b:PASSED       |           |
            always() after cancellation  | CANCELLED c:CANCELLED a:FAILED b:PASSED     | CANCELLED | CANCELLED
            cancellation between jobs    | CANCELLED c:SKIPPED a:FAILED b:PASSED       | CANCELLED | CANCELLED
            matrix stops after a failure | FAILED c:CANCELLED d:FAILED a:FAILED b:PASSED | FAILED  | FAILED
            cancellation after a failure | CANCELLED a:FAILED b:CANCELLED              | FAILED    | FAILED
            """)
    void requiredJobsDetermineTheResult(String description, String workflows, Phase onGitHub, Phase onGitea) {
        assertThat(evaluateWorkflows(ACTIONS, parseWorkflows(workflows, true), 0)
                        .result())
                .isEqualTo(onGitHub);
        assertThat(evaluateWorkflows(ACTIONS, parseWorkflows(workflows, false), 0)
                        .result())
                .isEqualTo(onGitea);
    }

    /** Each read shows only the current state of job a, as after a rerun on Gitea, or no job at all. */
    @Test
    void noSequenceOfReadsImprovesARecordedResult() {
        List<CheckState> states = List.of(CheckState.values());
        for (List<CheckState> reads : Lists.cartesianProduct(states, states, states, states)) {
            Map<String, CheckState> recorded = Map.of();
            CheckState worstResult = CheckState.UNREPORTED;
            for (CheckState read : reads) {
                String text = "PASSED b:PASSED" + (read == CheckState.UNREPORTED ? "" : " a:" + read);
                CiRunState state = CiRunEvaluator.computeState(
                        createRun(ACTIONS),
                        new CiObservation(COMMIT, List.of(), parseWorkflows(text, false), PUSH_TIME),
                        recorded);
                recorded = state.checks();
                worstResult = read.hasEnded() ? Comparators.max(worstResult, read) : worstResult;

                assertThat(state.result() == Phase.FAILED).as("%s", reads).isEqualTo(worstResult == CheckState.FAILED);
                assertThat(state.result() != Phase.PASSED || worstResult == CheckState.PASSED)
                        .as("%s", reads)
                        .isTrue();
                assertThat(read.isOpen() && state.hasEnded()).as("%s", reads).isFalse();
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            warning | This commit is unstable                          | FAILED
            warning | This commit was not built                        | SKIPPED
            error   | This commit cannot be built                      | FAILED
            error   | The build of this commit was aborted             | CANCELLED
            error   | Something is wrong with the build of this commit | CANCELLED
            error   | Build done.                                      | CANCELLED
            error   | Build #12 failed in 3 sec                        | FAILED
            error   | Failed to provision agent                        | CANCELLED
            """)
    void statusesOfJenkinsAndBuildbotAreParsed(String state, String description, CheckState expected) {
        assertThat(CheckState.parseCommitStatus(state, description)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "workflow_dispatch, mergeq/build/b1",
        "pull_request, mergeq/build/b1",
        "push, mergeq/build/b10",
        "push, ''"
    })
    void onlyThePushOfTheRunsBranchCounts(String event, String branch) {
        CiRunState state =
                evaluateWorkflows(ACTIONS, List.of(parseWorkflow(event, branch, "PASSED a:PASSED b:PASSED")), 99);

        assertThat(state.phase()).isEqualTo(Phase.NOT_STARTED);
        assertThat(state.listUnreportedChecks()).containsExactly("a", "b");
    }

    @Test
    void workflowDoesNotEndTheRunOfAnotherCi() {
        List<Workflow> workflows = List.of(parseWorkflow("push", BRANCH, "PASSED a:PASSED b:PASSED"));

        assertThat(evaluateWorkflows(new CiReporter.App(15), workflows, 99).phase())
                .isEqualTo(Phase.NOT_STARTED);
    }

    private static CiRun createRun(CiReporter reporter) {
        return new CiRun(BRANCH, COMMIT, List.of("a", "b"), reporter, PUSH_TIME);
    }

    private static CiRunState evaluateStatuses(List<Report> statuses) {
        return CiRunEvaluator.computeState(
                createRun(new CiReporter.Account("CI-Bot")), new CiObservation(COMMIT, statuses, List.of(), PUSH_TIME));
    }

    private static CiRunState evaluateWorkflows(CiReporter reporter, List<Workflow> workflows, int elapsedS) {
        return CiRunEvaluator.computeState(
                createRun(reporter), new CiObservation(COMMIT, List.of(), workflows, PUSH_TIME.plusSeconds(elapsedS)));
    }

    private static List<Report> parseStatuses(String text) {
        return Splitter.on(' ')
                .omitEmptyStrings()
                .splitToStream(text)
                .map(status -> status.split(":", -1))
                .map(fields -> Report.ofCommitStatus(
                        fields[0],
                        fields.length > 3 ? fields[3] : "ci-bot",
                        fields[1].replace("queued", "pending"),
                        fields[1].equals("queued") ? "Build pending." : "Build started.",
                        URL + fields[2]))
                .toList();
    }

    private static List<Workflow> parseWorkflows(String text, boolean createsJobsLate) {
        return Splitter.on(';')
                .omitEmptyStrings()
                .trimResults()
                .splitToStream(text)
                .map(workflow -> parseWorkflow("push", BRANCH, workflow, createsJobsLate))
                .toList();
    }

    private static Workflow parseWorkflow(String event, String branch, String text) {
        return parseWorkflow(event, branch, text, /* createsJobsLate= */ true);
    }

    private static Workflow parseWorkflow(String event, String branch, String text, boolean createsJobsLate) {
        List<String> words = Splitter.on(' ').splitToList(text);
        List<Report> jobs = new ArrayList<>();
        for (String job : words.subList(1, words.size())) {
            String[] fields = job.split(":", 2);
            jobs.add(new Report(fields[0], ACTIONS, CheckState.valueOf(fields[1]), URL, text + jobs.size()));
        }
        return new Workflow(1, event, branch, CheckState.valueOf(words.get(0)), URL, PUSH_TIME, jobs, createsJobsLate);
    }
}
