package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MergeConflictTest {
    private LandingFixture queue;

    @BeforeEach
    void submitFirstChange(@TempDir Path directory) throws IOException {
        queue = new LandingFixture(directory);
        queue.submitChange("first", "x/file", "first");
    }

    @ParameterizedTest
    @CsvSource({"second, MERGE_CONFLICT, x/file", "first, EMPTY_DIFF, empty diff"})
    void failsChangeOnceConflictingDependencyLands(String content, FailureReason reason, String text)
            throws IOException {
        queue.submitChange("second", "x/file", content);
        queue.submitChange("third", "x/other", "third");
        queue.fundBuild("third", "second");
        queue.runBuilds("first", "second", "third");
        queue.runLander();

        queue.assertFailed("second", reason, text);
        queue.assertLanded("first", "third");
    }

    @Test
    void conflictWithDependencyThatDoesNotLandFailsNothing() throws IOException {
        queue.submitChange("second", "x/file", "second");
        assertThat(queue.buildAndProposeFailure("second")).isEqualTo(Rejection.Reason.INSUFFICIENT_EVIDENCE);
        queue.cancelChange("first");
        queue.runBuilds("second");
        queue.runLander();
        queue.assertLanded("second");
    }

    @Test
    void conflictOfDependentDoesNotConfirmFailure() throws IOException {
        queue.submitChange("failing", "y/file", "defect");
        queue.submitChange("dependent", "y/file", "other");
        queue.runBuilds("failing", "dependent");
        queue.applyCommand(new Command.FailChange(new ChangeId("failing"), null));

        assertThat(queue.getView().findPendingChange(new ChangeId("failing")))
                .matches(change -> !change.isFailureDeferred(), "is pending without a deferred failure");
    }

    @Test
    void failsConflictThatTargetsDidNotPredict() throws IOException {
        queue.submitChange(queue.remote.createBranch("second", Map.of("x/file", "second")), "y", null);
        queue.submitChange("third", "z/file", "third");
        queue.runBuilds("first", "second", "third");
        queue.runLander();

        queue.assertFailed("second", FailureReason.MERGE_CONFLICT, "x/file");
        queue.assertLanded("first", "third");
    }
}
