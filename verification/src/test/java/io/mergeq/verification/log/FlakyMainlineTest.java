package io.mergeq.verification.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.events.LogEvent;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.FinalState;
import io.mergeq.planner.Policy;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A test of the module {@code base} is flaky. A build of any module runs it, because all depend on that one. */
class FlakyMainlineTest {
    private static final int BUILD_DURATION_S = 20;
    private static final List<String> MODULES = List.of("base", "api", "web", "cli");
    private static final int SEED_COUNT = Integer.getInteger("flaky.seedCount", 3);

    private VirtualFarm farm;
    private double failureProbability;

    @ParameterizedTest
    @CsvSource({"0.3, false", "0.3, true", "0.1, false"})
    void flakyTestDoesNotBreakTheMainline(double flakeProbability, boolean namesTarget) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            runChanges(seed, flakeProbability, namesTarget, 60);

            assertThat(farm.listEvents(LogEvent.MainlineBroken.class))
                    .as("breakages of seed %d", seed)
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"0.3, 30, 4", "0, 0, 3", "0, 60, 2"})
    void breakageIsFoundWithinAFewBuilds(double flakeProbability, int earlierChangeCount, int maxBuildDurations) {
        runChanges(0, flakeProbability, /* namesTarget= */ false, earlierChangeCount);
        failureProbability = 1;
        farm.pushDirectly("base");
        farm.runSeconds(maxBuildDurations * (BUILD_DURATION_S + 2));

        assertThat(farm.queue.getMainline().getBreakage()).isNotNull();
    }

    @Test
    void failingWorkerAndOneDefectDoNotBreakTheMainline() {
        List<Integer> workerIndexes = IntStream.range(0, 8)
                .filter(index -> IntStream.rangeClosed(2, 5).anyMatch(count -> declaresBreakage(index, count)))
                .boxed()
                .toList();

        assertThat(workerIndexes).isEmpty();
    }

    private boolean declaresBreakage(int failingWorkerIndex, int dependentCount) {
        farm = new VirtualFarm(Policy.DEFAULT, 8, 4);
        farm.disableSnapshots();
        farm.submitChanges("earlier", 10, 1);
        farm.runMinutes(25);
        VirtualFarm.Result failure = VirtualFarm.createFailure("t0");
        farm.setModel(run -> {
            if (run.workerName().equals("worker-" + failingWorkerIndex)) {
                return new VirtualFarm.Result(failure.report(), Duration.ofMinutes(10));
            }
            return run.tree().contains("defect") ? failure : VirtualFarm.PASS;
        });
        farm.submitChange("defect", "t0");
        farm.submitChanges("valid", dependentCount, 1);
        farm.runMinutes(100);

        assertThat(farm.listChanges(FinalState.FAILED)).containsExactly("defect");
        return !farm.listEvents(LogEvent.MainlineBroken.class).isEmpty();
    }

    private void runChanges(long seed, double flakeProbability, boolean namesTarget, int changeCount) {
        SplittableRandom random = new SplittableRandom(seed);
        failureProbability = flakeProbability;
        farm = new VirtualFarm(Policy.DEFAULT, 2, 4);
        farm.disableSnapshots();
        farm.pushDirectly();
        farm.setModel(run -> new VirtualFarm.Result(
                random.nextDouble() < failureProbability
                        ? new BuildReport(BuildResult.FAILED, namesTarget ? List.of("base") : List.of(), "")
                        : BuildReport.of(BuildResult.PASSED),
                Duration.ofSeconds(BUILD_DURATION_S)));
        for (int index = 0; index < changeCount; index++) {
            String module = MODULES.get(random.nextInt(MODULES.size()));
            farm.submitStackedChange("c" + index, null, module.equals("base") ? MODULES : List.of(module));
            farm.runSeconds(random.nextInt(2 * BUILD_DURATION_S));
        }
        farm.runMinutes(5);
    }
}
