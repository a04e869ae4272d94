package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.model.FailureReason;
import io.mergeq.git.Mirror;
import io.mergeq.git.testing.GitHttpServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RemoteFaultTest {
    private static final String[] IDS = {"a", "b", "c", "d", "e"};

    private LandingFixture queue;

    @BeforeEach
    void createLandableChanges(@TempDir Path directory) throws IOException {
        queue = new LandingFixture(directory);
        for (String id : IDS) {
            queue.submitChange(id, (id.equals("d") ? "y/" : "x/") + id, id);
        }
        queue.runBuilds(IDS);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void backsOffWhileRemoteIsDown(int stepCountBeforeOutage) throws IOException {
        for (int step = 0; step < stepCountBeforeOutage; step++) {
            queue.runStep();
        }
        Path remoteDirectory = Path.of(queue.remote.getUrl());
        Path movedDirectory = Files.move(remoteDirectory, remoteDirectory.resolveSibling("moved"));
        assertBacksOff("does not appear to be a git repository");
        Files.move(movedDirectory, remoteDirectory);
        assertRecoversInOrder();
    }

    @ParameterizedTest
    @CsvSource({
        "refs/, unavailable",
        "refs/mergeq/, unknown namespace",
        "refs/heads/main, main is frozen for the release",
        "refs/heads/main, API rate limit exceeded",
        "refs/heads/main, GH006: Protected branch update failed"
    })
    void failsNothingWhileHookDeclinesEveryLanding(String declinedRef, String message) throws IOException {
        queue.remote.installHook(
                "pre-receive", "if grep -q " + declinedRef + "; then echo " + message + "; exit 1; fi");
        assertBacksOff(message);
        queue.remote.installHook("pre-receive", "");
        assertRecovers();
    }

    @ParameterizedTest
    @CsvSource({"pre-receive, $(grep refs/heads/main | cut -c 42-81)", "update, $3"})
    void failsOnlyChangeThatHookDeclines(String hook, String newCommit) throws IOException {
        queue.remote.installHook(
                hook,
                "if git cat-file -e " + newCommit + ":y/d 2>/dev/null; then echo 'y/d holds a secret'; exit 1; fi");
        queue.runLander();

        queue.assertLanded("a", "b", "c", "e");
        queue.assertFailed("d", FailureReason.PUSH_REJECTED, "y/d holds a secret");
    }

    @ParameterizedTest
    @ValueSource(strings = {"y/ is temporarily frozen", "you are not allowed to push secrets to a protected branch"})
    void failsChangeAlthoughWordingOfHookSuggestsOutage(String message) throws IOException {
        queue.remote.installHook(
                "update", "if git cat-file -e $3:y/d 2>/dev/null; then echo '" + message + "'; exit 1; fi");
        queue.runLander();

        queue.assertLanded("a", "b", "c", "e");
        queue.assertFailed("d", FailureReason.PUSH_REJECTED, message);
    }

    /** The hook repeats {@code pattern}, in which 1 declines an update of the mainline. */
    @ParameterizedTest
    @ValueSource(strings = {"10", "100", "110", "1100", "1001"})
    void failsNothingWhileRateLimitDeclinesSomePushes(String pattern) throws IOException {
        queue.remote.installHook("update", """
                [ $1 = refs/heads/main ] || exit 0
                echo >>pushes
                index=$((($(wc -l <pushes) - 1) %% %d + 1))
                [ $(echo %s | cut -c $index) = 0 ] || { echo 'too many requests'; exit 1; }
                """.formatted(pattern.length(), pattern));
        Stream.generate(queue::runStep).limit(24).forEach(result -> {});
        queue.remote.installHook("update", "");

        assertRecovers();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "echo cannot move main to $3 in request $$;"})
    void failsNothingWhileUpdateHookBlocksBranch(String output) throws IOException {
        queue.remote.installHook(
                "update", "echo checking $1; if [ $1 = refs/heads/main ]; then " + output + " exit 1; fi");
        assertBacksOff("hook declined");
        queue.remote.installHook("update", "");
        assertRecovers();
    }

    @ParameterizedTest
    @CsvSource({
        "the commit is empty, y/d holds a secret",
        "the commit is empty, y/ is temporarily frozen",
        "policy violation, policy violation",
        "not allowed to push, not allowed to push"
    })
    void failsChangeAlthoughHookAlsoDeclinesEmptyCommits(String emptyMessage, String message) throws IOException {
        queue.remote.installHook("update", """
                [ $1 = refs/heads/main ] || exit 0
                if git diff --quiet $2 $3; then echo '%s'; exit 1; fi
                if git cat-file -e $3:y/d 2>/dev/null; then echo '%s'; exit 1; fi
                """.formatted(emptyMessage, message));
        queue.runLander();

        queue.assertLanded("a", "b", "c", "e");
        queue.assertFailed("d", FailureReason.PUSH_REJECTED, message);
    }

    @Test
    void backsOffWhileHttpRemoteRefusesRequests() throws IOException {
        try (GitHttpServer server = new GitHttpServer(queue.remote)) {
            queue.runStep();
            queue.startLeader(Mirror.open(queue.getLeaderMirrorDirectory(), server.getUrl()));
            server.setRateLimited(true);
            assertBacksOff("429");
            server.setRateLimited(false);
            server.setPasswordRevoked(true);
            assertBacksOff("Authentication failed");
            assertThat(queue.getMainline().getRemoteError()).doesNotContain(GitHttpServer.SECRET);

            server.setPasswordRevoked(false);
            assertRecoversInOrder();
        }
    }

    @Test
    void splitsPushThatExceedsCommitLimit() throws IOException {
        queue.remote.installHook("update", "[ $1 != refs/heads/main ] || [ $(git rev-list --count $2..$3) -le 2 ]");
        assertRecoversInOrder();
    }

    private void assertBacksOff(String expectedError) {
        assertThat(Stream.generate(queue::runStep).limit(16)).contains(Lander.StepResult.BACK_OFF);
        assertThat(queue.getMainline().getRemoteError()).contains(expectedError);
        assertThat(queue.getView().getPendingChanges()).hasSize(IDS.length);
    }

    private void assertRecoversInOrder() throws IOException {
        assertRecovers();
        queue.assertLanded(IDS);
    }

    private void assertRecovers() throws IOException {
        queue.runLander();
        // Only d is independent of the others, so it may pass a change that the remote refused.
        List<String> landedIds = queue.remote.listLandedChangeIds();
        assertThat(landedIds).containsExactlyInAnyOrder(IDS).containsSubsequence("a", "b", "c", "e");
        queue.assertLanded(landedIds.toArray(String[]::new));
        assertThat(queue.getMainline().getRemoteError()).isNull();
    }
}
