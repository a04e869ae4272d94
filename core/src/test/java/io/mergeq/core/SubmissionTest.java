package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.Verdict;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SubmissionTest {
    private final TestQueue queue = new TestQueue();

    @Test
    void dependenciesAreTheEarlierPendingChangesThatShareATarget() {
        queue.submitChange("landed", "x", "y");
        queue.landChange("landed");
        queue.submitChange("a", "x");
        queue.submitChange("b", "x", "y");
        queue.submitChange("c", "y");
        queue.submitChange("d", "y", "x");

        assertThat(queue.getDependencies("a")).isEmpty();
        assertThat(queue.getDependencies("c")).containsExactly("b");
        assertThat(queue.getDependencies("d")).containsExactly("a", "b", "c");
    }

    @Test
    void changeOfAllTargetsConflictsWithEveryChange() {
        queue.submitChange("a", "x");
        queue.submitChange("all", ChangeSpec.ALL_TARGETS);
        queue.submitChange("b", "y");

        assertThat(queue.getDependencies("all")).containsExactly("a");
        assertThat(queue.getDependencies("b")).containsExactly("all");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatedIdIsARetryOnlyWithTheSameContent(boolean landed) {
        queue.submitChange("a", "x");
        if (landed) {
            queue.landChange("a");
        }
        assertThat(queue.submitChange("a", "x")).isEmpty();
        queue.assertRejected(TestQueue.createSubmission("a", null, "y"), Rejection.Reason.CONFLICTING_CONTENT);
    }

    @Test
    void cancellationStopsBuildsIsIdempotentAndOverridesALaterPass() {
        queue.submitChange("a", "x");
        BuildSpec build = queue.fundPath("a");
        queue.cancelChange("a");

        assertThat(queue.findCancelReason(build)).isEqualTo(CancelReason.HEAD_RESOLVED);
        assertThat(queue.cancelChange("a")).isEmpty();
        queue.finishBuild(build, BuildResult.PASSED);
        assertThat(queue.findVerdict("a")).isEqualTo(new Verdict.Cancelled("submitter"));
    }

    @Test
    void onlySubmitterOrAdministratorCancels() {
        queue.submitChange("a", "x");
        queue.assertRejected(
                new Command.CancelChange(new ChangeId("a"), "other", false), Rejection.Reason.PERMISSION_DENIED);
        queue.applyCommand(new Command.CancelChange(new ChangeId("a"), "other", true));
        assertThat(queue.findVerdict("a")).isEqualTo(new Verdict.Cancelled("other"));
    }

    @Test
    void unknownOrLandedChangeCannotBeCancelled() {
        Command cancel = new Command.CancelChange(new ChangeId("a"), "submitter", false);
        queue.assertRejected(cancel, Rejection.Reason.UNKNOWN_CHANGE);
        queue.submitChange("a", "x");
        queue.landChange("a");
        queue.assertRejected(cancel, Rejection.Reason.CHANGE_FINAL);
    }

    @ParameterizedTest
    @CsvSource({"3, 121", "4, 100"})
    void limitsInheritedTargetsOnlyUnderTheNewRules(int rulesVersion, int expectedCount) {
        QueueStateMachine machine = new QueueStateMachine(new InMemoryChangeHistory(), rulesVersion);
        String[] targets =
                IntStream.range(0, 20_000).mapToObj(index -> "t" + index).toArray(String[]::new);
        machine.applyCommand(0, TestQueue.createSubmission("parent", null, targets));

        for (int index = 0; index < 120; index++) {
            machine.applyCommand(0, TestQueue.createSubmission("child" + index, "parent", "t0"));
        }

        assertThat(machine.getView().getPendingChanges()).hasSize(expectedCount);
        assertThat(machine.applyCommand(0, TestQueue.createSubmission("complete", "parent", targets))
                        .rejection())
                .isNull();
    }
}
