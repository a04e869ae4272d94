package io.mergeq.coordinator.reporting;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.NextStep;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.Verdict;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class VerdictStepsTest {
    private static final ChangeId MARKUP_ID = new ChangeId("@team<b>");

    @ParameterizedTest
    @EnumSource
    void tellsTheAuthorWhatToDoWithoutQuotingUsers(FailureReason reason) {
        NextStep step = getNextStep(new Verdict.Failed(reason, "@message", null, "@target", MARKUP_ID));

        assertThat(step.actor())
                .isEqualTo(reason == FailureReason.EMPTY_DIFF ? NextStep.Actor.NOBODY : NextStep.Actor.AUTHOR);
        assertThat(step.text()).containsIgnoringCase("queue it again").matches("[A-Za-z ,.']+");
    }

    @Test
    void namesADefectOfItsOwnBesideTheCandidatesOfAConflict() {
        Verdict.Failed failed =
                new Verdict.Failed(FailureReason.BUILD_FAILED, "failed", null, null, null, List.of(new ChangeId("a")));

        assertThat(ChangeMapper.toVerdictDetail(failed).describeOutcome())
                .isEqualTo("failed (it has a defect of its own, or conflicts with a)");
        assertThat(getNextStep(failed).text()).contains("defect in the change itself first", "rebase");
    }

    private static NextStep getNextStep(Verdict verdict) {
        ChangeSpec spec = new ChangeSpec(MARKUP_ID, "author", "", List.of("target"), 1, MARKUP_ID);
        return VerdictSteps.getNextStep(new ChangeOutcome(spec, 0, 0, 1, verdict, List.of()));
    }
}
