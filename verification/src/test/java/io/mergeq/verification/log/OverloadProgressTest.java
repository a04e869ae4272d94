package io.mergeq.verification.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalState;
import io.mergeq.planner.Policy;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bursts on few slots end within a bounded number of builds. {@link VirtualFarm} has no progress guard, so that is the policy's work. */
class OverloadProgressTest {
    private static final Duration BUILD_DURATION = Duration.ofSeconds(30);

    private VirtualFarm farm;

    @Test
    void defectiveUrgentChangesFail() {
        createFarm(1, run -> run.targets().stream().anyMatch(run.tree()::contains));
        farm.submitChanges("valid", 12, 3);
        for (int index = 0; index < 5; index++) {
            String id = "defective" + index;
            farm.submitChange(id, id);
            farm.applyCommand(new Control.SetChangeUrgent(new ChangeId(id), true, "admin"));
        }

        runUntil(this::isQueueEmpty, 80);

        assertThat(farm.listChanges(FinalState.LANDED)).hasSize(12);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void groupsThatTimeOutAreGivenUp(int slotCount) {
        createFarm(slotCount, run -> false);
        farm.setModel(run -> VirtualFarm.limitDuration(
                BuildReport.of(BuildResult.PASSED),
                BUILD_DURATION.multipliedBy(run.targets().size()),
                BUILD_DURATION.plusSeconds(20)));
        farm.submitChanges("valid", 24, 24);

        runUntil(this::isQueueEmpty, 64);

        assertThat(farm.listChanges(FinalState.LANDED)).hasSize(24);
    }

    @ParameterizedTest
    @ValueSource(ints = {210, 500})
    void fixOfTheMainlineIsBuiltBehindABacklogThatFillsTheModel(int backlogSize) {
        createFarm(4, run -> run.targets().contains("t0") && !run.tree().contains("fix"));
        farm.submitChanges("backlog", backlogSize, 1);
        runUntil(() -> farm.queue.getMainline().getBreakage() != null, 100);
        farm.submitChange("other", "t1");
        farm.submitChange("fix", "t0");

        runUntil(() -> farm.listChanges(FinalState.LANDED).containsAll(List.of("other", "fix")), backlogSize + 40);
        runUntil(this::isQueueEmpty, 2 * backlogSize);

        assertThat(farm.listChanges(FinalState.FAILED)).isEmpty();
    }

    private void createFarm(int slotCount, Predicate<VirtualFarm.Run> isFailing) {
        farm = new VirtualFarm(Policy.DEFAULT, 1, slotCount);
        farm.disableSnapshots();
        farm.applyCommand(new Command.InitializeGroupSize(32));
        farm.setModel(run -> new VirtualFarm.Result(
                BuildReport.of(isFailing.test(run) ? BuildResult.FAILED : BuildResult.PASSED), BUILD_DURATION));
    }

    private boolean isQueueEmpty() {
        return farm.queue.countPendingAndHeldChanges() == 0;
    }

    private void runUntil(BooleanSupplier condition, int maxBuildCount) {
        long maxBuildId = farm.queue.getLastBuildId() + maxBuildCount;
        for (int minute = 0; !condition.getAsBoolean(); minute++) {
            assertThat(farm.queue.getLastBuildId()).as("builds").isLessThanOrEqualTo(maxBuildId);
            assertThat(minute).as("minutes").isLessThan(maxBuildCount);
            farm.runMinutes(1);
        }
    }
}
