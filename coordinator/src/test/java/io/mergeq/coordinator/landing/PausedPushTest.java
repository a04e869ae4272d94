package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.mergeq.core.command.Control;
import io.mergeq.core.model.ChangeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A pause that begins while a hook of the remote examines a landing. */
class PausedPushTest {
    private final Path directory;
    private final LandingFixture queue;

    PausedPushTest(@TempDir Path directory) throws IOException {
        this.directory = directory;
        queue = new LandingFixture(directory);
        queue.remote.installHook("pre-receive", """
            grep -q refs/heads/main || exit 0
            touch '%1$s/started'
            while [ -e '%1$s/started' ] && [ ! -e '%1$s/release' ]; do sleep 0.05; done
            """.formatted(directory));
        queue.submitChange("change", "x/file", "1");
    }

    @Test
    void abandonsThePushAndLandsTheChangeAtTheResume() throws Exception {
        pauseDuringPush(false);

        queue.assertLanded();
        assertThat(queue.getMainline().getRemoteError()).isNull();

        queue.applyCommand(new Control.ResumeLanding("ada"));
        queue.runLander();
        queue.assertLanded("change");
    }

    @Test
    void keepsThePushOfAnAllowedUrgentChange() throws Exception {
        queue.applyCommand(new Control.SetChangeUrgent(new ChangeId("change"), true, "ada"));

        pauseDuringPush(true);

        queue.assertLanded("change");
    }

    private void pauseDuringPush(boolean allowsUrgent) throws Exception {
        queue.runBuilds("change");
        CompletableFuture<Void> lander = CompletableFuture.runAsync(queue::runLander);
        try {
            await().atMost(Duration.ofMinutes(2)).until(() -> Files.exists(directory.resolve("started")));
            queue.applyCommand(new Control.PauseLanding("incident", "ada", allowsUrgent));
            queue.abandonPausedPush();
        } finally {
            Files.createFile(directory.resolve("release"));
        }
        lander.join();
    }
}
