package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.model.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A code host's button squashes or rebases a queued pull request. */
class HostMergeTest {
    private static final Map<String, String> FIRST_EDITS = Map.of("x/edited", "parent\n");
    private static final Map<String, String> SECOND_EDITS = Map.of("x/deleted", "parent\n");
    private static final Map<String, String> ALL_EDITS = Map.of("x/edited", "parent\n", "x/deleted", "parent\n");

    private final OwnDiffFixture fixture;

    HostMergeTest(@TempDir Path directory) throws IOException {
        fixture = new OwnDiffFixture(new LandingFixture(directory));
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void parentCountsAsLandedAndItsStackLands(boolean rebases, boolean mergesCommits) throws IOException {
        if (mergesCommits) {
            fixture.enableMergeCommits();
        }
        String parent = submitParent();
        Map<String, String> childEdits = Map.of("x/edited", "child\n", "x/deleted", "");
        String child = fixture.pushCommit("child", parent, childEdits);
        fixture.branches.submitPullRequest("child");

        String merge = rebases
                ? fixture.pushCommit("host", fixture.pushCommit("host", "main", FIRST_EDITS), SECOND_EDITS)
                : fixture.pushCommit("host", "main", ALL_EDITS);
        pushMainline(fixture.pushCommit("host", merge, Map.of("y/later", "text")));
        assertThat(((Verdict.Landed) fixture.queue.getVerdict("parent")).commit())
                .isEqualTo(merge);

        Map<String, String> grandchildEdits = Map.of("x/edited", "grandchild\n");
        fixture.pushCommit("grandchild", child, grandchildEdits);
        fixture.branches.submitPullRequest("grandchild");
        assertThat(fixture.landBranch("child")).isEqualTo(childEdits);
        assertThat(fixture.landBranch("grandchild")).isEqualTo(grandchildEdits);
    }

    @Test
    void otherEditsOfTheSamePathsAreNoLanding() throws IOException {
        submitParent();
        pushMainline(fixture.pushCommit("host", "main", Map.of("x/edited", "parent\n", "x/deleted", "other\n")));
        assertThat(fixture.queue.getChange("parent")).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void childCountsAsLandedOnlyAfterItsParent(boolean followsParent) throws IOException {
        Map<String, String> childEdits = Map.of("x/child", "text");
        fixture.pushCommit("child", submitParent(), childEdits);
        fixture.branches.submitPullRequest("child");

        pushMainline(fixture.pushCommit(
                "host", followsParent ? fixture.pushCommit("host", "main", ALL_EDITS) : "main", childEdits));

        assertThat(fixture.queue.getChange("child") == null).isEqualTo(followsParent);
    }

    @Test
    void squashIsNotTakenForALandingThatAForcePushRemoved() throws IOException {
        String root = fixture.remote.resolveRevision("main");
        pushMainline(fixture.pushCommit("mistake", root, Map.of("y/mistake", "text")));
        pushMainline(root);
        String parent = submitParent();
        pushMainline(fixture.pushCommit("host", root, ALL_EDITS));
        Map<String, String> childEdits = Map.of("x/child", "text");
        fixture.pushMerge("child", fixture.pushCommit("child", parent, childEdits), "main");

        fixture.branches.submitPullRequest("child");

        assertThat(fixture.landBranch("child")).isEqualTo(childEdits);
    }

    @Test
    void revertedSquashIsNoLanding() throws IOException {
        submitParent();
        pushMainline(fixture.pushCommit(
                "host", fixture.pushCommit("host", "main", ALL_EDITS), Map.of("x/edited", "", "x/deleted", "")));
        assertThat(fixture.queue.getChange("parent")).isNotNull();
    }

    private String submitParent() throws IOException {
        String head = fixture.pushCommit("parent", fixture.pushCommit("parent", "main", FIRST_EDITS), SECOND_EDITS);
        fixture.branches.submitPullRequest("parent");
        return head;
    }

    /** Moves the mainline without running a build. */
    private void pushMainline(String commit) throws IOException {
        fixture.remote.getRemoteGit().runCommand("update-ref", "refs/heads/main", commit);
        fixture.queue.runLander();
    }
}
