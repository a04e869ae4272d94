package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.model.FailureReason;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The branch {@code child} has the commits that its parent had before the author amended it. */
class AmendedParentTest {
    private static final Map<String, String> CHILD = Map.of("y/child", "1\n");
    private static final String TEXT = OwnDiffFixture.createText("key");

    private final LandingFixture queue;
    private final OwnDiffFixture history;
    private final TestRemote remote;
    private long authorTimeS = 1_700_000_000;

    AmendedParentTest(@TempDir Path directory) throws IOException {
        queue = new LandingFixture(directory);
        history = new OwnDiffFixture(queue);
        remote = queue.remote;
        history.pushCommit("main", "main", Map.of("x/list", TEXT));
    }

    @ParameterizedTest
    @CsvSource({"1, false, false", "2, false, false", "1, true, false", "1, false, true", "2, true, true"})
    void childDoesNotLandAFileThatTheAmendmentRemoved(int commitCount, boolean isPending, boolean mergesCommits)
            throws IOException {
        if (mergesCommits) {
            history.enableMergeCommits();
        }
        remote.checkOutRevision("main");
        if (commitCount > 1) {
            pushCommit("parent", Map.of("x/first", "1\n"));
        }
        pushCommit("parent", Map.of("x/feature", "1\n", "x/secret", "password\n"));
        pushCommit("child", CHILD);
        remote.checkOutRevision("parent");
        remote.getCloneGit().runCommand("rm", "x/secret");
        amendParent(Map.of());
        history.branches.submitBranch("parent");

        String message;
        if (isPending) {
            history.branches.submitBranch("child");
            history.landBranch("parent");
            history.resolveChange("child");
            queue.assertFailed("child", FailureReason.MERGE_CONFLICT, "");
            message = history.getFailureMessage("child");
        } else {
            history.landBranch("parent");
            message = history.submitRefusedBranch("child");
        }

        assertThat(message).contains("another version", "x/secret");
        assertThat(history.landRepairedBranch("child", message, 1)).isEqualTo(CHILD);
    }

    @Test
    void childDoesNotRepeatAnInsertionThatTheAmendmentMoved() throws IOException {
        remote.checkOutRevision("main");
        pushCommit("parent", Map.of("x/list", "entry\n" + TEXT));
        pushCommit("child", CHILD);
        remote.checkOutRevision("parent");
        amendParent(Map.of("x/list", TEXT + "entry\n"));
        history.landBranch("parent");

        assertThat(history.landRepairedBranch("child", history.submitRefusedBranch("child"), 1))
                .isEqualTo(CHILD);
    }

    @Test
    void childLandsIfTheAmendmentOnlyAddedEdits() throws IOException {
        remote.checkOutRevision("main");
        pushCommit("parent", Map.of("x/list", "entry\n" + TEXT));
        pushCommit("child", CHILD);
        remote.checkOutRevision("parent");
        amendParent(Map.of("x/test", "1\n"));
        history.landBranch("parent");

        assertThat(history.landBranch("child")).isEqualTo(CHILD);
    }

    @Test
    void unrelatedCommitWithAnEqualEditLands() throws IOException {
        remote.checkOutRevision("main");
        pushCommit("first", Map.of("x/list", "entry\n" + TEXT));
        remote.checkOutRevision("main");
        pushCommit("second", Map.of("x/list", "entry\n" + TEXT, "y/child", "1\n"));
        history.landBranch("first");

        assertThat(history.landBranch("second")).isEqualTo(CHILD);
    }

    /** Pushes a commit on the clone's HEAD, with an author time that no other commit has. */
    private void pushCommit(String branch, Map<String, String> files) throws IOException {
        remote.writeFiles(files);
        authorTimeS++;
        commitAndPush(branch, "--message=Edit " + authorTimeS, "--date=@" + authorTimeS + " +0000");
    }

    private void amendParent(Map<String, String> files) throws IOException {
        remote.writeFiles(files);
        commitAndPush("parent", "--amend", "--no-edit");
    }

    private void commitAndPush(String branch, String firstOption, String secondOption) throws IOException {
        remote.getCloneGit().runCommand("add", "--all");
        remote.getCloneGit().runCommand("commit", firstOption, secondOption);
        remote.getCloneGit().runCommand("push", remote.getUrl(), "+HEAD:refs/heads/" + branch);
    }
}
