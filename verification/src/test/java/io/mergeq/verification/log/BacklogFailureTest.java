package io.mergeq.verification.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.core.queue.FinalState;
import io.mergeq.planner.Policy;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** An open bug: see journal/bug-held-defects-drain-slowly.md. */
class BacklogFailureTest {
    private static final int DEFECT_COUNT = 6;
    private static final Duration BUILD_DURATION = Duration.ofMinutes(1);

    /** With one independent change a second, this exceeds the 512 passes that the state machine samples. */
    private static final Duration SLOW_BUILD_DURATION = Duration.ofMinutes(10);

    private final VirtualFarm farm = new VirtualFarm(Policy.DEFAULT, 4, 50);
    private int independentCount;

    @Test
    void defectiveChangesBehindASlowChangeAreConfirmedInParallel() {
        farm.disableSnapshots();
        farm.setModel(BacklogFailureTest::computeResult);
        for (int index = 0; index < 10; index++) {
            farm.submitChange("earlier-" + index, "earlier-" + index);
        }
        farm.runMinutes(2);
        farm.submitChange("slow", "lib-0", "slow");
        submitIndependentChanges(30);
        for (int index = 0; index < DEFECT_COUNT; index++) {
            farm.submitChange("breaks-lib-" + index, "lib-" + index, "lib-" + (index + 1));
        }
        submitIndependentChanges(SLOW_BUILD_DURATION.toSeconds() - 29);
        assertThat(farm.listChanges(FinalState.LANDED)).contains("slow");

        farm.runSeconds(90);
        assertThatThrownBy(() -> assertThat(farm.listChanges(FinalState.FAILED)).hasSize(DEFECT_COUNT))
                .as("expected to fail")
                .isInstanceOf(AssertionError.class);

        farm.runMinutes(DEFECT_COUNT);
        assertThat(farm.listChanges(FinalState.FAILED)).hasSize(DEFECT_COUNT);
    }

    /** Submits one change a second, whose build takes half a second. */
    private void submitIndependentChanges(long count) {
        for (long index = 0; index < count; index++) {
            String id = "independent-" + independentCount++;
            farm.submitChange(id, id);
            farm.runSeconds(1);
        }
    }

    private static VirtualFarm.Result computeResult(VirtualFarm.Run run) {
        String[] failedTargets = run.targets().stream()
                .filter(target -> run.tree().contains("breaks-" + target))
                .toArray(String[]::new);
        if (failedTargets.length > 0) {
            return new VirtualFarm.Result(
                    VirtualFarm.createFailure(failedTargets).report(), BUILD_DURATION);
        }
        if (run.targets().stream().allMatch(target -> target.startsWith("independent-"))) {
            return new VirtualFarm.Result(VirtualFarm.PASS.report(), Duration.ofMillis(500));
        }
        boolean isSlow = run.targets().contains("slow") && run.tree().contains("slow");
        return new VirtualFarm.Result(VirtualFarm.PASS.report(), isSlow ? SLOW_BUILD_DURATION : BUILD_DURATION);
    }
}
