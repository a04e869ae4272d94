package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.attribution.LostBuilds;
import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.ledger.BuildSpec;
import io.mergeq.core.ledger.SessionId;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.FailureReason;
import io.mergeq.core.queue.VerdictRules;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LostBuildTest {
    private TestQueue queue = new TestQueue();

    @BeforeEach
    void submitChange() {
        queue.submitChange("a", "x");
    }

    @Test
    void repeatedLossesOnDistinctWorkersFailTheChange() {
        queue.openSession("second", 1);
        loseBuildsWhileOthersComplete(VerdictRules.MAX_LOST_BUILDS - 1);
        assertThat(queue.findVerdict("a")).isNull();
        loseBuildsWhileOthersComplete(1);
        assertThat(queue.findFailureReason("a")).isEqualTo(FailureReason.BUILDS_LOST);
    }

    @Test
    void workersThatGetNoBuildsDoNotPreventTheFailure() {
        queue.openSession("second", 1);
        queue.openSession("drained", 1);
        queue.applyCommand(new Control.SetWorkerDrained("drained", true, "admin"));
        queue.applyCommand(new Command.SetSessionSuspected(queue.openSession("suspected", 1), true));
        loseBuildsWhileOthersComplete(VerdictRules.MAX_LOST_BUILDS);
        assertThat(queue.findFailureReason("a")).isEqualTo(FailureReason.BUILDS_LOST);
    }

    @Test
    void lossesOnOneOfTwoWorkersDoNotFailTheChange() {
        loseBuildsWhileOthersComplete(VerdictRules.MAX_LOST_BUILDS - 1);
        BuildSpec build = queue.fundPath("a");
        queue.openSession("second", 1);
        queue.finishBuild(build, BuildResult.LOST);
        queue.passMainlineChecks();

        assertThat(queue.findVerdict("a")).isNull();
    }

    @Test
    void lossesOnTheOnlyWorkerFailTheChange() {
        loseBuildsWhileOthersComplete(VerdictRules.MAX_LOST_BUILDS);

        assertThat(queue.findFailureReason("a")).isEqualTo(FailureReason.BUILDS_LOST);
    }

    @Test
    void concurrentLossesCountOnce() {
        for (int incident = 0; incident < 2; incident++) {
            List<BuildSpec> builds = new ArrayList<>(List.of(queue.fundPath("a")));
            for (int index = 0; index < BuildKind.MAX_HEDGES; index++) {
                builds.add(queue.fundBuild("a", BuildKind.HEDGE));
            }
            builds.forEach(build -> queue.finishBuild(build, BuildResult.LOST));
            queue.passMainlineChecks();
        }
        loseConfirmations(5);
        assertThat(queue.findVerdict("a")).isNull();

        loseConfirmations(1);
        assertThat(queue.findFailureReason("a")).isEqualTo(FailureReason.BUILDS_LOST);
    }

    @Test
    void speculationStopsAfterFiveIncidentsHoweverManyBuildsEachLoses() {
        queue.submitChange("b", "x");
        List<Boolean> isStopped = new ArrayList<>();
        for (int incident = 0; incident < 5; incident++) {
            List<BuildSpec> builds = new ArrayList<>(List.of(queue.fundPath("b")));
            for (int index = 0; index < BuildKind.MAX_HEDGES; index++) {
                builds.add(queue.fundBuild("b", BuildKind.HEDGE));
            }
            builds.add(queue.fundPath("b", "a"));
            for (int index = 0; index < BuildKind.MAX_HEDGES; index++) {
                builds.add(queue.fundBuild("b", BuildKind.HEDGE, "a"));
            }
            builds.forEach(build -> queue.finishBuild(build, BuildResult.LOST));
            isStopped.add(
                    LostBuilds.isRepeatedlyLost(queue.getView().findPendingChange(new ChangeId("b")), queue.getView()));
        }

        assertThat(isStopped).containsExactly(false, false, false, false, true);
    }

    @Test
    void lossesBeforeTheCheckHasPassedDoNotFailTheChange() {
        queue.finishBuild(queue.fundPath("a"), BuildResult.LOST);
        BuildSpec check = queue.fundCheck("a", "x");
        for (int index = 1; index < VerdictRules.MAX_LOST_BUILDS; index++) {
            queue.finishBuild(queue.fundPath("a"), BuildResult.LOST);
        }
        loseConfirmations(VerdictRules.MAX_LOST_BUILDS);
        queue.finishBuild(check, BuildResult.PASSED);

        queue.assertCannotFail("a");
    }

    @Test
    void workerWhoseLossDidNotCountGetsAnotherBuild() {
        queue = TestQueue.createWithRules(RulesVersion.V3);
        submitChange();
        queue.openSession("second", 1);
        queue.finishBuild(queue.fundPath("a"), BuildResult.LOST);
        queue.finishBuild(queue.fundPath("a"), BuildResult.LOST);
        loseBuildsWhileOthersComplete(VerdictRules.MAX_LOST_BUILDS);
        assertThat(queue.findFailureReason("a")).isEqualTo(FailureReason.BUILDS_LOST);
    }

    private void loseBuildsWhileOthersComplete(int count) {
        for (int index = 0; index < count; index++) {
            BuildSpec build = queue.fundPath("a");
            String otherId = "other-" + build.id();
            queue.submitChange(otherId, "y");
            queue.landChange(otherId);
            queue.finishBuild(build, BuildResult.LOST);
            queue.passMainlineChecks();
        }
    }

    private void loseConfirmations(int count) {
        SessionId session = queue.getLedger().getSessions().get(0).id();
        for (int index = 0; index < count; index++) {
            List<QueueEvent> events =
                    queue.applyCommand(new AttributionCommand.FundConfirmation(new ChangeId("a"), session, null));
            queue.finishBuild(((QueueEvent.BuildFunded) events.get(0)).build(), BuildResult.LOST);
        }
    }
}
