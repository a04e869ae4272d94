package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StackTest {
    private final TestQueue queue = new TestQueue();

    @BeforeEach
    void submitStack() {
        queue.submitChange("a", "x");
        queue.submitStackedChange("b", "a", "y");
        queue.submitStackedChange("c", "b", "z");
    }

    @Test
    void everyPendingAncestorIsADependency() {
        assertThat(queue.getDependencies("c")).containsExactly("a", "b");
    }

    @Test
    void unknownParentIsRejected() {
        queue.assertRejected(TestQueue.createSubmission("d", "d", "x"), Rejection.Reason.UNKNOWN_PARENT);
    }

    @Test
    void descendantsFailWhenAnAncestorDoesNotLand() {
        queue.cancelChange("a");
        assertThat(List.of("b", "c")).map(queue::findFailureReason).containsOnly(FailureReason.PARENT_NOT_LANDED);
        queue.submitStackedChange("late", "a", "w");
        assertThat(queue.findFailureReason("late")).isEqualTo(FailureReason.PARENT_NOT_LANDED);
    }

    @Test
    void pathCannotOmitTheParentOfItsHead() {
        queue.assertRejected(TestQueue.createFunding("b", BuildKind.SPECULATIVE, "a"), Rejection.Reason.INVALID_PATH);
    }

    @Test
    void pathCannotIncludeADependencyWithoutItsParent() {
        queue.submitChange("d", "x");
        queue.assertRejected(
                TestQueue.createFunding("d", BuildKind.SPECULATIVE, "a", "c"), Rejection.Reason.INVALID_PATH);
    }

    @Test
    void ancestorThatIsNoDependencyEntersTheTreeButNotThePath() {
        queue.submitChange("d", "z");
        BuildSpec build = queue.fundPath("d");

        assertThat(build.assumesLanded().listIds(queue.getView())).isEqualTo(TestQueue.createIds("c"));
        assertThat(queue.createBuildRequest(build).changes())
                .map(BuildRequest.TreeChange::id)
                .isEqualTo(TestQueue.createIds("a", "b", "c", "d"));
    }

    @Test
    void buildRequestDescribesTheMainlineAtFunding() {
        BuildSpec earlierBuild = queue.fundPath("b");
        queue.landChange("a");

        assertThat(queue.createBuildRequest(earlierBuild).landedReferences()).isEmpty();
        assertThat(queue.createBuildRequest(queue.fundPath("c")).landedReferences())
                .containsExactly(new ChangeId("a"));
    }

    @Test
    void probeIncludesOnlyTheAncestors() {
        queue.submitStackedChange("d", "a", "z");
        BuildSpec probe = queue.fundBuild("d", BuildKind.PROBE);

        assertThat(probe.assumesLanded().listIds(queue.getView())).isEqualTo(TestQueue.createIds("a"));
        assertThat(probe.assumesNotLanded().listIds(queue.getView())).isEmpty();
    }
}
