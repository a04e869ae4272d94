package io.mergeq.planner.inference;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildSpec;
import io.mergeq.core.ledger.SessionId;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.InMemoryChangeHistory;
import io.mergeq.planner.PlannedQueue;
import io.mergeq.planner.Policy;
import io.mergeq.planner.prior.FailurePriors;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

class BeliefPropagationTest {
    private static final int CHANGE_COUNT = 18;
    private static final int MAX_STEP_COUNT = 1000 * CHANGE_COUNT;

    /** Random failures among changes that pass alone blame chains of conflicts, whose beliefs oscillate with seed 22. */
    @RepeatedTest(30)
    void stepwiseUpdateCompletesOnArbitraryEvidence(RepetitionInfo repetition) {
        Random random = new Random(repetition.getCurrentRepetition());
        PlannedQueue queue = new PlannedQueue(Policy.NO_SPECULATION, 1);
        OutcomeModel model = new OutcomeModel(new FailurePriors(), new InMemoryChangeHistory());
        int buildId = 0;
        for (int index = 0; index < CHANGE_COUNT; index++) {
            queue.submitChange("c" + index, "t");
            model.addChange(queue.getChange("c" + index));
            model.observePass(createBuild(++buildId, index, 0, random));
        }

        while (buildId < 4 * CHANGE_COUNT) {
            model.observeFailure(
                    createBuild(++buildId, random.nextInt(1, CHANGE_COUNT), random.nextDouble(), random), List.of("t"));

            for (int stepCount = 0; !model.continueUpdate(1, belief -> {}); stepCount++) {
                assertThat(stepCount).isLessThan(MAX_STEP_COUNT);
            }
        }
    }

    private static BuildSpec createBuild(int id, int headIndex, double inclusionProbability, Random random) {
        List<ChangeId> included = new ArrayList<>();
        List<ChangeId> excluded = new ArrayList<>();
        for (int index = 0; index < headIndex; index++) {
            (random.nextDouble() < inclusionProbability ? included : excluded).add(new ChangeId("c" + index));
        }
        return new BuildSpec(
                new BuildId(id),
                new ChangeId("c" + headIndex),
                BuildKind.SPECULATIVE,
                0,
                included,
                excluded,
                0,
                new SessionId("session"),
                "worker",
                0);
    }
}
