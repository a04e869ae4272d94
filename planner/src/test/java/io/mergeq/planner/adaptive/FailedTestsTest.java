package io.mergeq.planner.adaptive;

import static io.mergeq.core.model.BuildKind.HEDGE;
import static io.mergeq.core.model.BuildKind.PROBE;
import static io.mergeq.core.model.BuildKind.SPECULATIVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.Build;
import io.mergeq.planner.PlannedQueue;
import io.mergeq.planner.Policy;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailedTestsTest {
    private PlannedQueue queue = new PlannedQueue(Policy.ADAPTIVE, 100);

    @Test
    void knownDefectDoesNotMaskAnotherOnTheSameTarget() {
        submitChanges("first", "sound", "second");
        queue.failTests(queue.fundBuild("first", SPECULATIVE), "t#a");
        queue.failTests(queue.fundBuild("sound", SPECULATIVE), "t#a");
        queue.failTests(queue.fundBuild("second", SPECULATIVE), "t#a", "t#b");

        assertThat(getProbability("first")).isLessThan(0.05);
        assertThat(getProbability("sound")).isGreaterThan(0.95);
        assertThat(getProbability("second")).isLessThan(0.4);
    }

    @Test
    void failuresOfDifferentTestsAreFlakes() {
        submitChanges("head");
        queue.failTests(queue.fundBuild("head", SPECULATIVE), "t#a");
        queue.failTests(queue.fundBuild("head", SPECULATIVE), "t#b");

        assertThat(getProbability("head")).isGreaterThan(0.9);
    }

    @Test
    void failureOfATestThatHasFlakedCountsLess() {
        queue.makeBusy();
        for (int index = 0; index < 60; index++) {
            String id = "landed" + index;
            queue.submitChange(id, "t");
            if (index % 20 == 0) {
                queue.failTests(queue.fundBuild(id, SPECULATIVE), "t#flaky");
            }
            queue.finishBuild(queue.fundBuild(id, SPECULATIVE), BuildResult.PASSED);
        }
        queue.submitChange("head", "t");

        queue.failTests(queue.fundBuild("head", SPECULATIVE), "t#flaky");
        double flakyRisk = 1 - getProbability("head");

        queue.finishBuild(queue.fundBuild("head", SPECULATIVE), BuildResult.PASSED);
        queue.submitChange("next", "t");
        queue.failTests(queue.fundBuild("next", SPECULATIVE), "t#stable");
        assertThat(1 - getProbability("next")).isGreaterThan(4 * flakyRisk);
    }

    @ParameterizedTest
    @CsvSource({"100,true", "50,false"})
    void timeOfAFailureCountsOnlyIfFlakesHaveOccurredAtOtherTimesThanDefects(long flakeDelayMs, boolean expected) {
        queue.makeBusy();
        for (int index = 0; index < 40; index++) {
            String id = "earlier" + index;
            queue.submitChange(id, id);
            if (index % 2 == 0) {
                failAfterDelay(queue.fundBuild(id, SPECULATIVE), flakeDelayMs);
                Build retry = queue.fundBuild(id, SPECULATIVE);
                queue.advanceTime(100);
                queue.finishBuild(retry, BuildResult.PASSED);
            } else {
                queue.finishPlannedBuilds(id, build -> failAfterDelay(build, 50));
            }
        }
        queue.submitChange("head", "t");
        Build build = queue.fundBuild("head", SPECULATIVE);

        failAfterDelay(build, 50);

        assertThat(getProbability("head") < 0.3)
                .as("probability %f", getProbability("head"))
                .isEqualTo(expected);
    }

    @Test
    void failureOfARunningBuildCountsOnceAndOutlastsItsPreemptionAndAFailover() {
        submitChanges("head");
        Build build = queue.fundBuild("head", SPECULATIVE);
        queue.reportFailures(build, "t#a");
        double expected = getProbability("head");
        assertThat(expected).isLessThan(0.5);

        queue.replacePlanner();
        assertThat(getProbability("head")).isCloseTo(expected, within(0.02));

        queue.applyCommand(new Command.PreemptBuild(build.getId()));
        queue.finishBuild(build, BuildResult.CANCELLED);
        queue.applyCommand(new Command.RequirePasses(build.getSpec().head(), 2));
        assertThat(getProbability("head")).isCloseTo(expected, within(0.02));
    }

    @Test
    void failureOfAProbeCountsAfterAnOmittedDependencyHasLanded() {
        submitChanges("dependency", "head");
        Build probe = queue.fundBuild("head", PROBE);
        queue.finishBuild(queue.fundBuild("dependency", SPECULATIVE), BuildResult.PASSED);
        assertThat(queue.findVerdict("dependency")).isInstanceOf(Verdict.Landed.class);

        queue.reportFailures(probe, "t#a");

        assertThat(getProbability("head")).isLessThan(0.5);
    }

    @Test
    void changeLandsIfEachBuildReportsAFailureAndThenPasses() {
        submitChanges("head");

        queue.finishPlannedBuilds("head", build -> {
            queue.reportFailures(build, "t#ignored");
            queue.runRoundsUntilIdle();
            queue.finishBuild(build, BuildResult.PASSED);
        });

        assertThat(queue.findVerdict("head")).isInstanceOf(Verdict.Landed.class);
        queue.submitChange("next", "t");
        queue.reportFailures(queue.fundBuild("next", SPECULATIVE), "t#ignored");
        assertThat(getProbability("next")).isGreaterThan(0.85);
    }

    @Test
    void failingBuildsAreStoppedUnlessAVerdictNeedsThem() {
        queue = new PlannedQueue(Policy.ADAPTIVE, 4);
        queue.submitChange("defective", "t");
        queue.submitChange("waiting", "u");
        List<Build> builds = List.of(
                queue.fundBuild("defective", SPECULATIVE),
                queue.fundBuild("defective", HEDGE),
                queue.fundBuild("defective", HEDGE),
                queue.fundBuild("defective", HEDGE));
        builds.forEach(build -> queue.reportFailures(build, "t#a"));

        queue.runRoundsUntilIdle();

        assertThat(queue.getChargedBuilds(BuildState.CANCELLING)).isNotEmpty().isSubsetOf(builds.subList(2, 4));
    }

    /** Reports a failure {@code delayMs} from now, and ends the build 100 ms from now. */
    private void failAfterDelay(Build build, long delayMs) {
        String test = build.getTargets().get(0) + "#a";
        queue.advanceTime(delayMs);
        queue.reportFailures(build, test);
        queue.advanceTime(100 - delayMs);
        queue.failTests(build, test);
    }

    private void submitChanges(String... ids) {
        queue.makeBusy();
        List.of(ids).forEach(id -> queue.submitChange(id, "t"));
    }

    private double getProbability(String id) {
        return queue.getPlanner().getLandProbability(queue.getChange(id));
    }
}
