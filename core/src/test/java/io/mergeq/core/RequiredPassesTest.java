package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.VerdictRules;
import org.junit.jupiter.api.Test;

/** The rule against intermittent defects. */
class RequiredPassesTest {
    private final TestQueue queue = new TestQueue();

    RequiredPassesTest() {
        queue.submitChange("a", "x");
        queue.applyCommand(createRequirement(2));
        queue.finishBuild(queue.fundPath("a"), BuildResult.PASSED);
    }

    @Test
    void landsOnlyWithTheRequiredPasses() {
        assertThat(queue.findVerdict("a")).isNull();
        assertThat(VerdictRules.findLandableChanges(queue.getView(), 1)).isEmpty();
        queue.landChange("a");
    }

    @Test
    void landsWhenTheRequirementIsLowered() {
        queue.applyCommand(createRequirement(1));
        assertThat(queue.findVerdict("a")).isInstanceOf(Verdict.Landed.class);
    }

    @Test
    void failsDespiteAPass() {
        queue.runFailingBuilds("a", 1, "x");
        queue.assertCannotFail("a");
        queue.runFailingBuilds("a", 1, "x");
        queue.failChange("a");

        assertThat(queue.findFailureReason("a")).isEqualTo(FailureReason.BUILD_FAILED);
    }

    @Test
    void rejectsCountsOutOfRange() {
        queue.assertRejected(createRequirement(0), Rejection.Reason.INVALID_ARGUMENT);
        queue.assertRejected(
                createRequirement(VerdictRules.MAX_REQUIRED_PASSES + 1), Rejection.Reason.INVALID_ARGUMENT);
    }

    private static Command createRequirement(int passCount) {
        return new Command.RequirePasses(new ChangeId("a"), passCount);
    }
}
