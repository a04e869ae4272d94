package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.mainline.HoldReason;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.FailureReason;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The branch {@code whole} has the commits of {@code first} and {@code second}, which are submitted after it. */
class ContainedBranchTest {
    private static final Map<String, String> FIRST = Map.of("x/first", "1");
    private static final Map<String, String> SECOND = Map.of("x/second", "2");

    private final LandingFixture queue;
    private final OwnDiffFixture history;

    ContainedBranchTest(@TempDir Path directory) throws IOException {
        queue = new LandingFixture(directory);
        history = new OwnDiffFixture(queue);
        history.pushCommit("first", "main", FIRST);
        history.pushCommit("second", "first", SECOND);
        history.pushCommit("whole", "second", Map.of("x/third", "defect"));
    }

    @ParameterizedTest
    @CsvSource({"first, second", "second, first"})
    void failsAsEmptyOnceContainerLands(String earlier, String later) throws IOException {
        history.pushCommit("whole", "whole", Map.of("x/third", "3"));
        submitBranches("whole", earlier, later);
        history.branches.submitNewBranch("child", "first", Map.of("y/child", "1"));

        assertThat(history.landBranch("whole")).containsOnlyKeys("x/first", "x/second", "x/third");

        queue.assertFailed("first", FailureReason.EMPTY_DIFF, "as part of change whole");
        queue.assertFailed("second", FailureReason.EMPTY_DIFF, "as part of change whole");
        assertThat(history.landBranch("child")).containsOnlyKeys("y/child");
    }

    @ParameterizedTest
    @ValueSource(strings = {"fails", "is cancelled", "is cancelled after a restore"})
    void landsIfContainer(String event) throws IOException {
        submitBranches("whole", "first", "second");
        assertThat(queue.getChange("first").getHoldReason()).isEqualTo(HoldReason.CONTAINED);
        if (event.endsWith("restore")) {
            queue.createBackup().restoreQueue();
        }

        if (event.equals("fails")) {
            queue.buildAndProposeFailure("whole");
            queue.assertFailed("whole", FailureReason.BUILD_FAILED, "");
        } else {
            queue.cancelChange("whole");
        }

        assertThat(history.landBranch("first")).isEqualTo(FIRST);
        assertThat(history.landBranch("second")).isEqualTo(SECOND);
    }

    @ParameterizedTest
    @CsvSource({"whole, second", "second, whole"})
    void waitsForEveryContainer(String earlier, String later) throws IOException {
        submitBranches("whole", "second", "first");

        queue.cancelChange(earlier);
        assertThat(queue.getChange("first").getHoldReason()).isEqualTo(HoldReason.CONTAINED);
        queue.cancelChange(later);

        assertThat(history.landBranch("first")).isEqualTo(FIRST);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForChangeThatSupersedesContainer(boolean successorLands) throws IOException {
        history.pushCommit("side", "main", Map.of("y/side", "1"));
        history.pushMerge("whole", "whole", "side");
        submitBranches("whole", "second", "side");
        history.pushCommit("whole", "whole", Map.of("x/third", "3"));

        history.branches.submitBranch("whole", new ChangeId("fixed"));

        if (successorLands) {
            assertThat(history.landBranch("fixed")).containsOnlyKeys("x/first", "x/second", "x/third", "y/side");
            queue.assertFailed("second", FailureReason.EMPTY_DIFF, "as part of change fixed");
            queue.assertFailed("side", FailureReason.EMPTY_DIFF, "as part of change fixed");
        } else {
            queue.cancelChange("fixed");
            assertThat(history.landBranch("side")).containsOnlyKeys("y/side");
        }
    }

    @Test
    void landsIfSuccessorOfContainerIsContainedInItsChild() throws IOException {
        history.pushCommit("third", "second", Map.of("y/third", "3"));
        history.pushCommit("whole", "third", Map.of("y/fourth", "4"));
        submitBranches("whole", "first", "third");
        queue.remote.getRemoteGit().runCommand("branch", "--force", "whole", "second");

        history.branches.submitBranch("whole", new ChangeId("shortened"));

        assertThat(history.landBranch("first")).isEqualTo(FIRST);
        assertThat(history.landBranch("third")).containsOnlyKeys("x/second", "y/third");
        queue.assertFailed("shortened", FailureReason.EMPTY_DIFF, "as part of change third");
    }

    @Test
    void landsIfSuccessorOfContainerLacksItsChild() throws IOException {
        submitBranches("whole", "first", "second");
        history.pushCommit("whole", "first", Map.of("y/other", "1"));

        history.branches.submitBranch("whole", new ChangeId("rewritten"));

        assertThat(history.landBranch("first")).isEqualTo(FIRST);
        assertThat(history.landBranch("second")).isEqualTo(SECOND);
        assertThat(history.landBranch("rewritten")).containsOnlyKeys("y/other");
    }

    @Test
    void landsIfSuccessorOfContainerLacksItsCommits() throws IOException {
        submitBranches("whole", "first");
        history.pushCommit("whole", "main", Map.of("y/other", "1"));

        history.branches.submitBranch("whole", new ChangeId("rewritten"));

        assertThat(history.landBranch("first")).isEqualTo(FIRST);
    }

    @Test
    void isSeparableOnlyFromAContainerThatLeavesItsFiles() throws IOException {
        history.pushCommit("whole", "whole", Map.of("x/first", "edited"));
        submitBranches("whole", "first", "second");
        assertThat(queue.getChange("first").getHoldHistory().separableContainers())
                .isEmpty();
        assertThat(queue.getChange("second").getHoldHistory().separableContainers())
                .containsExactly(new ChangeId("whole"));

        history.pushCommit("whole", "second", Map.of("x/second", "edited"));
        history.branches.submitBranch("whole", new ChangeId("rewritten"));

        assertThat(queue.getChange("first").getHoldHistory().separableContainers())
                .containsExactly(new ChangeId("rewritten"));
        assertThat(queue.getChange("second").getHoldHistory().separableContainers())
                .isEmpty();
    }

    @Test
    void failsWithItsOwnParent() throws IOException {
        submitBranches("first", "whole", "second");

        queue.cancelChange("first");

        queue.assertFailed("second", FailureReason.PARENT_NOT_LANDED, "first");
    }

    @Test
    void staysHeldIfForcePushIsUndone() throws IOException {
        String oldTip = queue.remote.resolveRevision("main");
        String removedTip = history.pushCommit("main", "main", Map.of("y/removed", "1"));
        history.pushCommit("part", "main", Map.of("y/removed", "2"));
        history.pushCommit("all", "part", FIRST);
        submitBranches("all", "part");

        history.moveMainline(oldTip);
        history.moveMainline(removedTip);

        assertThat(queue.getChange("part").getHoldReason()).isEqualTo(HoldReason.CONTAINED);
    }

    @Test
    void secondBranchAtSameCommitFailsAtOnce() throws IOException {
        queue.remote.getRemoteGit().runCommand("branch", "copy", "whole");

        submitBranches("whole", "copy");

        queue.assertFailed("copy", FailureReason.EMPTY_DIFF, "part of pending change whole");
    }

    private void submitBranches(String... branches) throws IOException {
        for (String branch : branches) {
            history.branches.submitBranch(branch);
        }
    }
}
