package io.mergeq.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.Build;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PolicyTest {
    @ParameterizedTest
    @EnumSource(Policy.class)
    void failureCancels200DependentsInOneTransitionAndTheNextRoundSpendsTheirSlots(Policy policy) {
        PlannedQueue queue = new PlannedQueue(policy, 200);
        String[] targets =
                IntStream.range(0, 200).mapToObj(index -> "t" + index).toArray(String[]::new);
        queue.submitChange("root", targets);
        for (int attempt = 0; attempt < 4; attempt++) {
            queue.finishBuild(queue.fundBuild("root", BuildKind.SPECULATIVE), BuildResult.FAILED, targets);
        }
        for (String target : targets) {
            queue.submitChange("on-" + target, target);
            queue.fundBuild("on-" + target, BuildKind.SPECULATIVE);
        }

        queue.runRound();

        assertThat(queue.findVerdict("root")).isInstanceOf(Verdict.Failed.class);
        assertThat(queue.getLastVerdictTransition().events())
                .filteredOn(QueueEvent.BuildCancelRequested.class::isInstance)
                .hasSize(200);
        assertThat(queue.runRound())
                .as("a round while the slots are still charged")
                .isEmpty();

        queue.getChargedBuilds(BuildState.CANCELLING).forEach(build -> queue.finishBuild(build, BuildResult.CANCELLED));
        queue.runRound();

        assertThat(queue.getChargedBuilds(BuildState.RUNNING))
                .extracting(Build::getHead)
                .hasSize(200)
                .doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @EnumSource(Policy.class)
    void proposesDroppedCommandsAgain(Policy policy) {
        PlannedQueue queue = new PlannedQueue(policy, 4);
        queue.submitChange("a", "t");
        queue.submitChange("b", "t");

        List<Command> dropped = queue.getPlanner().planRound(0);

        assertThat(queue.getPlanner().planRound(0)).isNotEmpty().isEqualTo(dropped);
    }

    @ParameterizedTest
    @EnumSource(Policy.class)
    void retriesAFlakeAndLands(Policy policy) {
        PlannedQueue queue = new PlannedQueue(policy, 1);
        queue.submitChange("a", "t");

        for (BuildResult result : List.of(BuildResult.FAILED, BuildResult.PASSED)) {
            queue.runRoundsUntilIdle();
            queue.advanceTime(60_000);
            queue.finishBuild(queue.getChange("a").getRunningBuilds().get(0), result);
        }

        assertThat(queue.findVerdict("a")).isInstanceOf(Verdict.Landed.class);
    }

    @Test
    void bestFirstFundsEveryPathThatRespectsTheStackInDescendingProbability() {
        PlannedQueue queue = new PlannedQueue(Policy.BEST_FIRST, 100);
        queue.submitChange("parent", "t");
        queue.submitStackedChange("child", "parent", "t");
        queue.submitChange("other", "t");

        queue.runRoundsUntilIdle();

        assertThat(queue.getChargedBuilds(BuildState.RUNNING))
                .extracting(build -> build.getHead() + " on " + build.getIncludedDependencies())
                .containsExactly(
                        "parent on []",
                        "child on [parent]",
                        "other on [parent, child]",
                        "other on []",
                        "other on [parent]");
    }

    @Test
    void bestFirstPreemptsForTheOldestChange() {
        PlannedQueue queue = new PlannedQueue(Policy.BEST_FIRST, 1);
        queue.submitChange("oldest", "t");
        queue.submitChange("newer", "t");
        Build blockingBuild = queue.fundBuild("newer", BuildKind.SPECULATIVE);

        queue.runRoundsUntilIdle();
        assertThat(blockingBuild.getRecord().cancelReason()).isEqualTo(CancelReason.PREEMPTED);
        queue.finishBuild(blockingBuild, BuildResult.CANCELLED);
        queue.runRoundsUntilIdle();

        assertThat(queue.getChange("oldest").getRunningBuilds()).hasSize(1);
    }
}
