package io.mergeq.verification.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.core.model.FinalState;
import io.mergeq.planner.Policy;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ShortOutageTest {
    private final VirtualFarm farm = new VirtualFarm(Policy.DEFAULT, 8, 50);
    private int unrelatedCount;

    /** An open bug: see journal/bugs/short-outage-fails-valid-change.md. */
    @Test
    void outageOfOneTargetOnABusyQueueFailsNoChange() {
        AtomicBoolean isDown = new AtomicBoolean();
        farm.disableSnapshots();
        farm.setModel(run ->
                isDown.get() && run.targets().contains("app") ? VirtualFarm.createFailure("app") : VirtualFarm.PASS);
        submitUnrelatedChanges(60);
        isDown.set(true);
        for (int index = 0; index < 2; index++) {
            farm.submitChange("valid-" + index, "app");
            submitUnrelatedChanges(1);
        }
        isDown.set(false);
        submitUnrelatedChanges(100);
        farm.runMinutes(60);

        assertThatThrownBy(() -> assertThat(farm.listChanges(FinalState.FAILED)).isEmpty())
                .as("expected to fail")
                .isInstanceOf(AssertionError.class);
    }

    private void submitUnrelatedChanges(int count) {
        for (int index = 0; index < count; index++) {
            String id = "unrelated-" + unrelatedCount++;
            farm.submitChange(id, id);
            farm.runSeconds(15);
        }
    }
}
