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
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SingleSlotChecksTest {
    private static final ChangeId CHANGE = new ChangeId("change");
    private static final List<String> TARGETS = List.of("x");

    private final QueueStateMachine machine = new QueueStateMachine(new InMemoryChangeHistory());
    private final QueueView queue = machine.getView();
    private final FailureAttribution attribution = new FailureAttribution(queue);

    @Test
    void workerThatRepeatsAFailureRunsACheckNext() {
        List<String> failedWorkers = failTwice(16, 1);
        assertThat(listCheckingWorkers()).contains(failedWorkers.get(1)).doesNotContain(failedWorkers.get(0));
    }

    @ParameterizedTest
    @CsvSource({"15, 1", "16, 2"})
    void smallBudgetsAndLargerWorkersGetNoSuchCheck(int workerCount, int slotCount) {
        List<String> failedWorkers = failTwice(workerCount, slotCount);

        assertThat(listCheckingWorkers()).isNotEmpty().doesNotContainAnyElementsOf(failedWorkers);
    }

    private List<String> failTwice(int workerCount, int slotCount) {
        applyCommand(new Command.InitializeQueue(workerCount * slotCount));
        for (int index = 0; index < workerCount; index++) {
            applyCommand(new Command.OpenSession(new SessionId("worker-" + index), "worker-" + index, slotCount));
        }
        applyCommand(new Command.SubmitChange(new Submission(
                new ChangeSpec(CHANGE, "author", "", TARGETS, 1, null),
                new Payload("test", "", List.of()),
                "author",
                "digest")));
        applyCommand(new Command.FundBuild(CHANGE, BuildKind.SPECULATIVE, List.of()));
        applyCommand(new Command.FundBuild(CHANGE, BuildKind.HEDGE, List.of()));
        List<String> workerNames = new ArrayList<>();
        for (Build build : List.copyOf(queue.getLedger().getChargedBuilds())) {
            workerNames.add(build.getSpec().workerName());
            applyCommand(new Command.FinishBuild(
                    build.getId(), build.getSpec().session(), new BuildReport(BuildResult.FAILED, TARGETS, "")));
            attribution.planRound(0).forEach(this::applyCommand);
        }
        return workerNames;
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
