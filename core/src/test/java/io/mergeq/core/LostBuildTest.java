package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.SessionId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

public class LostBuildTest {
    private TestQueue queue = createQueue();

    /** Returns a queue that weighs the evidence itself. The planner's tests repeat these with a leader that does. */
    protected TestQueue createQueue() {
        return TestQueue.createWithRules(RulesVersion.V4);
    }

    @BeforeEach
    void submitChange() {
        queue.submitChange("a", "x");
    }

    @Test
    void repeatedLossesOnDistinctWorkersFailTheChange() {
        queue.openSession("second", 1);
        loseBuildsWhileOthersComplete(TestQueue.MAX_LOST_BUILDS - 1);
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
        loseBuildsWhileOthersComplete(TestQueue.MAX_LOST_BUILDS);
        assertThat(queue.findFailureReason("a")).isEqualTo(FailureReason.BUILDS_LOST);
    }

    @Test
    void lossesOnOneOfTwoWorkersDoNotFailTheChange() {
        loseBuildsWhileOthersComplete(TestQueue.MAX_LOST_BUILDS - 1);
        BuildSpec build = queue.fundPath("a");
        queue.openSession("second", 1);
        queue.finishBuild(build, BuildResult.LOST);
        queue.passMainlineChecks();

        assertThat(queue.findVerdict("a")).isNull();
    }

    @Test
    void lossesOnTheOnlyWorkerFailTheChange() {
        loseBuildsWhileOthersComplete(TestQueue.MAX_LOST_BUILDS);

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
    void lossesBeforeTheCheckHasPassedDoNotFailTheChange() {
        queue.finishBuild(queue.fundPath("a"), BuildResult.LOST);
        BuildSpec check = queue.fundCheck("a", "x");
        for (int index = 1; index < TestQueue.MAX_LOST_BUILDS; index++) {
            queue.finishBuild(queue.fundPath("a"), BuildResult.LOST);
        }
        loseConfirmations(TestQueue.MAX_LOST_BUILDS);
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
        loseBuildsWhileOthersComplete(TestQueue.MAX_LOST_BUILDS);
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
