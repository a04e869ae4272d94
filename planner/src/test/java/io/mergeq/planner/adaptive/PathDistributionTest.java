package io.mergeq.planner.adaptive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.planner.ModelMemory;
import io.mergeq.planner.PlannedQueue;
import io.mergeq.planner.PlannerParameters;
import io.mergeq.planner.Policy;
import io.mergeq.planner.verdict.FailureAssessor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** Compares the default policy's lazy stream of paths with the list of all paths, after random results. */
class PathDistributionTest {
    private static final int DEPENDENCY_COUNT = 8;
    private static final double MIN_PROBABILITY = 0.002;

    @RepeatedTest(60)
    void yieldsTheLikelyPathsInDescendingScore(RepetitionInfo repetition) {
        PlannedQueue queue = createQueue(new Random(repetition.getCurrentRepetition()));
        QueueTracker tracker = new QueueTracker(
                queue.getView(),
                new QueuePriors(List.of()),
                new FailureAssessor(queue.getView()),
                PlannerParameters.DEFAULT,
                ModelMemory.createDefault().openAccount(queue.getView().getName()));
        tracker.computeLandProbability(queue.getChange("head"));
        while (tracker.getEvaluator().evaluateNextHead()) {}
        Head head = tracker.getGraph().getHead(new ChangeId("head"));
        Head[] dependencies = tracker.getGraph().listDependencies(head);
        Arrays.sort(dependencies, Head.QUEUE_ORDER);
        PathDistribution distribution = new PathDistribution(head, dependencies);

        List<List<Head>> allPaths = IntStream.range(0, 1 << DEPENDENCY_COUNT)
                .mapToObj(mask -> IntStream.range(0, DEPENDENCY_COUNT)
                        .filter(index -> (mask >> index & 1) == 1)
                        .mapToObj(index -> dependencies[index])
                        .toList())
                .toList();
        assertThat(allPaths.stream()
                        .mapToDouble(path -> Math.exp(distribution.getScore(path)))
                        .sum())
                .isCloseTo(1, within(1e-5));
        double[] expectedScores = allPaths.stream()
                .map(distribution::getScore)
                .filter(score -> score >= Math.log(MIN_PROBABILITY))
                .sorted(Comparator.reverseOrder())
                .mapToDouble(Double::doubleValue)
                .toArray();

        List<List<Head>> paths = new ArrayList<>();
        for (int rank = 0; rank < expectedScores.length; rank++) {
            paths.add(distribution.findPath(rank, Math.log(MIN_PROBABILITY)));
        }
        assertThat(paths).doesNotContainNull().doesNotHaveDuplicates();
        assertThat(paths.stream().mapToDouble(distribution::getScore).toArray())
                .containsExactly(expectedScores, within(1e-6));
    }

    private static PlannedQueue createQueue(Random random) {
        PlannedQueue queue = new PlannedQueue(Policy.SINGLE_PATH, 100);
        queue.submitChange("blocker", "other");
        for (int index = 0; index < DEPENDENCY_COUNT; index++) {
            queue.submitChange("c" + index, "other", random.nextBoolean() ? "t" : "u");
        }
        queue.submitChange("head", "t", "u");
        for (int count = random.nextInt(5); count > 0; count--) {
            String id = "c" + random.nextInt(DEPENDENCY_COUNT);
            String target = queue.getChange(id).getSpec().targets().get(1);
            if (random.nextInt(3) == 0) {
                queue.finishBuild(queue.fundBuild(id, BuildKind.PROBE), BuildResult.PASSED);
            } else {
                queue.finishBuild(queue.fundBuild(id, BuildKind.SPECULATIVE), BuildResult.FAILED, target);
            }
        }
        return queue;
    }
}
