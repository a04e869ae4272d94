package io.mergeq.planner.progress;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.state.PendingChange;
import io.mergeq.planner.Planner;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RebuildingPlannerTest {
    private static final Transition TRANSITION = new Transition(0, List.of(), null);
    private static final List<Command> ROUND = List.of(new Command.PreemptBuild(new BuildId(1)));

    private Set<String> failingOperations = Set.of();
    private int creationCount;
    private final RebuildingPlanner planner = new RebuildingPlanner(FailingPlanner::new, cause -> {});

    @Test
    void failedRoundIsRetriedWithANewPlanner() {
        failingOperations = Set.of("plan");
        assertThat(planner.planRound(500)).isEmpty();
        assertThat(planner.getNextRoundAtMs()).isEqualTo(500 + RebuildingPlanner.RETRY_DELAY_MS);

        failingOperations = Set.of();
        assertThat(planner.planRound(1_500)).isEqualTo(ROUND);
        assertThat(planner.getNextRoundAtMs()).isEqualTo(Long.MAX_VALUE);
        assertThat(creationCount).isEqualTo(2);
    }

    @Test
    void failedObservationsCauseOneRebuild() {
        failingOperations = Set.of("observe");
        Collections.nCopies(100, TRANSITION).forEach(planner::observeTransition);

        assertThat(planner.planRound(0)).isEqualTo(ROUND);
        assertThat(creationCount).isEqualTo(2);
    }

    @Test
    void failedRebuildIsRetried() {
        failingOperations = Set.of("observe", "create");
        planner.observeTransition(TRANSITION);
        planner.rebuildPlanner();
        assertThat(planner.planRound(0)).isEmpty();

        failingOperations = Set.of();
        assertThat(planner.planRound(planner.getNextRoundAtMs())).isEqualTo(ROUND);
    }

    private final class FailingPlanner implements Planner {
        FailingPlanner() {
            runOperation("create");
            creationCount++;
        }

        @Override
        public void observeTransition(Transition transition) {
            runOperation("observe");
        }

        @Override
        public List<Command> planRound(long nowMs) {
            runOperation("plan");
            return ROUND;
        }

        @Override
        public double getLandProbability(PendingChange change) {
            return 1;
        }

        private void runOperation(String name) {
            if (failingOperations.contains(name)) {
                throw new IllegalStateException("injected failure of " + name);
            }
        }
    }
}
