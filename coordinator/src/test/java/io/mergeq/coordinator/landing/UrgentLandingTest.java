package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.ChangeId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UrgentLandingTest {
    private static final Command URGENCY = new Control.SetChangeUrgent(new ChangeId("fix"), true, "admin");

    private LandingFixture queue;

    @BeforeEach
    void createLandableChange(@TempDir Path directory) throws IOException {
        queue = new LandingFixture(directory);
        queue.submitChange("a", "x/a", "a");
        queue.submitChange("b", "x/b", "b");
        queue.submitChange("fix", "x/fix", "fix");
        queue.runBuilds("a");
    }

    @Test
    void onlyUrgentChangeLandsDuringPause() throws IOException {
        queue.applyCommand(new Control.PauseLanding("incident", "admin", true));
        queue.applyCommand(URGENCY);
        queue.runBuilds("fix", "a", "b");
        queue.runLander();
        queue.assertLanded("fix");

        queue.applyCommand(new Control.ResumeLanding("admin"));
        queue.runLander();
        queue.assertLanded("fix", "a", "b");
    }

    @Test
    void moveWaitsForOpenIntent() throws IOException {
        assertThat(Stream.generate(queue::runStep)
                        .limit(10)
                        .anyMatch(result -> queue.getMainline().getIntent() != null))
                .isTrue();
        queue.applyCommand(URGENCY);
        assertThat(queue.getView().getPendingChanges()).hasToString("[a, b, fix]");

        queue.runLander();

        queue.assertLanded("a");
        assertThat(queue.getView().getPendingChanges()).hasToString("[fix, b]");
    }

    @Test
    void intentThatWasComputedBeforeMoveIsRejected() throws IOException {
        queue.runBeforeNextCommand(() -> queue.applyCommand(URGENCY));

        queue.runLander();

        queue.assertLanded();
        assertThat(queue.getView().getPendingChanges()).hasToString("[fix, a, b]");
    }
}
