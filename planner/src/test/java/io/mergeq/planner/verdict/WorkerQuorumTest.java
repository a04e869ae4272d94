package io.mergeq.planner.verdict;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.Planner;
import io.mergeq.planner.Policy;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each worker has one slot, so none can pass a build while it fails the change. */
class WorkerQuorumTest {
    private static final ChangeId CHANGE = new ChangeId("change");
    private static final int WORKER_COUNT = 200;
    private static final long BUILD_DURATION_MS = 600_000;

    private QueueStateMachine machine;
    private QueueView queue;
    private FailureAssessor assessor;
    private Planner planner;
    private long nowMs;
    private int changeCount;

    @ParameterizedTest
    @CsvSource({"2,0,false", "3,0,true", "3,20,false", "4,20,true", "5,100,false"})
    void quorumGrowsWithTheFailuresOfOtherChanges(int failureCount, int otherFailureCount, boolean expected) {
        createFarm(RulesVersion.LATEST);
        passOnAllWorkers();

        runConcurrentFailures(failureCount, otherFailureCount);

        assertThat(isConfirmed()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"2,0,true", "2,100,false", "3,100,true"})
    void laterPassOfAWorkerNeedsFurtherFailuresWhileManyBuildsFail(
            int failureCount, int otherFailureCount, boolean expected) {
        createFarm(RulesVersion.LATEST);
        passOnAllWorkers();
        SessionId session = runConcurrentFailures(failureCount, otherFailureCount)
                .get(1)
                .getSpec()
                .session();

        finishBuild(fundCheck(session, "other"), BuildResult.PASSED);

        assertThat(isConfirmed()).isEqualTo(expected);
    }

    @Test
    void workersThatHaveNeverPassedAreNoQuorum() {
        createFarm(RulesVersion.LATEST);

        runConcurrentFailures(5, 0);

        assertThat(isConfirmed()).isFalse();
    }

    @Test
    void workersThatAreChosenByNameAreNoQuorum() {
        createFarm(RulesVersion.V5);
        passOnAllWorkers();

        runConcurrentFailures(5, 0);

        assertThat(isConfirmed()).isFalse();
    }

    @Test
    void workerThatKeepsFailingLeavesTheQuorum() {
        createFarm(RulesVersion.LATEST);
        passOnAllWorkers();
        SessionId session = runConcurrentFailures(3, 0).get(0).getSpec().session();

        finishBuild(fundCheck(session, "other"), BuildResult.FAILED);
        assertThat(isConfirmed()).isTrue();

        finishBuild(fundCheck(session, "other"), BuildResult.FAILED);
        assertThat(isConfirmed()).isFalse();
    }

    @Test
    void forecastAsksForTheWholeQuorumAtOnce() {
        createFarm(RulesVersion.LATEST);
        passOnAllWorkers();
        submitChange(CHANGE);

        FailureForecast forecast = assessor.createForecast(queue.findPendingChange(CHANGE));

        assertThat(forecast.countMissingFailures(List.of())).isEqualTo(3);
    }

    @Test
    void buildsOfOneChangeAvoidWorkersWithAdjacentNames() {
        createFarm(RulesVersion.LATEST);

        IntSummaryStatistics workerNumbers = runConcurrentFailures(3, 0).stream()
                .mapToInt(build -> Integer.parseInt(build.getSpec().workerName().substring("worker-".length())))
                .summaryStatistics();

        assertThat(workerNumbers.getMax() - workerNumbers.getMin()).isGreaterThan(WORKER_COUNT / 10);
    }

    @Test
    void failedChangeWaitsForTheSlotOfAnotherWorker() {
        createFarm(RulesVersion.LATEST);
        submitChange(CHANGE);
        Build failed = fundBuild(CHANGE, BuildKind.SPECULATIVE);
        List<Build> others = fundOtherChanges(WORKER_COUNT - 1);

        finishBuild(failed, BuildResult.FAILED);
        assertThat(streamFundedHeads()).doesNotContain(CHANGE);

        finishBuild(others.get(0), BuildResult.PASSED);
        assertThat(streamFundedHeads()).containsOnlyOnce(CHANGE);
    }

