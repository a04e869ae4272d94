package io.mergeq.planner.prior;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.model.BuildCompletion;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FailurePriorsTest {
    private final FailurePriors priors = new FailurePriors();
    private final Random random = new Random(1);

    @Test
    void learnsThatLargeChangesFailMoreOften() {
        for (int index = 0; index < 2000; index++) {
            learnChange(createSpec("author", "t", 5), 0.02, 0);
            learnChange(createSpec("author", "t", 2000), 0.3, 0);
        }

        assertThat(priors.getDefectProbability(createSpec("author", "t", 5))).isBetween(0.005, 0.04);
        assertThat(priors.getDefectProbability(createSpec("author", "t", 2000))).isBetween(0.22, 0.38);
    }

    @Test
    void followsADriftingDefectRate() {
        for (double defectRate : new double[] {0.02, 0.25, 0.02}) {
            for (int index = 0; index < 1500; index++) {
                learnChange(createSpec("author" + index, "t" + index, 50), defectRate, 0);
            }

            assertThat(priors.getDefectProbability(createSpec("new", "new", 50)))
                    .isBetween(defectRate / 2, defectRate * 2);
        }
    }

    @Test
    void findsAWaveOfFailuresFromOneAuthor() {
        for (int index = 0; index < 3000; index++) {
            String author = "author" + index % 20;
            learnChange(createSpec(author, "t", 50), index >= 2500 && index % 20 == 0 ? 0.8 : 0.03, 0);
        }

        assertThat(priors.getDefectProbability(createSpec("author0", "t", 50))).isGreaterThan(0.3);
        assertThat(priors.getDefectProbability(createSpec("author1", "t", 50))).isLessThan(0.12);
    }

    @Test
    void findsAFlakyTarget() {
        for (int index = 0; index < 4000; index++) {
            learnChange(createSpec("author", "t" + index % 20, 50), 0, index % 20 == 0 ? 0.3 : 0.002);
        }

        ChangeSpec both = new ChangeSpec(new ChangeId("id"), "author", "", List.of("t0", "t1"), 50, null);
        assertThat(priors.getFlakeProbability(createSpec("author", "t0", 50))).isBetween(0.15, 0.45);
        assertThat(priors.getFlakeProbability(both, List.of("t0")))
                .isGreaterThan(10 * priors.getFlakeProbability(both, List.of("t1")));
    }

    private void learnChange(ChangeSpec spec, double defectRate, double flakeRate) {
        BuildId id = new BuildId(1);
        boolean defective = random.nextDouble() < defectRate;
        List<BuildRecord> builds = new ArrayList<>();
        while (random.nextDouble() < flakeRate) {
            builds.add(createBuild(spec, BuildResult.FAILED));
        }
        builds.add(createBuild(spec, defective ? BuildResult.FAILED : BuildResult.PASSED));
        Verdict verdict = defective
                ? new Verdict.Failed(FailureReason.BUILD_FAILED, "", id, null, null)
                : new Verdict.Landed(id, 0);
        priors.learnOutcome(new ChangeOutcome(spec, 0, 0, 1, verdict, builds));
    }

    private static BuildRecord createBuild(ChangeSpec spec, BuildResult result) {
        BuildSpec build = new BuildSpec(
                new BuildId(1),
                spec.id(),
                BuildKind.SPECULATIVE,
                0,
                List.of(),
                List.of(),
                0,
                new SessionId("session"),
                "worker",
                0);
        return new BuildRecord(build, null, new BuildCompletion(BuildReport.of(result), 1, false), List.of());
    }

    private static ChangeSpec createSpec(String author, String target, int linesChanged) {
        return new ChangeSpec(new ChangeId("id"), author, "", List.of(target), linesChanged, null);
    }
}
