package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.ledger.BuildSpec;
import io.mergeq.core.queue.FailureReason;
import io.mergeq.core.queue.VerdictRules;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LostBuildTest {
    private final TestQueue queue = new TestQueue();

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
    void lossesOnOneWorkerDoNotFailTheChange() {
        loseBuildsWhileOthersComplete(2 * VerdictRules.MAX_LOST_BUILDS);
        assertThat(queue.findVerdict("a")).isNull();
    }

    @Test
    void lossesWhileNoBuildCompletesDoNotFailTheChange() {
        queue.openSession("second", 1);
        for (int index = 0; index < 2 * VerdictRules.MAX_LOST_BUILDS; index++) {
            queue.finishBuild(queue.fundPath("a"), BuildResult.LOST);
        }
        queue.assertCannotFail("a");
    }

    @Test
    void workerWhoseLossDidNotCountGetsAnotherBuild() {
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
}
