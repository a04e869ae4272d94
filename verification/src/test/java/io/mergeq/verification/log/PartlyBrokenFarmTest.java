package io.mergeq.verification.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.FinalState;
import io.mergeq.planner.Policy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Workers with one slot and adjacent names break at once, after each has passed builds. Their failures name a target, as a defect's do. */
class PartlyBrokenFarmTest {
    private static final int WORKER_COUNT = 200;
    private static final int CHANGE_COUNT = 600;
    private static final int FIRST_CHANGE_AFTER_BREAKAGE = 360;
    private static final int CHANGES_PER_DEFECT = 25;

    private final VirtualFarm farm = new VirtualFarm(Policy.DEFAULT, WORKER_COUNT, 1);
    private final SplittableRandom random = new SplittableRandom(1);
    private int brokenWorkerCount;

    @ParameterizedTest
    @CsvSource({"20,1.0", "20,0.01", "100,1.0"})
    void onlyDefectiveChangesFail(int workerCount, double failureDurationShare) {
        farm.disableSnapshots();
        farm.setModel(run -> computeResult(run, failureDurationShare));
        List<String> defectiveIds = new ArrayList<>();

        for (int index = 0; index < CHANGE_COUNT; index++) {
            brokenWorkerCount = index < FIRST_CHANGE_AFTER_BREAKAGE ? 0 : workerCount;
            farm.submitChange("c" + index, "t" + index);
            if (isDefective(index)) {
                defectiveIds.add("c" + index);
            }
            farm.runSeconds(6);
        }
        farm.runMinutes(30);
        brokenWorkerCount = 0;
        farm.runMinutes(60);

        assertThat(farm.listChanges(FinalState.FAILED)).containsExactlyInAnyOrderElementsOf(defectiveIds);
        assertThat(farm.listChanges(FinalState.LANDED)).hasSize(CHANGE_COUNT - defectiveIds.size());
    }

    private VirtualFarm.Result computeResult(VirtualFarm.Run run, double failureDurationShare) {
        long durationMs = Math.round(VirtualFarm.BUILD_DURATION.toMillis() * random.nextDouble(0.7, 1.3));
        String target = run.targets().get(0);
        int index = Integer.parseInt(target.substring("t".length()));
        BuildReport failure = new BuildReport(BuildResult.FAILED, List.of(target), "");
        if (Integer.parseInt(run.workerName().substring("worker-".length())) >= WORKER_COUNT - brokenWorkerCount) {
            return new VirtualFarm.Result(failure, Duration.ofMillis(Math.round(durationMs * failureDurationShare)));
        }
        return new VirtualFarm.Result(
                isDefective(index) && run.tree().contains("c" + index) ? failure : BuildReport.of(BuildResult.PASSED),
                Duration.ofMillis(durationMs));
    }

    private static boolean isDefective(int index) {
        return index % CHANGES_PER_DEFECT == 0;
    }
}
