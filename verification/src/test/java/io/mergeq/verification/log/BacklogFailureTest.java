package io.mergeq.verification.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.SessionId;
import io.mergeq.planner.Policy;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A chain of defective changes collects its evidence while it waits, and does not fail one build duration apart. */
class BacklogFailureTest {
    private static final int DEFECT_COUNT = 12;
    private static final Duration BUILD_DURATION = Duration.ofMinutes(1);

    private static final Duration SLOW_BUILD_DURATION = Duration.ofMinutes(10);

    private final VirtualFarm farm = new VirtualFarm(Policy.DEFAULT, 4, 50);
    private int independentCount;
    private boolean hasFrequentChecks;

    enum Disturbance {
        NONE,
        /** Newer checks displace those of the failures. */
        CHECKS,
        /** The leader also loses its memory of the passes around the failures. */
        CHECKS_AND_RESTART
    }

    @ParameterizedTest
    @EnumSource
    void defectiveChangesBehindASlowChangeAreConfirmedInParallel(Disturbance disturbance) {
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
        submitIndependentChanges(300);
        hasFrequentChecks = disturbance != Disturbance.NONE;
        submitIndependentChanges(100);
        if (disturbance == Disturbance.CHECKS_AND_RESTART) {
            farm.replacePlanner();
        }
        submitIndependentChanges(SLOW_BUILD_DURATION.toSeconds() - 429);
        assertThat(farm.listChanges(FinalState.LANDED)).contains("slow");

        farm.runSeconds(30);
        assertThat(farm.listChanges(FinalState.FAILED)).hasSize(DEFECT_COUNT);
    }

    /** Submits one change a second, whose build takes half a second. */
    private void submitIndependentChanges(long count) {
        for (long index = 0; index < count; index++) {
            String id = "independent-" + independentCount++;
            farm.submitChange(id, id);
            if (hasFrequentChecks) {
                farm.applyCommand(new AttributionCommand.FundCheck(
                        AttributionCheck.Purpose.DIRECT_PUSH,
                        List.of(id),
                        new ChangeId(id),
                        new SessionId("worker-0")));
            }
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
