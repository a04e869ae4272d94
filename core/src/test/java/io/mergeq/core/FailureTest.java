package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.Verdict;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

public class FailureTest {
    private final TestQueue queue = createQueue();

    /** Returns a queue that weighs the evidence itself. The planner's tests repeat these with a leader that does. */
    protected TestQueue createQueue() {
        return TestQueue.createWithRules(RulesVersion.V4);
    }

    @BeforeEach
    void submitConflictingChanges() {
        queue.submitChange("a", "x");
        queue.submitChange("b", "x", "y");
    }

    @Test
    void keepsTheCheckOfADeferredFailureWhileManyOtherChecksPass() {
        queue.submitChange("defective", "t");
        queue.finishBuild(queue.fundPath("defective"), BuildResult.FAILED, "t");
        queue.finishBuild(queue.fundPath("defective"), BuildResult.FAILED, "t");
        queue.failChange("defective");
        BuildSpec check = queue.fundCheck("defective", "t");
        queue.finishBuild(check, BuildResult.PASSED);
        Command command = new AttributionCommand.FundConfirmation(new ChangeId("defective"), check.session(), null);
        BuildSpec confirmation =
                ((QueueEvent.BuildFunded) queue.applyCommand(command).get(0)).build();
        for (int index = 0; index < 100; index++) {
            queue.finishBuild(queue.fundCheck("defective", "other" + index), BuildResult.PASSED);
        }
        assertThat(queue.findVerdict("defective")).isNull();
        assertThat(queue.getView().getAttribution().getPassedChecks()).hasSize(64);

        queue.finishBuild(confirmation, BuildResult.FAILED, "t");

        assertThat(queue.findFailureReason("defective")).isEqualTo(FailureReason.BUILD_FAILED);
    }

    @Test
    void failureNeedsConfirmation() {
        queue.runFailingBuilds("a", 1, "x");
        queue.assertCannotFail("a");
        queue.runFailingBuilds("a", 1, "x");
        queue.failChange("a");

        assertThat(queue.findVerdict("a"))
                .isEqualTo(new Verdict.Failed(
                        FailureReason.BUILD_FAILED, "build b3 failed on target x", new BuildId(3), "x", null));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void dependentConfirmsAFailureUnlessItNamesOnlyOtherTargets(boolean namesTarget) {
        queue.runFailingBuilds("a", 1, namesTarget ? new String[] {"x"} : new String[0]);
        queue.runFailingBuilds("b", 1, "y");
        queue.finishBuild(queue.fundPath("b", "a"), BuildResult.FAILED, "x");
        queue.assertCannotFail("a");

        queue.runFailingBuilds("b", 1, "x");
        queue.failChange("a");
    }

    @Test
    void failuresOfDependentsAloneDoNotFailAChange() {
        queue.runFailingBuilds("b", 2, "x");
        queue.assertCannotFail("a");
    }

    @Test
    void failureOnAnUnsharedTargetDoesNotWaitForDependencies() {
        queue.runFailingBuilds("b", 2, "y");
        queue.failChange("b");
        assertThat(queue.findVerdict("a")).isNull();
    }

    @Test
    void failureWithoutATargetWaitsForEveryDependency() {
        queue.runFailingBuilds("b", 2);
        queue.assertCannotFail("b");
        queue.landChange("a");
        queue.failChange("b");
    }

    @Test
    void changeDoesNotFailForADependencyThatDoesNotLand() {
        queue.runFailingBuilds("b", TestQueue.MAX_MATCHING_FAILURES, "x");
        queue.assertCannotFail("b");
        queue.cancelChange("a");
        queue.assertCannotFail("b");
    }

    @Test
    void probeFailuresDoNotCountIfAnOmittedDependencyLands() {
        runTwoFailingProbes();
        queue.landChange("a");
        queue.assertCannotFail("b");
    }

    @Test
    void probeFailuresCountIfNoOmittedDependencyLands() {
        runTwoFailingProbes();
        queue.assertCannotFail("b");
        queue.cancelChange("a");
        queue.failChange("b");
    }

    @Test
    void matchingPassOverridesFailures() {
        queue.runFailingBuilds("b", 2, "y");
        queue.finishBuild(queue.fundPath("b"), BuildResult.PASSED);
        queue.assertCannotFail("b");
        queue.landChange("a");
        assertThat(queue.findVerdict("b")).isInstanceOf(Verdict.Landed.class);
    }

    @Test
    void matchingProbePassOverridesFailuresUpToTheFailureLimit() {
        queue.finishBuild(queue.fundBuild("a", BuildKind.PROBE), BuildResult.PASSED);
        queue.runFailingBuilds("a", TestQueue.MAX_MATCHING_FAILURES - 1, "x");
        queue.assertCannotFail("a");
        queue.runFailingBuilds("a", 1, "x");
        assertThat(queue.findFailureReason("a")).isEqualTo(FailureReason.BUILD_FAILED);
    }

    @Test
    void probePassDoesNotOverrideAConflictWithALandedDependency() {
        queue.finishBuild(queue.fundBuild("b", BuildKind.PROBE), BuildResult.PASSED);
        queue.landChange("a");
        queue.runFailingBuilds("b", 2, "x");
        queue.failChange("b");
        assertThat(queue.findFailureReason("b")).isEqualTo(FailureReason.BUILD_FAILED);
    }

    private void runTwoFailingProbes() {
        for (int index = 0; index < 2; index++) {
            queue.finishBuild(queue.fundBuild("b", BuildKind.PROBE), BuildResult.FAILED, "x");
        }
    }

    @Test
    void failureLimitDecidesAsSoonAsTheDependencyOnTheFailedTargetLands() {
        queue.submitChange("other", "z");
        queue.submitChange("head", "y", "z");
        queue.runFailingBuilds("head", TestQueue.MAX_MATCHING_FAILURES, "z");
        assertThat(queue.findVerdict("head")).isNull();

        queue.landChange("other");

        assertThat(queue.findFailureReason("head")).isEqualTo(FailureReason.BUILD_FAILED);
    }

    @Test
    void mergeConflictOfADependencyThatLandsIsNoEvidence() {
        TestQueue queue = createQueue();
        queue.submitChange("dependency", "x");
        queue.submitChange("head", "x");
        for (int index = 0; index < TestQueue.MAX_MATCHING_FAILURES; index++) {
            queue.failMerge(queue.fundPath("head"), "dependency");
        }

        queue.landChange("dependency");

        queue.assertCannotFail("head");
        queue.landChange("head");
    }

    @Test
    void failuresThatOneOutageEndedAfterTheCheckDoNotFailTheChange() {
        TestQueue queue = createQueue();
        queue.submitChange("head", "x");
        BuildSpec first = queue.fundPath("head");
        queue.passMainlineChecks();
        BuildSpec second = queue.fundBuild("head", BuildKind.HEDGE);
        List.of(first, second).forEach(build -> queue.finishBuild(build, BuildResult.FAILED, "x"));

        queue.failChange("head");

        assertThat(queue.findVerdict("head")).isNull();
    }

    @Test
    void checkAfterAFailureWithoutALandedDependencyConfirmsNothing() {
        TestQueue queue = createQueue();
        queue.submitChange("provider", "x");
        queue.submitChange("consumer", "x");
        queue.finishBuild(queue.fundPath("consumer", "provider"), BuildResult.FAILED, "x");
        queue.passMainlineChecks();
        queue.landChange("provider");
        queue.finishBuild(queue.fundPath("consumer"), BuildResult.FAILED, "x");

        queue.failChange("consumer");

        assertThat(queue.findVerdict("consumer")).isNull();
    }
}