    private Stream<ChangeId> streamFundedHeads() {
        return planner.planRound(nowMs).stream()
                .filter(Command.FundBuild.class::isInstance)
                .map(command -> ((Command.FundBuild) command).head());
    }

    private void createFarm(int rulesVersion) {
        machine = new QueueStateMachine(new InMemoryChangeHistory(), rulesVersion);
        queue = machine.getView();
        assessor = new FailureAssessor(queue);
        planner = Policy.ADAPTIVE.createPlanner(queue, List.of());
        applyCommand(new Command.InitializeQueue(WORKER_COUNT));
        IntStream.range(100, 100 + WORKER_COUNT)
                .mapToObj(index -> "worker-" + index)
                .forEach(name -> applyCommand(new Command.OpenSession(new SessionId(name), name, 1)));
    }

    private void passOnAllWorkers() {
        for (int round = 0; round < 2; round++) {
            List<Build> builds = fundOtherChanges(WORKER_COUNT);
            nowMs += BUILD_DURATION_MS;
            builds.forEach(build -> finishBuild(build, BuildResult.PASSED));
        }
        nowMs++;
    }

    /** Fails concurrent builds of the change, while a check of its target and the builds of most other changes pass. */
    private List<Build> runConcurrentFailures(int failureCount, int otherFailureCount) {
        submitChange(CHANGE);
        List<Build> builds = IntStream.range(0, failureCount)
                .mapToObj(index -> fundBuild(CHANGE, index == 0 ? BuildKind.SPECULATIVE : BuildKind.HEDGE))
                .toList();
        List<Build> others = fundOtherChanges(WORKER_COUNT - failureCount - 1);
        SessionId freeSession = queue.getLedger()
                .findPreferredSession(null, List.of(), session -> true)
                .id();
        Build check = fundCheck(freeSession, CHANGE.value());
        nowMs += BUILD_DURATION_MS;
        for (int index = others.size() - 1; index >= 0; index--) {
            finishBuild(others.get(index), index < otherFailureCount ? BuildResult.FAILED : BuildResult.PASSED);
        }
        builds.forEach(build -> finishBuild(build, BuildResult.FAILED));
        finishBuild(check, BuildResult.PASSED);
        return builds;
    }

    private boolean isConfirmed() {
        return assessor.getConfirmation(queue.findPendingChange(CHANGE)).isConfirmed();
    }

    private List<Build> fundOtherChanges(int count) {
        return IntStream.range(0, count)
                .mapToObj(
                        index -> fundBuild(submitChange(new ChangeId("other" + changeCount++)), BuildKind.SPECULATIVE))
                .toList();
    }

    private ChangeId submitChange(ChangeId id) {
        ChangeSpec spec = new ChangeSpec(id, "author", "", List.of(id.value()), 1, null);
        applyCommand(new Command.SubmitChange(
                new Submission(spec, new Payload("test", "", List.of()), "author", id.value())));
        return id;
    }

    private Build fundBuild(ChangeId head, BuildKind kind) {
        return applyFunding(new Command.FundBuild(head, kind, List.of()));
    }

    private Build fundCheck(SessionId session, String target) {
        return applyFunding(new AttributionCommand.FundCheck(
                AttributionCheck.Purpose.BASELINE, List.of(target), CHANGE, session, null));
    }

    private Build applyFunding(Command command) {
        applyCommand(command);
        return queue.getLedger().findChargedBuild(new BuildId(queue.getLastBuildId()));
    }

    private void finishBuild(Build build, BuildResult result) {
        List<String> failedTargets = result == BuildResult.FAILED ? build.getTargets() : List.of();
        applyCommand(new Command.FinishBuild(
                build.getId(), build.getSpec().session(), new BuildReport(result, failedTargets, "")));
    }

    private void applyCommand(Command command) {
        Transition transition = machine.applyCommand(nowMs, command);
        assertThat(transition.rejection()).isNull();
        assessor.observeTransition(transition);
        planner.observeTransition(transition);
    }
}
