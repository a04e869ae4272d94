package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueOverrides;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The effect of new settings on a queue's pending changes. */
class QueueUpdateTest {
    private static final ChangeId CHANGE = new ChangeId("a");

    private final GroupQueue queue = new GroupQueue();

    @Test
    void newBuildCommandDiscardsFinishedAndRunningBuilds() {
        queue.submitChange("a", null, "x");
        queue.submitChange("b", null, "y");
        queue.applyCommand(new Control.PauseLanding("freeze", "admin"));
        queue.finishBuild(fundBuild(CHANGE), BuildResult.PASSED);
        BuildId runningBuild = fundBuild(new ChangeId("b"));

        queue.applyCommand(createUpdate(new QueueOverrides(null, null, "make check", null)));
        queue.finishBuild(runningBuild, BuildResult.PASSED);
        queue.applyCommand(new Control.ResumeLanding("admin"));
        assertThat(queue.mainline).isEmpty();

        queue.finishBuild(fundBuild(CHANGE), BuildResult.PASSED);
        assertThat(queue.mainline).containsExactly(CHANGE);
    }

    @Test
    void newBuildTimeoutKeepsPasses() {
        queue.submitChange("a", null, "x");
        queue.applyCommand(new Control.PauseLanding("freeze", "admin"));
        queue.finishBuild(fundBuild(CHANGE), BuildResult.PASSED);

        queue.applyCommand(createUpdate(new QueueOverrides(null, null, null, 1_000L)));
        queue.applyCommand(new Control.ResumeLanding("admin"));

        assertThat(queue.mainline).containsExactly(CHANGE);
    }

    @Test
    void buildCommandCannotChangeDuringALanding() {
        queue.connectRepository();
        queue.submitChange("a", null, "x");
        queue.finishBuild(fundBuild(CHANGE), BuildResult.PASSED);
        queue.applyCommand(new MainlineCommand.BeginLanding(
                new LandingIntent("intent", "c0", "", 0, List.of(new LandingIntent.Member(CHANGE, "c1")))));

        assertThat(queue.findRejection(createUpdate(new QueueOverrides(null, null, "make check", null))))
                .isEqualTo(Rejection.Reason.INVALID_ARGUMENT);
    }

    @Test
    void switchFromSquashingRequiresAnEmptyQueue() {
        QueueOverrides mergeCommits = new QueueOverrides("merge", null, null, null);
        queue.submitChange("a", null, "x");
        queue.applyCommand(createUpdate(new QueueOverrides("squash", null, null, null)));

        assertThat(queue.findRejection(createUpdate(mergeCommits))).isEqualTo(Rejection.Reason.INVALID_ARGUMENT);
        assertThat(queue.findRejection(createUpdate(QueueOverrides.NONE))).isEqualTo(Rejection.Reason.INVALID_ARGUMENT);

        queue.finishBuild(fundBuild(CHANGE), BuildResult.PASSED);
        queue.applyCommand(createUpdate(mergeCommits));
    }

    private BuildId fundBuild(ChangeId change) {
        return queue.fundBuild(new Command.FundBuild(change, BuildKind.SPECULATIVE, List.of()));
    }

    private Command createUpdate(QueueOverrides overrides) {
        return new Control.SetQueue(QueueName.DEFAULT, queue.view.getSettings().withOverrides(overrides), "admin");
    }
}
