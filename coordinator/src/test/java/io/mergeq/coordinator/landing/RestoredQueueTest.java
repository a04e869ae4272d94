package io.mergeq.coordinator.landing;

import static io.mergeq.coordinator.landing.OwnDiffFixture.createText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.Verdict;
import io.mergeq.git.Git;
import io.mergeq.git.submission.CommitPins;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A queue from a backup reads from the mainline what has landed since, also under release 0.4. */
class RestoredQueueTest {
    private static final Map<String, String> FEATURE = Map.of("x/feature", createText("feature"));
    private static final Map<String, String> CHILD = Map.of("y/child", "child\n");

    private final LandingFixture queue;
    private final OwnDiffFixture history;
    private final TestRemote remote;

    RestoredQueueTest(@TempDir Path directory) throws IOException {
        queue = new LandingFixture(directory);
        history = new OwnDiffFixture(queue);
        remote = queue.remote;
    }

    @ParameterizedTest
    @CsvSource({"squash, false", "squash, true", "merge, false", "old release, false", "old release, true"})
    void recognizesChangeThatLandedAfterBackup(String method, boolean prunesCommit) throws IOException {
        if (method.equals("merge")) {
            history.enableMergeCommits();
        }
        history.pushAdjacentInsertion();
        history.branches.submitBranch("insertion");
        LandingFixture.Backup backup = queue.createBackup();
        landChange("insertion", method.equals("old release"));
        String landing = remote.resolveRevision("main");
        if (prunesCommit) {
            pruneBranch("insertion");
        }

        backup.restoreQueue();

        assertThat(((Verdict.Landed) queue.getVerdict("insertion")).commit()).isEqualTo(landing);
        assertThat(remote.resolveRevision("main")).isEqualTo(landing);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void confirmedChangeWhoseCommitWasPrunedWaitsAndBlocksNoOther(boolean hasPassed) throws IOException {
        history.branches.submitNewBranch("cancelled", "main", FEATURE);
        if (hasPassed) {
            queue.runBuilds("cancelled");
        }
        LandingFixture.Backup backup = queue.createBackup();
        pruneBranch("cancelled");

        backup.restoreQueue();

        history.landNewBranch("later", "main", CHILD);
        assertThat(queue.getView().findUndecidedChange(new ChangeId("cancelled")))
                .isNotNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void doesNotLandForgottenBranchAgain(boolean oldRelease) throws IOException {
        history.pushAdjacentInsertion();
        LandingFixture.Backup backup = queue.createBackup();
        history.branches.submitBranch("insertion");
        landChange("insertion", oldRelease);
        backup.restoreQueue();
        remote.getRemoteGit().runCommand("branch", "again", "insertion");

        history.branches.submitBranch("again");

        queue.assertFailed("again", FailureReason.EMPTY_DIFF, "already");
    }

    @ParameterizedTest
    @CsvSource({"false, true", "true, true", "true, false"})
    void keepsDeletionOfChild(boolean oldRelease, boolean restores) throws IOException {
        LandingFixture.Backup backup = queue.createBackup();
        history.branches.submitNewBranch("parent", "main", Map.of("x/debug", "1", "x/feature", "1"));
        landChange("parent", oldRelease);
        if (restores) {
            backup.restoreQueue();
        }
        history.pushCommit("child", "parent", Map.of("x/debug", "", "y/child", "1"));

        assertThat(history.landBranch("child")).isEqualTo(Map.of("x/debug", "", "y/child", "1"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatedSubmissionDoesNotUndoLaterRevert(boolean oldRelease) throws IOException {
        LandingFixture.Backup backup = queue.createBackup();
        history.branches.submitNewBranch("enable", "main", FEATURE);
        landChange("enable", oldRelease);
        history.landNewBranch("disable", "main", Map.of("x/feature", ""));
        backup.restoreQueue();
        remote.getRemoteGit().runCommand("branch", "again", "enable");

        history.branches.submitBranch("again");

        queue.assertFailed("again", FailureReason.EMPTY_DIFF, "as change enable, and the queue has no record");
        assertThatThrownBy(() -> history.branches.submitNewBranch("child", "enable", CHILD))
                .hasMessageContaining("contains the reverted commit");
        assertThat(history.landRepairedBranch("child", history.submitRefusedBranch("child"), 1))
                .isEqualTo(CHILD);
        assertThat(history.landRepairedBranch("again", history.getFailureMessage("again"), 0))
                .isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatedSubmissionsOfStackDoNotUndoRevertOfParent(boolean parentIsInBackup) throws IOException {
        history.pushCommit("parent", "main", FEATURE);
        if (parentIsInBackup) {
            history.branches.submitBranch("parent");
        }
        LandingFixture.Backup backup = queue.createBackup();
        history.landBranch("parent");
        history.pushCommit("main", "main", Map.of("x/feature", ""));
        backup.restoreQueue();

        history.branches.submitBranch("parent");

        assertThatThrownBy(() -> history.branches.submitNewBranch("child", "parent", CHILD))
                .hasMessageContaining("contains the reverted commit");
    }

    @Test
    void refusesBranchThatMayBePartOfForgottenLandingOfOldRelease() throws IOException {
        LandingFixture.Backup backup = queue.createBackup();
        String first = history.pushCommit("parent", "main", FEATURE);
        history.branches.submitNewBranch("parent", first, Map.of("x/second", "2"));
        history.landAsOldRelease("parent");
        backup.restoreQueue();

        assertThatThrownBy(() -> history.branches.submitNewBranch("child", first, CHILD))
                .hasMessageContainingAll(first, "no record of change parent");
        assertThat(history.landRepairedBranch("child", history.submitRefusedBranch("child"), 0))
                .containsAllEntriesOf(CHILD);
    }

    @Test
    void doesNotLandChangeWhoseSuccessorLandedAfterBackup() throws IOException {
        history.pushAdjacentInsertion();
        history.branches.submitBranch("insertion");
        LandingFixture.Backup backup = queue.createBackup();
        queue.cancelChange("insertion");
        history.landNewBranch("successor", "insertion", CHILD);
        String tip = remote.resolveRevision("main");
        backup.restoreQueue();

        history.resolveChange("insertion");

        queue.assertFailed("insertion", FailureReason.MERGE_CONFLICT, "has landed since its submission");
        assertThat(remote.resolveRevision("main")).isEqualTo(tip);
    }

    @Test
    void refusesForgottenLandingThatForcePushRemovedButNotItsCherryPick() throws IOException {
        String oldTip = remote.resolveRevision("main");
        LandingFixture.Backup backup = queue.createBackup();
        history.landNewBranch("leak", "main", FEATURE);
        String landing = remote.resolveRevision("main");
        history.pushCommit("work", "main", CHILD);
        history.moveMainline(oldTip);
        backup.restoreQueue();

        assertThatThrownBy(() -> history.branches.submitBranch("work"))
                .hasMessageContainingAll(landing, "which a force-push removed", "x/feature");
        history.branches.pushEdit("copy", "main", "cherry-pick", landing);
        assertThat(history.landBranch("copy")).isEqualTo(FEATURE);
    }

    @ParameterizedTest
    @CsvSource({"leak, false", "child, false", "leak, true", "child, true"})
    void refusesBranchOfForgottenChangeThatForcePushRemoved(String branch, boolean mergesCommits) throws IOException {
        if (mergesCommits) {
            history.enableMergeCommits();
        }
        String oldTip = remote.resolveRevision("main");
        LandingFixture.Backup backup = queue.createBackup();
        String leak = history.landNewBranch("leak", "main", FEATURE);
        history.moveMainline(oldTip);
        backup.restoreQueue();
        history.pushCommit("child", "leak", CHILD);

        assertThatThrownBy(() -> history.branches.submitBranch(branch))
                .hasMessageContainingAll(leak, "of change leak, which a force-push removed", "x/feature");
        assertThat(history.landRepairedBranch(branch, history.submitRefusedBranch(branch), 0))
                .isEqualTo(branch.equals("child") ? CHILD : FEATURE);
    }

    @ParameterizedTest
    @CsvSource({"leak, true", "child, true", "leak, false"})
    void refusesBranchOfLandingThatWasRemovedWhileNoClusterRan(String branch, boolean hasTakenFence)
            throws IOException {
        String oldTip = remote.resolveRevision("main");
        LandingFixture.Backup backup = queue.createBackup();
        String leak = history.landNewBranch("leak", "main", FEATURE);
        history.landNewBranch("later", "main", Map.of("z/later", "1"));
        remote.getRemoteGit().runCommand("update-ref", "refs/heads/main", oldTip);
        backup.restoreState();
        if (hasTakenFence) {
            queue.runLander();
        }
        history.pushCommit("child", "leak", CHILD);

        assertThatThrownBy(() -> history.branches.submitBranch(branch))
                .hasMessageContainingAll(leak, "of change leak, which a force-push removed");
    }

    @Test
    void failsRestoredChangeWhoseLandingWasRemovedWhileNoClusterRan() throws IOException {
        removeLandingAfterBackup().restoreQueue();

        history.resolveChange("leak");

        queue.assertFailed("leak", FailureReason.MERGE_CONFLICT, "which a force-push removed");
    }

    /** Nothing tells which changes a pruned commit has held. */
    @Test
    void holdsRestoredChangeWhoseRemovedLandingWasPruned() throws IOException {
        LandingFixture.Backup backup = removeLandingAfterBackup();
        remote.getRemoteGit().runCommand("gc", "--prune=now");

        backup.restoreUnconfirmedState().runLander();

        assertThat(queue.getChange("leak").getHoldReason()).isEqualTo(HoldReason.UNCONFIRMED);
        assertThat(remote.listLandedChangeIds()).isEmpty();
    }

    private LandingFixture.Backup removeLandingAfterBackup() throws IOException {
        String oldTip = remote.resolveRevision("main");
        history.branches.submitNewBranch("leak", "main", FEATURE);
        LandingFixture.Backup backup = queue.createBackup();
        history.landBranch("leak");
        remote.getRemoteGit().runCommand("update-ref", "refs/heads/main", oldTip);
        return backup;
    }

    @ParameterizedTest
    @CsvSource({"first, false", "first, true", "child, false", "child, true"})
    void failsRestoredChangeWhoseCommitsLandedUnderAnotherId(String branch, boolean isRemoved) throws IOException {
        String oldTip = remote.resolveRevision("main");
        history.branches.submitNewBranch("first", "main", FEATURE);
        LandingFixture.Backup backup = queue.createBackup();
        queue.cancelChange("first");
        history.pushCommit("child", "first", CHILD);
        history.branches.submitBranch(branch, new ChangeId("second"));
        Map<String, String> edits = history.landBranch("second");
        if (isRemoved) {
            history.moveMainline(oldTip);
        } else {
            history.pushCommit("main", "main", Maps.transformValues(edits, content -> ""));
        }
        String tip = remote.resolveRevision("main");
        backup.restoreQueue();

        history.resolveChange("first");

        queue.assertFailed(
                "first", FailureReason.MERGE_CONFLICT, isRemoved ? "which a force-push removed" : "as change second");
        assertThat(remote.resolveRevision("main")).isEqualTo(tip);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void landsRemovedDirectPushOnlyIfItWasSubmittedAfterItsRemoval(boolean isSubmittedAfter) throws IOException {
        String oldTip = remote.resolveRevision("main");
        String commit = history.pushCommit("direct", "main", FEATURE);
        if (isSubmittedAfter) {
            history.moveMainline(commit);
            history.moveMainline(oldTip);
        }
        history.branches.submitBranch("direct");
        LandingFixture.Backup backup = queue.createBackup();
        if (!isSubmittedAfter) {
            history.moveMainline(commit);
            history.moveMainline(oldTip);
        }
        backup.restoreQueue();

        history.resolveChange("direct");

        if (isSubmittedAfter) {
            queue.assertLanded("direct");
        } else {
            queue.assertFailed("direct", FailureReason.MERGE_CONFLICT, commit + ", which a force-push removed");
        }
    }

    @Test
    void landsRemovedDirectPushAgainAfterTheRevertOfItsLanding() throws IOException {
        String oldTip = remote.resolveRevision("main");
        history.moveMainline(history.pushCommit("direct", "main", FEATURE));
        history.moveMainline(oldTip);
        history.branches.submitBranch("direct");
        history.landBranch("direct");
        history.pushCommit("main", "main", Map.of("x/feature", ""));

        history.branches.submitBranch("direct", new ChangeId("again"));
        history.resolveChange("again");

        queue.assertLanded("direct", "again");
    }

    @Test
    void followsForcePushWhoseRecordExceedsMessageLimitOfHook() throws IOException {
        String oldTip = remote.resolveRevision("main");
        LandingFixture.Backup backup = queue.createBackup();
        List<String> ids = List.of("first", "second", "third");
        for (String id : ids) {
            history.landNewBranch(id, oldTip, Map.of("x/" + id, "1"));
        }
        remote.installHook("update", """
                for commit in $(git rev-list $3 --not --all); do
                  [ $(git log -1 --format=%B $commit | wc -c) -le 200 ] || { echo 'the message is too long'; exit 1; }
                done
                """);

        history.moveMainline(oldTip);

        assertThat(queue.getMainline().getCommit()).isEqualTo(oldTip);
        backup.restoreQueue();
        for (String id : ids) {
            assertThatThrownBy(() -> history.branches.submitBranch(id))
                    .hasMessageContaining("of change " + id + ", which a force-push removed");
        }
    }

    @Test
    void failsRestoredChangeWhoseLandingForcePushRemoved() throws IOException {
        String oldTip = remote.resolveRevision("main");
        history.pushCommit("leak", history.pushCommit("leak", "main", FEATURE), CHILD);
        history.branches.submitBranch("leak", new ChangeId("add a secret"));
        LandingFixture.Backup backup = queue.createBackup();
        history.landBranch("add a secret");
        history.moveMainline(oldTip);
        backup.restoreQueue();

        history.resolveChange("add a secret");

        assertThat(remote.getRemoteGit()
                        .runCommand("log", "--all", "--format=%B")
                        .output()
                        .lines())
                .as("a hook may limit the length of a line")
                .allMatch(line -> line.length() <= 72);
        queue.assertFailed("add a secret", FailureReason.MERGE_CONFLICT, "which a force-push removed");
        assertThat(remote.resolveRevision("main")).isEqualTo(oldTip);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"before the backup", "pushed after the backup", "landed after the backup", "after the restore"})
    void repeatedChildUndoesOnlyRevertThatQueueHasSeen(String revert) throws IOException {
        Map<String, String> deletion = Map.of("x/feature", "");
        history.landNewBranch("parent", "main", FEATURE);
        history.pushCommit("child", "parent", CHILD);
        if (revert.equals("before the backup")) {
            history.pushCommit("main", "main", deletion);
        }
        LandingFixture.Backup backup = queue.createBackup();
        switch (revert) {
            case "pushed after the backup" -> history.pushCommit("main", "main", deletion);
            case "landed after the backup" -> history.landNewBranch("revert", "main", deletion);
            case "before the backup" -> history.pushCommit("main", "main", Map.of("z/other", "1"));
            default -> {}
        }
        backup.restoreQueue();
        history.recordMainline();
        if (revert.equals("after the restore")) {
            history.pushCommit("main", "main", deletion);
        }

        if (revert.endsWith("after the backup")) {
            assertThatThrownBy(() -> history.branches.submitBranch("child"))
                    .hasMessageContainingAll("contains the reverted commit", remote.resolveRevision("main"));
        } else {
            assertThat(history.landBranch("child")).containsOnlyKeys("x/feature", "y/child");
        }
    }

    private void landChange(String id, boolean oldRelease) throws IOException {
        if (oldRelease) {
            history.landAsOldRelease(id);
        } else {
            history.landBranch(id);
        }
    }

    private void pruneBranch(String branch) throws IOException {
        Git git = remote.getRemoteGit();
        String deletions = git.runCommand(
                        "for-each-ref", "--format=delete %(refname)", CommitPins.PREFIX, "refs/heads/" + branch)
                .output();
        git.runWithInput(deletions, "update-ref", "--stdin");
        git.runCommand("gc", "--quiet", "--prune=now");
    }
}
