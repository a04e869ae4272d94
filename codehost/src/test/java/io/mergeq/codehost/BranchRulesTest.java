package io.mergeq.codehost;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.codehost.BranchRules.Check;
import io.mergeq.codehost.BranchRules.Review;
import io.mergeq.codehost.CommitStatus.State;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class BranchRulesTest {
    @Test
    void onlyApprovalsOfTheHeadByDistinctUsersCount() {
        BranchRules rules = new BranchRules(2, List.of());
        Review first = new Review("ada", true, "head", "main", 1, Instant.EPOCH, false);
        assertThat(rules.findUnmetRequirement(
                        "head",
                        false,
                        List.of(first, first, new Review("raj", true, "old", "main", 1, Instant.EPOCH, false)),
                        List.of()))
                .contains("1 of 2");
        assertThat(rules.findUnmetRequirement(
                        "head",
                        false,
                        List.of(first, new Review("raj", true, "head", "main", 1, Instant.EPOCH, false)),
                        List.of()))
                .isNull();
    }

    @Test
    void requestForChangesOutlastsAPush() {
        List<Review> reviews = List.of(
                new Review("ada", true, "head", "main", 1, Instant.EPOCH, false),
                new Review("raj", false, "old", "main", 1, Instant.EPOCH, false));
        assertThat(new BranchRules(1, List.of()).findUnmetRequirement("head", false, reviews, List.of()))
                .isEqualTo("raj has requested changes");
    }

    @Test
    void forkNeedsAnApprovalEvenIfTheBranchRequiresNone() {
        BranchRules rules = new BranchRules(0, List.of());
        assertThat(rules.findUnmetRequirement("head", false, List.of(), List.of()))
                .isNull();
        assertThat(rules.findUnmetRequirement("head", true, List.of(), List.of()))
                .contains("0 of 1");
    }

    @Test
    void everyCheckThatARequirementMatchesMustPass() {
        BranchRules rules = new BranchRules(
                0,
                List.of(new BranchRules.RequiredCheck(
                        "ci*", check -> check.name().startsWith("ci"))));
        Function<List<Check>, String> evaluation =
                checks -> rules.findUnmetRequirement("head", false, List.of(), checks);
        Check passed = new Check("ci/a", 0, State.SUCCESS);
        assertThat(evaluation.apply(List.of())).endsWith("ci* has not started");
        assertThat(evaluation.apply(List.of(passed, new Check("ci/b", 0, State.PENDING))))
                .endsWith("ci/b has not finished");
        assertThat(evaluation.apply(List.of(passed, new Check("ci/b", 0, State.CANCELLED))))
                .endsWith("ci/b has failed");
        assertThat(evaluation.apply(List.of(passed, new Check("optional", 0, State.FAILURE))))
                .isNull();
    }
}
