package io.mergeq.planner.attribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.command.Command;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.QueueView;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepetitionChecksTest {
    private static final ChangeId CHANGE = new ChangeId("change");
    private static final List<String> TARGETS = List.of("x");

    private final QueueStateMachine machine = new QueueStateMachine(new InMemoryChangeHistory());
    private final QueueView queue = machine.getView();
    private final FailureAttribution attribution = new FailureAttribution(queue);

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void workerThatRepeatsAFailureRunsACheck(int slotCount) {
        List<Build> builds = fundTwoBuilds(16, slotCount);

        builds.forEach(this::failBuild);

        assertThat(listCheckingWorkers())
                .containsOnlyOnce(getWorkerName(builds.get(1)))
                .doesNotContain(getWorkerName(builds.get(0)));
    }

    @Test
    void checkStartsBesideTheRepetitionIfItsWorkerHasAnotherSlot() {
        List<Build> builds = fundTwoBuilds(16, 2);

        failBuild(builds.get(0));

        assertThat(listCheckingWorkers()).containsExactly(getWorkerName(builds.get(1)));
    }

    @Test
    void workerThatRunsALaterBuildOfTheQueueGetsNoSuchCheck() {
        List<Build> builds = fundTwoBuilds(8, 4);
        for (int index = 0; index < 8; index++) {
            submitAndFund(new ChangeId("other-" + index), List.of("other-" + index));
        }

        builds.forEach(this::failBuild);

        assertThat(listCheckingWorkers()).isNotEmpty().doesNotContain(getWorkerName(builds.get(1)));
    }

    @Test
    void smallBudgetGetsNoSuchCheck() {
        List<Build> builds = fundTwoBuilds(15, 1);

        builds.forEach(this::failBuild);

        assertThat(listCheckingWorkers())
                .isNotEmpty()
                .doesNotContain(getWorkerName(builds.get(0)), getWorkerName(builds.get(1)));
    }

    private List<Build> fundTwoBuilds(int workerCount, int slotCount) {
        applyCommand(new Command.InitializeQueue(workerCount * slotCount));
        for (int index = 0; index < workerCount; index++) {
            applyCommand(new Command.OpenSession(new SessionId("worker-" + index), "worker-" + index, slotCount));
        }
        submitAndFund(CHANGE, TARGETS);
        applyCommand(new Command.FundBuild(CHANGE, BuildKind.HEDGE, List.of()));
        return List.copyOf(queue.getLedger().getChargedBuilds());
    }

    private void submitAndFund(ChangeId id, List<String> targets) {
        applyCommand(new Command.SubmitChange(new Submission(
                new ChangeSpec(id, "author", "", targets, 1, null),
                new Payload("test", "", List.of()),
                "author",
                "digest")));
        applyCommand(new Command.FundBuild(id, BuildKind.SPECULATIVE, List.of()));
    }

    private void failBuild(Build build) {
        applyCommand(new Command.FinishBuild(
                build.getId(), build.getSpec().session(), new BuildReport(BuildResult.FAILED, TARGETS, "")));
        attribution.planRound(0).forEach(this::applyCommand);
    }

    private static String getWorkerName(Build build) {
        return build.getSpec().workerName();
    }

    private List<String> listCheckingWorkers() {
        return queue.getAttribution().getRunningChecks().stream()
                .map(AttributionCheck::workerName)
                .toList();
    }

    private void applyCommand(Command command) {
        Transition transition = machine.applyCommand(0, command);
        assertThat(transition.rejection()).isNull();
        attribution.observeTransition(transition);
    }
}
