package io.mergeq.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.MergeFailure;
import io.mergeq.core.state.Build;
import io.mergeq.planner.verdict.Failures;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GroupMergeFailureTest {
    private static final ChangeId UNMERGEABLE = new ChangeId("unmergeable");

    private final PlannedQueue queue = new PlannedQueue(Policy.DEFAULT, 8);

    @Test
    void changeThatDoesNotMergeIsNotBuiltWithoutLimitWhileItsDependencyRuns() {
        queue.applyCommand(new Command.InitializeGroupSize(32));
        queue.submitChange("slow", "x");
        queue.submitChange(UNMERGEABLE.value(), "x");
        List<String> ids = IntStream.range(0, 60).mapToObj(index -> "c" + index).toList();
        ids.forEach(id -> queue.submitChange(id, "x"));
        queue.applyCommand(
                new Command.HoldChanges(ids.stream().map(ChangeId::new).toList(), HoldReason.UNVERIFIED));
        // An urgent change cannot be held.
        queue.applyCommand(new Control.SetChangeUrgent(new ChangeId("slow"), true, "admin"));
        queue.applyCommand(new Control.SetChangeUrgent(UNMERGEABLE, true, "admin"));
        queue.replacePlanner();

        int failureCount = 0;
        for (int round = 0; round < 100; round++) {
            queue.advanceTime(60_000);
            queue.runRoundsUntilIdle();
            for (Build build : queue.getChargedBuilds(BuildState.RUNNING)) {
                if (build.getSpec().head().equals(UNMERGEABLE)) {
                    failMerge(build);
                    failureCount++;
                } else if (!build.getSpec().head().value().equals("slow")) {
                    queue.finishBuild(build, BuildResult.CANCELLED);
                }
            }
        }

        assertThat(failureCount).isBetween(1, 2 * Failures.MAX_MATCHING_FAILURES);
    }

    private void failMerge(Build build) {
        MergeFailure failure = new MergeFailure(UNMERGEABLE, FailureReason.MERGE_CONFLICT);
        queue.applyCommand(new Command.FinishBuild(
                build.getId(), build.getSpec().session(), new BuildReport(BuildResult.FAILED, List.of(), "", failure)));
    }
}
