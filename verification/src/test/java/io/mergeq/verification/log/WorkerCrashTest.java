package io.mergeq.verification.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.model.FinalState;
import io.mergeq.planner.Policy;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkerCrashTest {
    private final VirtualFarm farm = new VirtualFarm(Policy.DEFAULT, 1, 16);
    private final Set<String> builtIds = new HashSet<>();

    @ParameterizedTest
    @CsvSource({"4, true", "5, false"})
    void newDependentSpeculatesOnlyBeforeFiveCrashes(int crashCount, boolean expectsBuild) {
        farm.setModel(run -> {
            builtIds.addAll(run.tree());
            return new VirtualFarm.Result(VirtualFarm.PASS.report(), Duration.ofMinutes(2));
        });
        farm.submitChange("first", "app");
        farm.submitChange("second", "app");
        for (int crash = 0; crash < crashCount; crash++) {
            farm.runSeconds(5);
            farm.restartWorker("worker-0", false);
        }

        farm.submitChange("dependent", "app");
        farm.runSeconds(5);

        assertThat(builtIds.contains("dependent")).isEqualTo(expectsBuild);
        farm.runMinutes(30);
        assertThat(farm.listChanges(FinalState.LANDED)).containsExactly("first", "second", "dependent");
    }
}
