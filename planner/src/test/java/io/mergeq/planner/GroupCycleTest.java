package io.mergeq.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.HoldReason;
import java.util.List;
import org.junit.jupiter.api.Test;

class GroupCycleTest {
    private final PlannedQueue queue = new PlannedQueue(Policy.DEFAULT, 2);

    @Test
    void passedGroupsThatWaitForEachOtherCoverNoMember() {
        queue.applyCommand(new Command.InitializeGroupSize(32));
        queue.submitChange("a", "x");
        queue.submitChange("b", "x");
        queue.submitChange("c", "y");
        queue.submitChange("d", "y");
        fundGroup("a", "d");
        fundGroup("b", "c");
        finishBuilds();
        queue.submitChange("held", "z");
        queue.applyCommand(new Command.HoldChanges(List.of(new ChangeId("held")), HoldReason.UNVERIFIED));
        queue.replacePlanner();

        for (int round = 0; round < 50; round++) {
            for (int index = 0; index < 4; index++) {
                queue.submitChange("load-" + round + "-" + index, "x");
            }
            queue.runRoundsUntilIdle();
            finishBuilds();
        }

        assertThat(List.of("a", "b", "c", "d")).map(queue::findVerdict).doesNotContainNull();
    }

    private void fundGroup(String first, String second) {
        queue.applyCommand(new Command.FundGroup(
                List.of(new ChangeId(first), new ChangeId(second)), BuildKind.SPECULATIVE, List.of(), List.of()));
    }

    private void finishBuilds() {
        queue.advanceTime(600_000);
        for (BuildState state : List.of(BuildState.RUNNING, BuildState.CANCELLING)) {
            queue.getChargedBuilds(state).forEach(build -> queue.finishBuild(build, BuildResult.PASSED));
        }
    }
}
