package io.mergeq.git.submission;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.Verdict;
import io.mergeq.git.Git;
import io.mergeq.git.SquashedMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MainlineChangeIdsTest {
    @TempDir
    Path directory;

    @Test
    void queueThatLostALandedChangeRefusesNewContentUnderItsId() throws IOException {
        TestQueue restored = landAndLoseChange("lost");
        restored.remote.createBranch("moved", "main", Map.of("second", "1"));
        var pinnedCommits = restored.listPinnedCommits();

        assertThat(restored.submitRef("lost", "moved"))
                .isInstanceOfSatisfying(
                        SubmissionResult.Rejected.class,
                        result -> assertThat(result.rejection().reason())
                                .isEqualTo(Rejection.Reason.CONFLICTING_CONTENT));

        assertThat(restored.readSubmissionLog(null).submissions()).isEmpty();
        assertThat(restored.listPinnedCommits()).isEqualTo(pinnedCommits);
        restored.submitRef("new", "moved");
        assertThat(restored.landChange("new")).containsExactly("second");
    }

    @Test
    void unchangedBranchOfALostChangeHasAnEmptyDiff() throws IOException {
        TestQueue restored = landAndLoseChange("lost");

        restored.submitBranch("lost");

        assertThat(((Verdict.Failed) restored.getVerdict("lost")).reason()).isEqualTo(FailureReason.EMPTY_DIFF);
    }

    @Test
    void keepsAllIdsAcrossPagesAndCalls() throws IOException {
        Git git = createRepository();
        MainlineChangeIds ids = new MainlineChangeIds(git, 20);
        for (int index = 0; index < 24; index++) {
            commitChange(git, "c" + index);
        }

        String tip = commitChange(git, "c24");
        assertThat(ids.containsId(tip, new ChangeId("c0"))).isTrue();
        assertThat(ids.containsId(tip, new ChangeId("c"))).isFalse();

        tip = commitChange(git, "c25");
        assertThat(ids.containsId(tip, new ChangeId("c25"))).isTrue();
        assertThat(ids.containsId(tip, new ChangeId("c6"))).isTrue();
        assertThat(ids.containsId(tip, new ChangeId("c26"))).isFalse();
    }

    @Test
    void continuesAfterThePreviousTipIsDeleted() throws IOException {
        Git git = createRepository();
        MainlineChangeIds ids = new MainlineChangeIds(git, 20);
        String base = commitChange(git, "base");
        String deleted = commitChange(git, "deleted");
        ids.advanceTip(deleted);
        git.runCommand("reset", "--hard", base);
        Files.delete(directory.resolve(".git/objects/" + deleted.substring(0, 2) + "/" + deleted.substring(2)));

        assertThat(ids.containsId(commitChange(git, "next"), new ChangeId("next")))
                .isTrue();
    }

    /** Returns a queue that, like one from an earlier backup, has no record of the landed change {@code id}. */
    private TestQueue landAndLoseChange(String id) throws IOException {
        TestQueue original = new TestQueue(directory);
        original.submitNewBranch(id, "main", Map.of("first", "1"));
        original.landChange(id);
        TestQueue restored = new TestQueue(directory.resolve("restored"), original.remote);
        restored.pushToMainline(Map.of("direct", "1"));
        return restored;
    }

    private Git createRepository() throws IOException {
        Git git = new Git(directory);
        git.runCommand("init", "--quiet");
        git.runCommand("config", "user.name", "Mei");
        git.runCommand("config", "user.email", "mei@example.com");
        return git;
    }

    private static String commitChange(Git git, String id) throws IOException {
        git.runCommand("commit", "--allow-empty", "--message=Title\n\n" + SquashedMessage.CHANGE_ID_PREFIX + id);
        return git.runCommand("rev-parse", "HEAD").getFirstLine();
    }
}
