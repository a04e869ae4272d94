package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.SessionId;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SlotLedgerTest {
    private final TestQueue queue = new TestQueue(2);

    @BeforeEach
    void submitIndependentChanges() {
        List.of("a", "b", "c").forEach(id -> queue.submitChange(id, id));
    }

    @Test
    void cancellingBuildHoldsItsSlotUntilItsOwnSessionReportsOnce() {
        SessionId session = queue.openSession("worker", 10);
        BuildSpec build = queue.fundPath("a");
        queue.applyCommand(new Command.PreemptBuild(build.id()));
        assertThat(queue.fundPath("a").ordinal()).isEqualTo(1);
        BuildReport report = BuildReport.of(BuildResult.CANCELLED);
        queue.assertRejected(
                new Command.FinishBuild(build.id(), new SessionId("other"), report), Rejection.Reason.UNKNOWN_BUILD);
        assertNoFreeSlot();

        queue.finishBuild(build, BuildResult.CANCELLED);
        queue.assertRejected(new Command.FinishBuild(build.id(), session, report), Rejection.Reason.UNKNOWN_BUILD);
        assertThat(queue.getLedger().getFreeSlotCount()).isEqualTo(1);
    }

    @Test
    void loweredBudgetTakesEffectAsSlotsAreReleased() {
        queue.openSession("worker", 10);
        BuildSpec first = queue.fundPath("a");
        BuildSpec second = queue.fundPath("b");
        queue.applyCommand(new Control.SetBudget(1, "admin"));
        assertThat(queue.getLedger().getCluster().getEffectiveBudget()).isEqualTo(2);

        queue.finishBuild(first, BuildResult.PASSED);
        assertThat(queue.getLedger().getCluster().getEffectiveBudget()).isEqualTo(1);
        assertNoFreeSlot();
        queue.finishBuild(second, BuildResult.PASSED);
        assertThat(queue.getLedger().getFreeSlotCount()).isEqualTo(1);
    }

    @Test
    void budgetIgnoresRepeatedInitializationAndRejectsNegativeValues() {
        assertThat(queue.applyCommand(new Command.InitializeQueue(9))).isEmpty();
        queue.assertRejected(new Control.SetBudget(-1, "admin"), Rejection.Reason.INVALID_ARGUMENT);
        assertThat(queue.getLedger().getBudget()).isEqualTo(2);
    }

    @Test
    void fundingNeedsAFreeWorkerSlot() {
        assertNoFreeSlot();
        queue.openSession("worker", 1);
        queue.fundPath("a");
        assertNoFreeSlot();
    }

    @Test
    void hedgePrefersAnotherWorker() {
        queue.openSession("large", 10);
        queue.openSession("small", 1);
        assertThat(queue.fundPath("a").workerName()).isEqualTo("large");
        assertThat(queue.fundBuild("a", BuildKind.HEDGE).workerName()).isEqualTo("small");
    }

    @Test
    void suspicionCancelsBuildsAndOnlyClosingReleasesThem() {
        SessionId session = queue.openSession("worker", 10);
        BuildSpec build = queue.fundPath("a");
        queue.applyCommand(new Command.SetSessionSuspected(session, true));
        assertThat(queue.findCancelReason(build)).isEqualTo(CancelReason.SESSION_SUSPECTED);
        queue.openSession("replacement", 5);
        assertThat(queue.fundPath("a").workerName()).isEqualTo("replacement");
        assertNoFreeSlot();

        queue.applyCommand(new Command.CloseSession(session));
        assertThat(queue.getLedger().getFreeSlotCount()).isEqualTo(1);
        queue.assertRejected(
                new Command.FinishBuild(build.id(), session, BuildReport.of(BuildResult.PASSED)),
                Rejection.Reason.UNKNOWN_BUILD);
    }

    @Test
    void drainedWorkerKeepsItsBuildsAndGetsNoneInAnySession() {
        queue.openSession("worker", 10);
        BuildSpec build = queue.fundPath("a");
        queue.applyCommand(new Control.SetWorkerDrained("worker", true, "admin"));
        queue.openSession("worker", 10);
        assertThat(queue.findCancelReason(build)).isNull();
        assertNoFreeSlot();

        queue.applyCommand(new Control.SetWorkerDrained("worker", false, "admin"));
        assertThat(queue.getLedger().getFreeSlotCount()).isEqualTo(1);
    }

    @Test
    void buildCancelledWithoutARequestIsLost() {
        queue.openSession("worker", 1);
        BuildSpec build = queue.fundPath("a");
        assertThat(queue.finishBuild(build, BuildResult.CANCELLED))
                .containsExactly(new QueueEvent.BuildFinished(build, BuildReport.of(BuildResult.LOST)));
    }

    private void assertNoFreeSlot() {
        queue.assertRejected(TestQueue.createFunding("c", BuildKind.SPECULATIVE), Rejection.Reason.NO_FREE_SLOT);
    }
}
