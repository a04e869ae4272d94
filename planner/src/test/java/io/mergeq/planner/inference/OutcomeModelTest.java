package io.mergeq.planner.inference;

import static io.mergeq.core.model.BuildKind.PROBE;
import static io.mergeq.core.model.BuildKind.SPECULATIVE;
import static io.mergeq.core.model.BuildResult.FAILED;
import static io.mergeq.core.model.BuildResult.PASSED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.mergeq.core.model.Verdict;
import io.mergeq.planner.PlannedQueue;
import io.mergeq.planner.Policy;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutcomeModelTest {
    private final PlannedQueue queue = new PlannedQueue(Policy.ADAPTIVE, 100);

    @Test
    void passClearsEveryChangeInTheTreeOnTheExercisedTargetsOnly() {
        queue.submitChange("covered", "t");
        queue.submitChange("partlyCovered", "t", "u");
        queue.submitChange("head", "t");
        double priorRisk = 1 - getProbability("partlyCovered");

        queue.finishBuild(queue.fundBuild("head", SPECULATIVE), PASSED);

        assertThat(getProbability("covered")).isGreaterThan(0.985);
        assertThat(1 - getProbability("partlyCovered")).isBetween(0.3 * priorRisk, 0.7 * priorRisk);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "t", "t u"})
    void riskMovesToTheDependencyOnceTheHeadPassesWithoutIt(String failedTargets) {
        queue.submitChange("dependency", "t", "u");
        queue.submitChange("head", "t", "u");
        queue.submitChange("witness", "t", "u");
        String[] targets = failedTargets.isEmpty() ? new String[0] : failedTargets.split(" ", -1);

        queue.finishBuild(queue.fundBuild("head", SPECULATIVE), FAILED, targets);
        assertThat(getProbability("dependency")).isBetween(0.4, 0.75);
        assertThat(getProbability("head")).isBetween(0.4, 0.75);

        queue.finishBuild(queue.fundBuild("head", PROBE), PASSED);
        queue.finishBuild(queue.fundBuild("witness", SPECULATIVE, "head"), FAILED, targets);
        assertThat(getProbability("dependency")).isLessThan(0.1);
        assertThat(getProbability("head")).isGreaterThan(0.9);
    }

    @Test
    void identifiesTheChangeThatAFailedChangeConflictsWith() {
        queue.submitChange("partner", "t");
        queue.submitChange("bystander", "u");
        queue.submitChange("head", "t", "u");
        queue.finishBuild(queue.fundBuild("head", PROBE), PASSED);
        for (int attempt = 0; attempt < 3; attempt++) {
            queue.finishBuild(queue.fundBuild("head", SPECULATIVE), FAILED, "t");
        }
        queue.finishBuild(queue.fundBuild("partner", SPECULATIVE), PASSED);

        queue.runRound();

        assertThat(queue.findVerdict("head"))
                .isInstanceOfSatisfying(
                        Verdict.Failed.class,
                        verdict -> assertThat(verdict.conflictsWith()).hasToString("partner"));
        assertThat(queue.getChange("bystander"))
                .as("a dependency outside the failed target")
                .isNotNull();
    }

    @Test
    void namesNoCandidateWhileAnOwnDefectIsFarLikelierThanAConflict() {
        queue.submitChange("dependency", "t");
        queue.submitChange("head", "t");
        queue.finishBuild(queue.fundBuild("dependency", SPECULATIVE), PASSED);
        for (int attempt = 0; attempt < 3; attempt++) {
            queue.finishBuild(queue.fundBuild("head", SPECULATIVE), FAILED, "t");
        }

        queue.runRound();

        assertThat(queue.findVerdict("head"))
                .isInstanceOfSatisfying(
                        Verdict.Failed.class,
                        verdict -> assertThat(verdict.conflictCandidates()).isEmpty());
    }

    @Test
    void passesOverrideEarlierFailuresOnceAnIntermittentDefectIsUnlikely() {
        queue.makeBusy();
        queue.submitChange("dependency", "u");
        queue.submitChange("head", "t", "u");
        queue.finishBuild(queue.fundBuild("head", SPECULATIVE), FAILED, "t");
        queue.finishBuild(queue.fundBuild("head", SPECULATIVE), FAILED, "t");
        assertThat(getProbability("head")).isLessThan(0.05);

        queue.finishBuild(queue.fundBuild("head", SPECULATIVE), PASSED);
        assertThat(getProbability("head")).isBetween(0.5, 0.985);
        for (int attempt = 0; attempt < 6; attempt++) {
            queue.finishBuild(queue.fundBuild("head", SPECULATIVE), PASSED);
        }

        assertThat(getProbability("head")).isGreaterThan(0.985);
    }

    @Test
    void repeatedFailuresOutweighAnEarlierPass() {
        queue.submitChange("head", "t");
        queue.finishBuild(queue.fundBuild("head", PROBE), PASSED);
        queue.finishBuild(queue.fundBuild("head", SPECULATIVE), FAILED, "t");
        assertThat(getProbability("head")).isGreaterThan(0.95);

        for (int attempt = 0; attempt < 5; attempt++) {
            queue.finishBuild(queue.fundBuild("head", SPECULATIVE), FAILED, "t");
        }

        assertThat(getProbability("head")).isLessThan(0.05);
    }

    @Test
    void changeThatFailsWithoutItsPrerequisiteLandsAfterIt() {
        queue.makeBusy();
        queue.submitChange("prerequisite", "t");
        queue.submitChange("head", "t");
        for (int attempt = 0; attempt < 4; attempt++) {
            queue.finishBuild(queue.fundBuild("head", PROBE), FAILED, "t");
        }
        queue.finishBuild(queue.fundBuild("prerequisite", SPECULATIVE), PASSED);

        queue.runRoundsUntilIdle();
        queue.finishBuild(queue.getChange("head").getRunningBuilds().get(0), PASSED);

        assertThat(queue.findVerdict("head")).isInstanceOf(Verdict.Landed.class);
    }

    @Test
    void rebuiltPlannerRecoversTheEvidence() {
        queue.submitChange("dependency", "t");
        queue.submitChange("head", "t");
        queue.finishBuild(queue.fundBuild("head", SPECULATIVE), FAILED, "t");
        queue.finishBuild(queue.fundBuild("head", PROBE), PASSED);
        double expected = getProbability("dependency");

        queue.replacePlanner();

        assertThat(getProbability("dependency")).isLessThan(0.5).isCloseTo(expected, within(0.02));
    }

    @Test
    void changeThatPassesWithItsPrerequisiteIsNoIntermittentDefect() {
        queue.makeBusy();
        List.of("prerequisite", "bystander", "head").forEach(id -> queue.submitChange(id, "t"));
        queue.finishBuild(queue.fundProbe("head", "prerequisite"), PASSED);
        for (int attempt = 0; attempt < 5; attempt++) {
            queue.finishBuild(queue.fundProbe("head", "bystander"), FAILED, "t");
        }
        queue.finishBuild(queue.fundBuild("head", SPECULATIVE), PASSED);
        queue.runRound();

        assertThat(getProbability("head")).isGreaterThan(0.95);
        assertThat(queue.getChange("head").getRequiredPassCount()).isEqualTo(1);
    }

    @Test
    void landedChangeStillExplainsEarlierFailures() {
        queue.makeBusy();
        queue.submitChange("partner", "t", "u");
        List.of("conflicting", "sound", "witness").forEach(id -> queue.submitChange(id, "t"));
        queue.finishBuild(queue.fundProbe("witness", "partner"), PASSED);
        queue.finishBuild(queue.fundBuild("conflicting", SPECULATIVE, "partner"), PASSED);
        queue.finishBuild(queue.fundBuild("conflicting", SPECULATIVE), FAILED, "t");
        for (int attempt = 0; attempt < 2; attempt++) {
            queue.finishBuild(queue.fundBuild("sound", SPECULATIVE), FAILED, "t");
            queue.finishBuild(queue.fundBuild("witness", SPECULATIVE, "sound"), FAILED, "t");
        }

        queue.finishPlannedBuilds("partner", build -> queue.finishBuild(build, FAILED, "u"));

        assertThat(queue.findVerdict("conflicting")).isInstanceOf(Verdict.Landed.class);
        assertThat(queue.findVerdict("sound")).isNull();
        assertThat(getProbability("sound")).isGreaterThan(0.8);
    }

    @Test
    void hintMovesTheRiskToItsChange() {
        List.of("a", "b", "c", "head").forEach(id -> queue.submitChange(id, "t"));
        queue.failBuildWithHint(queue.fundBuild("head", SPECULATIVE), "t", "b");

        assertThat(getProbability("b")).isLessThan(0.5);
        assertThat(List.of("a", "c", "head")).allMatch(id -> getProbability(id) > 0.8);
    }

    @Test
    void hintsDoNotFailAChange() {
        queue.makeBusy();
        for (int index = 0; index < 30; index++) {
            String id = "defective" + index;
            queue.submitChange(id, "t");
            queue.finishPlannedBuilds(id, build -> queue.failBuildWithHint(build, "t", id));
        }
        List.of("sound", "cause", "witness").forEach(id -> queue.submitChange(id, "t"));
        queue.failBuildWithHint(queue.fundBuild("sound", SPECULATIVE), "t", "sound");
        queue.failBuildWithHint(queue.fundBuild("witness", SPECULATIVE), "t", "sound");
        assertThat(getProbability("sound")).as("with reliable hints").isLessThan(0.017);

        queue.runRoundsUntilIdle();

        assertThat(queue.getChange("sound").isFailureDeferred()).isFalse();
        queue.passPlannedBuilds("sound");
        assertThat(queue.findVerdict("sound")).isInstanceOf(Verdict.Landed.class);
    }

    private double getProbability(String id) {
        return queue.getPlanner().getLandProbability(queue.getChange(id));
    }
}
