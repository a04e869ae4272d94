package io.mergeq.planner.grouping;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.HoldReason;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChangeRisksTest {
    private static final int CAPACITY = 100;

    private final ModeledQueue modeled = new ModeledQueue();

    /** Otherwise the changes behind a defect on a busy target are built one after another, on an idle farm. */
    @Test
    void changeStopsAwaitingItsDependenciesOnceTheCauseOfItsFailuresHasLeft() {
        List.of("valid", "defective", "dependent").forEach(id -> modeled.submitChange(id, "target"));
        for (int count = 0; count < 8; count++) {
            modeled.queue.finishBuild(
                    modeled.queue.fundBuild("dependent", BuildKind.SPECULATIVE), BuildResult.FAILED, "target");
        }
        assertThat(ChangeRisks.awaitsDependencies(modeled.queue.getChange("dependent"), CAPACITY))
                .isTrue();

        modeled.queue.applyCommand(new Command.HoldChanges(List.of(new ChangeId("defective")), HoldReason.UNVERIFIED));

        assertThat(ChangeRisks.awaitsDependencies(modeled.queue.getChange("dependent"), CAPACITY))
                .isFalse();
    }

    /** Many unverified changes that cannot be held would fail each other's builds. */
    @Test
    void policyGivesUpOnlyOnTheOldestOfTheChangesWithManySetbacks() {
        ModeledChange oldest = modeled.submitChange("oldest", "target");
        ModeledChange later = modeled.submitChange("later", "target");
        for (int count = 0; count < 10; count++) {
            oldest.recordSetback();
            later.recordSetback();
        }
        ChangeRisks.updateRisks(modeled.model);

        ChangeRisks.advanceFrontTime(modeled.model, 0.1);

        assertThat(ChangeRisks.needsOwnBuilds(oldest)).isTrue();
        assertThat(ChangeRisks.needsOwnBuilds(later)).isFalse();
    }
}
