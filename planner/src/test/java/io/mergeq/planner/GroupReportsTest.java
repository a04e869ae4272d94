package io.mergeq.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.state.Build;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GroupReportsTest {
    private final PlannedQueue queue = new PlannedQueue(Policy.DEFAULT, 2);

    /** A command passes in spite of a failed test if it retries the test, or if that is quarantined. */
    @Test
    void changesLandIfEveryBuildPassesInSpiteOfItsReports() {
        queue.applyCommand(new Command.InitializeGroupSize(32));
        List<String> ids = IntStream.range(0, 30).mapToObj(index -> "c" + index).toList();
        ids.forEach(id -> queue.submitChange(id, "x"));
        queue.applyCommand(
                new Command.HoldChanges(ids.stream().map(ChangeId::new).toList(), HoldReason.UNVERIFIED));
        queue.replacePlanner();

        for (int round = 0; round < 40; round++) {
            queue.runRoundsUntilIdle();
            List<Build> builds = queue.getChargedBuilds(BuildState.RUNNING);
            builds.forEach(this::reportFailure);
            queue.advanceTime(600_000);
            queue.runRoundsUntilIdle();
            builds.stream()
                    .filter(queue.getChargedBuilds(BuildState.RUNNING)::contains)
                    .forEach(build -> queue.finishBuild(build, BuildResult.PASSED));
            queue.getChargedBuilds(BuildState.CANCELLING)
                    .forEach(build -> queue.finishBuild(build, BuildResult.CANCELLED));
        }

        assertThat(ids).map(queue::findVerdict).doesNotContainNull();
    }

    private void reportFailure(Build build) {
        assertThat(queue.applyCommand(new Command.ReportFailures(
                                build.getId(), build.getSpec().session(), List.of(new FailedTest("x", "test", ""))))
                        .rejection())
                .isNull();
    }
}
