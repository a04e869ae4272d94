package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.state.LandableUnit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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

    private LandingFixture queue;
    private OwnDiffFixture history;

    ContainedBranchTest(@TempDir Path directory) throws IOException {
        initializeQueue(directory, RulesVersion.LATEST);
    }

    private void initializeQueue(Path directory, int rulesVersion) throws IOException {
        queue = new LandingFixture(directory, rulesVersion);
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
    void landsAheadOfChangeThatSupersedesContainer(boolean successorLands) throws IOException {
        history.pushCommit("side", "main", Map.of("y/side", "1"));
        history.pushMerge("whole", "whole", "side");
        submitBranches("whole", "second", "side");
        history.pushCommit("whole", "whole", Map.of("x/third", "3"));

        history.branches.submitBranch("whole", new ChangeId("fixed"));

        if (successorLands) {
            assertThat(history.landBranch("second")).containsOnlyKeys("x/first", "x/second");
            assertThat(history.landBranch("side")).containsOnlyKeys("y/side");
            assertThat(history.landBranch("fixed")).containsOnlyKeys("x/third");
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
    void sharesNoGroupWithItsContainer() throws IOException {
        submitBranches("whole", "second");
        history.pushCommit("whole", "whole", Map.of("x/third", "3"));
        history.branches.submitBranch("whole", new ChangeId("fixed"));
        queue.applyCommand(new Command.InitializeGroupSize(2));
        assertThat(queue.getView().getPendingChanges()).hasSize(2);

        assertThat(queue.applyCommand(new Command.FundGroup(
                        List.of(new ChangeId("second"), new ChangeId("fixed")),
                        BuildKind.SPECULATIVE,
                        List.of(),
                        List.of())))
                .isEqualTo(Rejection.Reason.INVALID_PATH);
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
    void isSeparableUnderRulesVersion4OnlyFromAContainerThatLeavesItsFiles(@TempDir Path directory) throws IOException {
        initializeQueue(directory, RulesVersion.V4);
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

    /** The container edits a line of the contained change again, and restores another. */
    @ParameterizedTest
    @CsvSource({"is urgent, false", "is urgent, true", "precedes a successor, false", "precedes a successor, true"})
    void containerLandsItsRemainingDiffAfterAContainedChangeThat(String cause, boolean onlyRestores)
            throws IOException {
        history.pushCommit("main", "main", Map.of("x/edited", "0", "x/restored", "0"));
        queue.runLander();
        Map<String, String> fix = Map.of("x/edited", "fixed", "x/restored", "fixed");
        Map<String, String> rest = Map.of("x/restored", "0", onlyRestores ? "x/added" : "x/edited", "extended");
        history.pushCommit("fix", "main", fix);
        history.pushCommit("feature", "fix", rest);
        submitBranches("feature", "fix");
        String container = "feature";
        if (cause.equals("is urgent")) {
            queue.applyCommand(new Control.SetChangeUrgent(new ChangeId("fix"), true, "ada"));
        } else {
            container = "successor";
            history.pushCommit("feature", "feature", Map.of());
            history.branches.submitBranch("feature", new ChangeId(container));
        }
        queue.runBuilds("fix", container);

        queue.runLander();
        queue.assertLanded("fix");
        assertThat(history.landBranch(container)).isEqualTo(rest);
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "true, true", "false, true"})
    void restoredContainerLandsItsRemainingDiff(boolean backupHasFix, boolean mergesCommits) throws IOException {
        if (mergesCommits) {
            history.enableMergeCommits();
        }
        history.pushCommit("main", "main", Map.of("x/edited", "0", "x/restored", "0"));
        Map<String, String> rest = Map.of("x/restored", "0", "x/edited", "extended");
        history.pushCommit("fix", "main", Map.of("x/edited", "fixed", "x/restored", "fixed"));
        history.pushCommit("feature", "fix", rest);
        submitBranches("feature");
        LandingFixture.Backup backupWithoutFix = queue.createBackup();
        submitBranches("fix");
        LandingFixture.Backup backup = backupHasFix ? queue.createBackup() : backupWithoutFix;
        queue.applyCommand(new Control.SetChangeUrgent(new ChangeId("fix"), true, "ada"));
        history.landBranch("fix");

        backup.restoreQueue();

        assertThat(history.landBranch("feature")).isEqualTo(rest);
        assertThat(queue.remote.listLandedChangeIds()).containsExactly("fix", "feature");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void containerDoesNotUndoRevertOfContainedChange(boolean mergesCommits) throws IOException {
        landFirstAheadOfContainer(mergesCommits);
        history.pushCommit("main", "main", Map.of("x/first", ""));

        history.resolveChange("whole");

        queue.assertFailed("whole", FailureReason.MERGE_CONFLICT, "reverted");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void containerIsHeldIfForcePushRemovesContainedChange(boolean mergesCommits) throws IOException {
        landFirstAheadOfContainer(mergesCommits);

        history.moveMainline(queue.remote.resolveRevision("main^"));

        assertThat(queue.remote.listLandedChangeIds()).isEmpty();
        assertThat(queue.getChange("whole").getHoldReason()).isEqualTo(HoldReason.REWRITE_CONFLICT);
    }

    private void landFirstAheadOfContainer(boolean mergesCommits) throws IOException {
        if (mergesCommits) {
            history.enableMergeCommits();
        }
        history.pushCommit("whole", "whole", Map.of("x/third", "3"));
        submitBranches("whole", "first");
        queue.applyCommand(new Control.SetChangeUrgent(new ChangeId("first"), true, "ada"));
        assertThat(history.landBranch("first")).isEqualTo(FIRST);
    }

    @ParameterizedTest
    @ValueSource(strings = {"first", "second"})
    void changeThatBecomesUrgentJustBeforeResumePrecedesItsContainer(String urgentId) throws IOException {
        history.pushCommit("whole", "whole", Map.of("x/third", "3"));
        submitBranches("whole", "first", "second");
        queue.applyCommand(new Control.PauseLanding("release", "ada"));
        queue.runBuilds("whole");

        queue.executeWithoutLeader(new Control.SetChangeUrgent(new ChangeId(urgentId), true, "ada"));
        queue.executeWithoutLeader(new Control.ResumeLanding("ada"));

        assertThat(LandableUnit.findUnits(queue.machine.getView(), 1)).isEmpty();
        assertThat(history.landBranch("first")).isEqualTo(FIRST);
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
