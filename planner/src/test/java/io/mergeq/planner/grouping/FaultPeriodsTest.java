package io.mergeq.planner.grouping;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.model.Outage;
import java.util.List;
import org.junit.jupiter.api.Test;

class FaultPeriodsTest {
    private final ModeledQueue modeled = new ModeledQueue();

    @Test
    void outageExplainsFailuresWithATargetOnlyUntilABuildPasses() {
        FaultPeriods faults = new FaultPeriods(modeled.view, modeled.inference);
        ModeledBuild first = modeled.fundChange("first");
        modeled.queue.applyCommand(new AttributionCommand.SetOutage(new Outage(0, first.id, false)));
        faults.updatePeriods();
        ModeledBuild passing = modeled.fundChange("passing");
        ModeledBuild failing = modeled.fundChange("failing");
        faults.updatePeriods();
        assertThat(faults.explainsFailure(failing, List.of("failing"))).isTrue();

        faults.observePass(passing);

        assertThat(faults.explainsFailure(failing, List.of("failing"))).isFalse();
        assertThat(faults.explainsFailure(failing, List.of())).isTrue();
    }
}
