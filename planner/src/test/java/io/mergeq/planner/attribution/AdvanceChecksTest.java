package io.mergeq.planner.attribution;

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
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.VerdictRules;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdvanceChecksTest {
    private static final SessionId SESSION = new SessionId("session");
    private static final long BUILD_DURATION_MS = 100_000;

    private final QueueStateMachine machine = new QueueStateMachine(new InMemoryChangeHistory());
    private final QueueView queue = machine.getView();
    private final FailureAttribution attribution = new FailureAttribution(queue);
    private long nowMs;

    @ParameterizedTest
    @CsvSource({"100000,true", "200000,false"})
    void nextCheckRepeatsTheTargetsOfABuildThatMayOutlastThePrevious(long checkDurationMs, boolean expected) {
        applyCommand(new Command.InitializeQueue(800));
        applyCommand(new Command.OpenSession(SESSION, "worker", 800));
        BuildId earlier = startChange("earlier");
        applyCommand(new AttributionCommand.FundCheck(
                AttributionCheck.Purpose.PERIODIC, List.of("earlier"), new ChangeId("earlier"), SESSION, null));
        BuildId check = new BuildId(queue.getLastBuildId());
        passBuildAt(earlier, BUILD_DURATION_MS);
        passBuildAt(check, checkDurationMs);
        startChange("first");
        assertThat(fundPlannedCheck()).containsExactly("first");

        nowMs += BUILD_DURATION_MS / 5;
        startChange("second");

        assertThat(fundPlannedCheck()).isEqualTo(expected ? List.of("first", "second") : List.of("second"));
    }

    @Test
    void checksForExpectedFailuresDoNotFillTheBudget() {
        applyCommand(new Command.InitializeQueue(40));
        applyCommand(new Command.OpenSession(SESSION, "worker", 40));
        passBuildAt(startChange("earlier"), BUILD_DURATION_MS);

        for (int index = 0; index < 20; index++) {
            ChangeId suspect = submitChange("suspect-" + index);
            applyCommand(new Command.HoldChanges(List.of(suspect), HoldReason.UNVERIFIED));
            applyCommand(new Command.ReleaseChanges(List.of(suspect)));
            applyCommand(new Command.RequirePasses(suspect, VerdictRules.MAX_REQUIRED_PASSES));
            fundBuild(suspect);
            nowMs += BUILD_DURATION_MS / 2;
            attribution.planRound(nowMs).forEach(this::applyCommand);
        }

        assertThat(queue.getAttribution().getRunningChecks()).hasSize(10);
    }

    private BuildId startChange(String id) {
        return fundBuild(submitChange(id));
    }

    /** Submits a change whose only target is {@code id}. */
    private ChangeId submitChange(String id) {
        ChangeSpec spec = new ChangeSpec(new ChangeId(id), "author", "", List.of(id), 1, null);
        applyCommand(new Command.SubmitChange(new Submission(spec, new Payload("test", "", List.of()), "author", id)));
        return spec.id();
    }

    private BuildId fundBuild(ChangeId change) {
        applyCommand(new Command.FundBuild(change, BuildKind.SPECULATIVE, List.of()));
        return new BuildId(queue.getLastBuildId());
    }

    private void passBuildAt(BuildId build, long timeMs) {
        nowMs = timeMs;
        applyCommand(new Command.FinishBuild(build, SESSION, BuildReport.of(BuildResult.PASSED)));
    }

    /** Applies one round, and returns the targets of the build that it has funded last. */
    private List<String> fundPlannedCheck() {
        attribution.planRound(nowMs).forEach(this::applyCommand);
        return queue.getLedger()
                .findChargedBuild(new BuildId(queue.getLastBuildId()))
                .getTargets();
    }

    private void applyCommand(Command command) {
        Transition transition = machine.applyCommand(nowMs, command);
        assertThat(transition.rejection()).isNull();
        attribution.observeTransition(transition);
    }
}
