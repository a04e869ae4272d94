package io.mergeq.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.config.Labels;
import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.Transition;
import io.mergeq.core.attribution.DeferredFailure;
import io.mergeq.core.command.Command;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildReport;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.ledger.SessionId;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.InMemoryChangeHistory;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.VerdictRules;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StateVerificationTest {
    private static final SessionId SESSION = new SessionId("session");

    private final StateVerification verification = new StateVerification();
    private QueueStateMachine machine;
    private long index;

    @ParameterizedTest
    @CsvSource({"2, true, false", "2, false, true", "3, true, true"})
    void onlyALandingThatCanDifferInAnEarlierReleaseNeedsADigest(
            int rulesVersion, boolean hasStaleDeferral, boolean expectedVerified) {
        machine = new QueueStateMachine(new InMemoryChangeHistory(), rulesVersion);
        verification.startReplay();
        applyCommand(new Command.InitializeQueue(100));
        applyCommand(new Command.OpenSession(SESSION, "worker", 100, 0, Labels.DEFAULT));
        List.of("first", "second", "head").forEach(id -> applyCommand(VirtualCluster.createSubmission(id, "x", 1)));
        for (int count = 0; count < VerdictRules.MAX_MATCHING_FAILURES; count++) {
            runBuild("head", BuildResult.FAILED);
        }

        if (hasStaleDeferral) {
            machine.getView().findUndecidedChange(new ChangeId("head")).deferredFailure =
                    new DeferredFailure(null, List.of());
        }
        runBuild("first", BuildResult.PASSED);
        verification.finishReplay(rulesVersion);

        assertThat(verification.isVerified()).isEqualTo(expectedVerified);
        verification.recordAgreement(index - 1);
        assertThat(verification.isVerified()).as("after an earlier digest").isEqualTo(expectedVerified);
        verification.recordAgreement(index);
        assertThat(verification.isVerified()).isTrue();
    }

    /** An open bug without a peer: see journal/bug-k21-diverged-replica-serves.md. Release 0.3 ends this deferral. */
    @Test
    void landingEvaluatesAHeadWhoseProbeWasRefutedEarlier() {
        machine = new QueueStateMachine(new InMemoryChangeHistory(), RulesVersion.V2);
        applyCommand(new Command.InitializeQueue(100));
        applyCommand(new Command.OpenSession(SESSION, "worker", 100, 0, Labels.DEFAULT));
        List.of("first", "second", "cancelled", "head")
                .forEach(id -> applyCommand(VirtualCluster.createSubmission(id, "x", 1)));
        PendingChange head = machine.getView().findUndecidedChange(new ChangeId("head"));
        applyCommand(
                new Command.FundBuild(head.getId(), BuildKind.PROBE, List.of(), List.of(new ChangeId("cancelled"))));
        applyCommand(new Command.CancelChange(new ChangeId("cancelled"), "admin", true));
        for (int count = 0; count < VerdictRules.MAX_MATCHING_FAILURES; count++) {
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
        transition.events().forEach(event -> verification.observeEvent(event, machine.getView()));
    }
}
