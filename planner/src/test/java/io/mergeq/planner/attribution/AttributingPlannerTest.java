package io.mergeq.planner.attribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Submission;
import io.mergeq.planner.Planner;
import io.mergeq.planner.Policy;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AttributingPlannerTest {
    private static final SessionId SESSION = new SessionId("session");

    private final QueueStateMachine machine = new QueueStateMachine(new InMemoryChangeHistory());

    /** The first round is not applied, so attribution proposes its check again after {@code roundMs}. */
    @ParameterizedTest
    @CsvSource({"100, 20, true", "100, 19, false", "99, 20, false"})
    void policySharesTheRoundAfterSlowRoundOnBusyQueue(int changeCount, long roundMs, boolean isShared) {
        applyCommand(new Command.InitializeQueue(200));
        applyCommand(new Command.OpenSession(SESSION, "worker", 200));
        for (int index = 0; index < changeCount; index++) {
            ChangeSpec spec = new ChangeSpec(new ChangeId("c" + index), "author", "", List.of("t" + index), 1, null);
            applyCommand(new Command.SubmitChange(
                    new Submission(spec, new Payload("test", "", List.of()), "author", "digest")));
        }
        applyCommand(new Command.FundBuild(new ChangeId("c0"), BuildKind.SPECULATIVE, List.of()));
        applyCommand(new Command.FinishBuild(
                new BuildId(machine.getView().getLastBuildId()),
                SESSION,
                new BuildReport(BuildResult.FAILED, List.of("t0"), "")));
        Planner planner = new AttributingPlanner(
                machine.getView(), Policy.SINGLE_PATH.createPlanner(machine.getView(), List.of()));

        assertThat(planner.planRound(0)).isNotEmpty().allMatch(AttributionCommand.class::isInstance);
        List<Command> round = planner.planRound(roundMs);

        assertThat(round).first().isInstanceOf(AttributionCommand.class);
        assertThat(round.stream().anyMatch(Command.FundBuild.class::isInstance)).isEqualTo(isShared);
    }

    private void applyCommand(Command command) {
        assertThat(machine.applyCommand(0, command).rejection()).isNull();
    }
}
