package io.mergeq.planner.inference;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.planner.PlannedQueue;
import io.mergeq.planner.Policy;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

class BeliefPropagationTest {
    private static final int CHANGE_COUNT = 18;
    private static final int MAX_STEP_COUNT = 100;

    /** Random failures among changes that pass alone suggest chains of conflicts, whose beliefs can oscillate. */
    @RepeatedTest(30)
    void stepwiseUpdateCompletesOnArbitraryEvidence(RepetitionInfo repetition) {
        Random random = new Random(repetition.getCurrentRepetition());
        PlannedQueue queue = new PlannedQueue(Policy.ADAPTIVE, 100);
        for (int index = 0; index < CHANGE_COUNT; index++) {
            queue.submitChange("c" + index, "t");
            queue.finishBuild(queue.fundBuild("c" + index, BuildKind.PROBE), BuildResult.PASSED);
        }
        for (int failureCount = 0; failureCount < 3 * CHANGE_COUNT; failureCount++) {
            int headIndex = random.nextInt(1, CHANGE_COUNT);
            double omittedShare = random.nextDouble();
            String[] omitted = IntStream.range(0, headIndex)
                    .filter(unused -> random.nextDouble() < omittedShare)
                    .mapToObj(index -> "c" + index)
                    .toArray(String[]::new);
            queue.finishBuild(
                    queue.fundBuild("c" + headIndex, BuildKind.SPECULATIVE, omitted), BuildResult.FAILED, "t");
            for (int stepCount = 0; !queue.getPlanner().prepareRound(0); stepCount++) {
                assertThat(stepCount).isLessThan(MAX_STEP_COUNT);
            }
            assertThat(queue.getPlanner().getLandProbability(queue.getChange("c" + headIndex)))
                    .isBetween(0.0, 1.0);
        }
    }
}
