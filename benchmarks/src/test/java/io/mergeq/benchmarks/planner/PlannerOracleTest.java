package io.mergeq.benchmarks.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.state.Build;
import io.mergeq.planner.Planner;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlannerOracleTest {
    private static final List<BuildResult> RESULTS =
            List.of(BuildResult.PASSED, BuildResult.PASSED, BuildResult.FAILED, BuildResult.LOST);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void lazyEnumerationFundsTheLikeliestPathsOfTheEagerEnumerator(long seed) {
        SyntheticQueue queue = SyntheticQueue.createWithHeads(40, 800, seed);
        Planner planner = queue.createPlanner("best-first");
        List<Double> expected = EagerEnumerator.findBestProbabilities(
                queue.getView().getPendingChanges(), planner::getLandProbability, 800);

        queue.runRound(planner);

        double[] actual = queue.getView().getLedger().getChargedBuilds().stream()
                .map(Build::getSpec)
                .mapToDouble(build -> Math.pow(0.9, build.assumesLanded().size())
                        * Math.pow(0.1, build.assumesNotLanded().size()))
                .toArray();
        assertThat(actual)
                .containsExactly(
                        expected.stream().mapToDouble(Double::doubleValue).toArray(), within(1e-12));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void incrementalRoundsEqualRecomputedRounds(long seed) {
        Random random = new Random(seed);
        SyntheticQueue queue = new SyntheticQueue(12);
        Planner incremental = queue.createPlanner("best-first");
        Planner recomputing = queue.createPlanner(RecomputingPlanner.NAME);
        for (int step = 0; step < 600; step++) {
            List<Build> builds = List.copyOf(queue.getView().getLedger().getChargedBuilds());
            Command command = builds.isEmpty() || random.nextInt(4) == 0
                    ? SyntheticQueue.createSubmission(
                            "change-" + step, List.of("target-" + random.nextInt(10), "target-" + random.nextInt(10)))
                    : SyntheticQueue.createReport(
                            builds.get(random.nextInt(builds.size())), RESULTS.get(random.nextInt(RESULTS.size())));
            incremental.observeTransition(queue.applyCommand(command));
            List<Command> expected = recomputing.planRound(queue.getNowMs());

            assertThat(queue.runRound(incremental)).as("step %d", step).isEqualTo(expected);
        }
        assertThat(queue.getView().getLastBuildId()).isGreaterThan(300);
    }

    @Test
    void headsHave10To16Dependencies() {
        assertThat(SyntheticQueue.createWithHeads(300, 800, 1).getView().getPendingChanges().stream()
                        .skip(10))
                .hasSize(290)
                .allSatisfy(head -> assertThat(head.getDependencies()).hasSizeBetween(10, 16));
    }

    @ParameterizedTest
    @ValueSource(strings = {"adaptive", "best-first", RecomputingPlanner.NAME})
    void coldRoundFunds600BuildsThatTheStateMachineAccepts(String policy) {
        QueueParameters parameters = new QueueParameters();
        parameters.policy = policy;
        SyntheticQueue queue = parameters.createQueue();

        queue.runRound(queue.createPlanner(policy));

        assertThat(queue.getChargedCount()).isEqualTo(600);
    }
}
