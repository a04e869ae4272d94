package io.mergeq.planner.grouping;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CauseRatesTest {
    private final ModeledQueue modeled = new ModeledQueue();

    /** While no group passes, no change becomes final, and no failure is retired. */
    @Test
    void flakesOfUndecidedChangesRaiseTheHazardOfAWaitingChange() {
        ModeledChange waiting = modeled.submitChange("waiting", "waiting");
        double initialHazard = waiting.flakeHazard;

        for (int index = 0; index < 40; index++) {
            String id = "c" + index;
            modeled.inference.observeFailure(modeled.fundChange(id), List.of(id));
            ModeledBuild hedge = modeled.fundHedge(id);
            modeled.inference.observePass(hedge, modeled.model.markTargets(hedge.members));
        }
        modeled.inference.updatePosteriors();
        ChangeRisks.updateRisks(modeled.model);

        assertThat(waiting.flakeHazard).isGreaterThan(3 * initialHazard);
    }
}
