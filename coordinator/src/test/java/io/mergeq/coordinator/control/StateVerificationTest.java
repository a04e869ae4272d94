package io.mergeq.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.config.Labels;
import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.command.Command;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.DeferredFailure;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.state.PendingChange;
import io.mergeq.planner.verdict.Failures;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateVerificationTest {
    private static final SessionId SESSION = new SessionId("session");

    private final StateVerification verification = new StateVerification(this::getRulesVersion);
    private QueueStateMachine machine;
    private long index;

    @ParameterizedTest
    @ValueSource(ints = {RulesVersion.V1, RulesVersion.V2, RulesVersion.V3})
    void needsADigestThatFollowsEveryEntryOfAnEarlierRelease(int rulesVersion) {
        machine = new QueueStateMachine(new InMemoryChangeHistory(), rulesVersion);
        verification.startReplay();
        applyCommand(new Command.InitializeQueue(100));
        verification.finishReplay();
        applyCommand(new Command.OpenSession(SESSION, "worker", 100, 0, Labels.DEFAULT));
        verification.recordAgreement(index);
        assertThat(verification.isVerified()).as("before the upgrade").isFalse();

        applyCommand(new Command.RaiseRulesVersion(RulesVersion.V4));
        verification.recordAgreement(index - 1);
        assertThat(verification.isVerified()).as("after an earlier digest").isFalse();
        verification.recordAgreement(index);
        assertThat(verification.isVerified()).isTrue();
    }

    /** An open bug without a peer: see journal/bugs/k21-diverged-replica-serves.md. Release 0.3 ends this deferral. */
    @Test
    void landingEvaluatesAHeadWhoseProbeWasRefutedEarlier() {
        machine = new QueueStateMachine(new InMemoryChangeHistory(), RulesVersion.V2);
        verification.startReplay();
        verification.finishReplay();
        applyCommand(new Command.InitializeQueue(100));
        applyCommand(new Command.OpenSession(SESSION, "worker", 100, 0, Labels.DEFAULT));
        List.of("first", "second", "cancelled", "head")
                .forEach(id -> applyCommand(VirtualCluster.createSubmission(id, "x", 1)));
        PendingChange head = machine.getView().findUndecidedChange(new ChangeId("head"));
        applyCommand(
                new Command.FundBuild(head.getId(), BuildKind.PROBE, List.of(), List.of(new ChangeId("cancelled"))));
        applyCommand(new Command.CancelChange(new ChangeId("cancelled"), "admin", true));
        for (int count = 0; count < Failures.MAX_MATCHING_FAILURES; count++) {
            runBuild("head", BuildResult.FAILED);
        }
        head.deferredFailure = new DeferredFailure(null, List.of());

        runBuild("first", BuildResult.PASSED);

        assertThat(verification.isVerified()).isFalse();
        assertThatThrownBy(() -> assertThat(head.isFailureDeferred()).isFalse())
                .as("expected to fail")
                .isInstanceOf(AssertionError.class);
    }

    private void runBuild(String head, BuildResult result) {
        applyCommand(new Command.FundBuild(new ChangeId(head), BuildKind.SPECULATIVE, List.of()));
        applyCommand(new Command.FinishBuild(
                new BuildId(machine.getView().getLastBuildId()), SESSION, BuildReport.of(result)));
    }

    private void applyCommand(Command command) {
        verification.startEntry(++index);
        Transition transition = machine.applyCommand(0, command);
        assertThat(transition.rejection()).isNull();
    }

    private int getRulesVersion() {
        return machine.getView().getRulesVersion();
    }
}
