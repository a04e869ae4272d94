package io.mergeq.planner.attribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.AttributionCheck.Purpose;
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
import io.mergeq.core.state.QueueView;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BaselineChecksTest {
    private static final SessionId SESSION = new SessionId("session");
    private static final ChangeId CHANGE = new ChangeId("change");
    private static final List<String> TARGETS = List.of("x");
    private static final BuildReport FAILURE = new BuildReport(BuildResult.FAILED, TARGETS, "");

    private final QueueStateMachine machine = new QueueStateMachine(new InMemoryChangeHistory());
    private final QueueView queue = machine.getView();
    private final FailureAttribution attribution = new FailureAttribution(queue);

    /** The check that ends the fault precedes the failures, so it neither discards nor covers them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failureThatOutlastsAFaultGetsACheck(boolean includesAllMonitors) {
        applyCommand(new Command.InitializeQueue(8));
        applyCommand(new Command.OpenSession(SESSION, "worker", 8));
        applyCommand(new Command.SubmitChange(new Submission(
                new ChangeSpec(CHANGE, "author", "", TARGETS, 1, null),
                new Payload("test", "", List.of()),
                "author",
                "digest")));
        Command check = new AttributionCommand.FundCheck(Purpose.RECOVERY, TARGETS, CHANGE, SESSION, null);
        BuildId failedCheck = fundBuild(check);
        applyCommand(new Command.FinishBuild(failedCheck, SESSION, FAILURE));
        applyCommand(new AttributionCommand.DeclareMainlineFault(failedCheck, /* isBreakage= */ false));
        BuildId passedCheck = fundBuild(check);
        for (int count = 0; count < 2; count++) {
            BuildId build = fundBuild(new Command.FundBuild(CHANGE, BuildKind.SPECULATIVE, List.of()));
            applyCommand(new Command.FinishBuild(build, SESSION, FAILURE));
        }
        applyCommand(new Command.FailChange(CHANGE, null));
        applyCommand(new Command.FinishBuild(passedCheck, SESSION, BuildReport.of(BuildResult.PASSED)));

        attribution.planRound(0, includesAllMonitors).forEach(this::applyCommand);
        attribution.planRound(0).forEach(this::applyCommand);

        assertThat(queue.getAttribution().getMainlineFault()).isNull();
        assertThat(queue.getAttribution().getRunningChecks())
                .extracting(AttributionCheck::purpose)
                .contains(Purpose.BASELINE);
    }

    private BuildId fundBuild(Command funding) {
        applyCommand(funding);
        return new BuildId(queue.getLastBuildId());
    }

    private void applyCommand(Command command) {
        Transition transition = machine.applyCommand(0, command);
        assertThat(transition.rejection()).isNull();
        attribution.observeTransition(transition);
    }
}
