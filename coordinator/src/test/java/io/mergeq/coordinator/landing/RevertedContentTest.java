package io.mergeq.coordinator.landing;

import static io.mergeq.coordinator.landing.OwnDiffFixture.createText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.Submission;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.VerdictRules;
import io.mergeq.git.Git;
import io.mergeq.git.GitChange;
import io.mergeq.git.GitChangeProto;
import io.mergeq.git.Mirror;
import io.mergeq.git.QueueRefs;
import io.mergeq.git.history.MoveRecords;
import io.mergeq.git.submission.DefaultBranch;
import io.mergeq.git.submission.OtherQueues;
import io.mergeq.git.targets.TargetAnalyzer;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Content that a revert or a force-push removed returns only with a branch that is submitted afterwards. */
class RevertedContentTest {
    private static final Map<String, String> FEATURE = Map.of("x/feature", createText("feature"));
    private static final Map<String, String> CHILD = Map.of("y/child", "child\n");

    private final LandingFixture queue;
    private final OwnDiffFixture history;
    private final TestRemote remote;

    RevertedContentTest(@TempDir Path directory) throws IOException {
        queue = new LandingFixture(directory);
        history = new OwnDiffFixture(queue);
        remote = queue.remote;
    }

    @Test
    void stacksChildOnResubmittedParent() throws IOException {
        String parent = history.landNewBranch("parent", "main", FEATURE);
        history.pushCommit("main", "main", Map.of("x/feature", ""));
        remote.getRemoteGit().runCommand("branch", "again", parent);
        history.branches.submitBranch("again");
        history.branches.submitNewBranch("child", parent, CHILD);

        queue.cancelChange("again");

        queue.assertFailed("child", FailureReason.PARENT_NOT_LANDED, "again");
    }

    @Test
    void landsOnlyNewCommitsAfterRevertOfRevert() throws IOException {
        Map<String, String> files = Map.of("x/a", "a", "x/b", "b");
        history.landNewBranch("parent", "main", files);
        history.pushCommit("main", "main", Map.of("x/a", "", "x/b", ""));
        history.pushCommit("main", "main", files);
        history.pushCommit("child", "parent", CHILD);

        assertThat(history.landBranch("child")).isEqualTo(CHILD);
    }

    @Test
    void landsOnlyNewCommitsAfterRevertOfRevertWithFix() throws IOException {
        history.landNewBranch("parent", "main", FEATURE);
        String revert = history.pushCommit("main", "main", Map.of("x/feature", ""));
        history.pushCommit("main", "main", Map.of("x/feature", "fixed"), "This reverts commit " + revert + ".");
        history.pushCommit("child", "parent", CHILD);

        assertThat(history.landBranch("child")).isEqualTo(CHILD);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsChangeOfRelease04WithRevertedBase(boolean hasLanded) throws IOException {
        String parent = history.landNewBranch("parent", "main", FEATURE);
        GitChangeProto.GitChange.Builder payload =
                remote.createBranch("again", parent, Map.of("x/fix", "1")).toProto();
        payload.addSquashedBasesBuilder().setCommit(parent).setMainlineCommit(remote.resolveRevision("main"));
        payload.getAnalysisBuilder().addOwnCommits(payload.getCommit());
        history.pushCommit("main", "main", Map.of("x/feature", ""));
        ChangeSpec spec = new ChangeSpec(new ChangeId("again"), "ada", "", List.of("x"), 1, null);
        queue.applyCommand(
                new Command.SubmitChange(new Submission(spec, GitChange.createPayload(payload.build()), "ada", "")));

        if (hasLanded) {
            history.pushCommit(
                    "main",
                    "main",
                    Map.of("x/feature", createText("feature"), "x/fix", "1"),
                    "Again\n\nMergeq-Change-Id: again");
            history.pushCommit("main", "main", Map.of("x/feature", "edited"));
            history.pushCommit("child", parent, CHILD);
            assertThat(history.landBranch("child")).isEqualTo(CHILD);
        } else {
            history.resolveChange("again");
            queue.assertFailed("again", FailureReason.MERGE_CONFLICT, "which was reverted");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"first\nsecond\n", "first\n"})
    void checksLinesOfRevertOfRevertThatConflicted(String restoredLines) throws IOException {
        history.pushCommit("main", "main", Map.of("x/log", "1\n"));
        history.landNewBranch("parent", "main", Map.of("x/log", "1\nfirst\nsecond\n"));
        String revert = history.pushCommit("main", "main", Map.of("x/log", "1\n"));
        history.pushCommit("main", "main", Map.of("x/log", "1\nother\n"));
        history.pushCommit(
                "main", "main", Map.of("x/log", "1\nother\n" + restoredLines), "This reverts commit " + revert + ".");
        history.pushCommit("child", "parent", CHILD);

        if (restoredLines.contains("second")) {
            assertThat(history.landBranch("child")).isEqualTo(CHILD);
        } else {
            assertThatThrownBy(() -> history.branches.submitBranch("child")).hasMessageContaining(revert);
        }
    }

    @Test
    void landsCommitThatQueueOfAnotherRepositoryLanded() throws IOException {
        remote.checkOutRevision("main");
        remote.writeFiles(FEATURE);
        Git git = remote.getCloneGit()
                .withVariable("GIT_COMMITTER_NAME", "mergeq")
                .withVariable("GIT_COMMITTER_EMAIL", "mergeq@localhost");
        git.runCommand("add", "--all");
        git.runCommand("commit", "--message=Fix\n\nMergeq-Change-Id: upstream");
        remote.commitAndPush("import", "Import");

        assertThat(history.landBranch("import")).isEqualTo(FEATURE);
    }

    @Test
    void refusesBranchAfterPartialRevertOfRevert() throws IOException {
        history.landNewBranch("parent", "main", Map.of("x/a", "a", "x/b", "b"));
        String revert = history.pushCommit("main", "main", Map.of("x/a", "", "x/b", ""));
        history.pushCommit("main", "main", Map.of("x/a", "a"), "This reverts commit " + revert + ".");

        assertThatThrownBy(() -> history.branches.submitNewBranch("child", "parent", CHILD))
                .hasMessageContainingAll(revert, "is not its exact revert");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesBranchAfterRevertOfRevertThatRestoresSomeLines(boolean namesRevert) throws IOException {
        String text = createText("key");
        history.pushCommit("main", "main", Map.of("x/settings", text));
        history.landNewBranch("parent", "main", Map.of("x/settings", "first\n" + text + "last\n"));
        String revert = history.pushCommit("main", "main", Map.of("x/settings", text));
        String partial = history.pushCommit(
                "main",
                "main",
                Map.of("x/settings", "first\n" + text),
                namesRevert ? "This reverts commit " + revert + "." : "Restore");

        assertThatThrownBy(() -> history.branches.submitNewBranch("child", "parent", CHILD))
                .hasMessageContainingAll(partial, "x/settings", "rebase");
    }

    @ParameterizedTest
    @ValueSource(strings = {"fewer files", "more files", "binary file", "renamed copy"})
    void refusesChildOfRevertedParentThatLandedAgainWith(String variant) throws IOException {
        String text = variant.equals("binary file") ? "\0binary" : createText("feature");
        String parent = history.landNewBranch("parent", "main", Map.of("x/feature", text, "x/debug", "1"));
        history.pushCommit("main", "main", Map.of("x/feature", "", "x/debug", ""));
        switch (variant) {
            case "more files" ->
                history.pushCommit("second", "main", Map.of("x/feature", text, "x/debug", "1", "x/fix", "1"));
            case "renamed copy" -> {
                history.pushCommit("second", "main", Map.of("x/renamed", text));
                remote.getCloneGit().runCommand("commit", "--amend", "--reuse-message=" + parent);
                remote.commitAndPush("second", "Fix");
            }
            default -> history.pushCommit("second", "main", Map.of("x/feature", text));
        }
        history.landBranch("second");
        String landing = remote.resolveRevision("main");

        assertThatThrownBy(() -> history.branches.submitNewBranch("child", "parent", CHILD))
                .hasMessageContainingAll(parent, landing, "x/debug", "rebase");
        assertThat(history.landRepairedBranch("child", history.submitRefusedBranch("child"), 1))
                .isEqualTo(CHILD);
    }

    @Test
    void failsPendingChildIfItsRevertedParentLandsAgainAsOtherCommits() throws IOException {
        history.landNewBranch("parent", "main", Map.of("x/feature", "1", "x/debug", "1"));
        history.pushCommit("main", "main", Map.of("x/feature", "", "x/debug", ""));
        history.branches.submitNewBranch("child", "parent", CHILD);
        history.pushCommit("main", "main", Map.of("x/feature", "1"));

        history.resolveChange("child");

        queue.assertFailed("child", FailureReason.MERGE_CONFLICT, "has applied again");
        assertThat(history.landRepairedBranch("child", history.getFailureMessage("child"), 0))
                .containsOnlyKeys("x/debug", "y/child");
    }

    @ParameterizedTest
    @ValueSource(strings = {"edit of the same file", "reverted reapplication"})
    void landsRevertedParentAgainAfter(String event) throws IOException {
        String text = createText("key");
        history.pushCommit("main", "main", Map.of("x/settings", text));
        history.landNewBranch("parent", "main", Map.of("x/settings", "return;\n" + text, "x/feature", "1"));
        history.pushCommit("main", "main", Map.of("x/settings", text, "x/feature", ""));
        if (event.equals("reverted reapplication")) {
            history.pushCommit("main", "main", Map.of("x/feature", "1"));
            history.pushCommit("main", "main", Map.of("x/feature", ""));
        } else {
            history.pushCommit("main", "main", Map.of("x/settings", text + "other {\nreturn;\n}\n"));
        }
        history.pushCommit("child", "parent", CHILD);

        assertThat(history.landBranch("child")).containsOnlyKeys("x/settings", "x/feature", "y/child");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void checksMergesOfRevertAndOfItsRevert(boolean childDeletesFile) throws IOException {
        Map<String, String> files = Map.of("x/feature", createText("feature"), "x/debug", "1");
        history.landNewBranch("parent", "main", files);
        history.pushCommit("child", "parent", childDeletesFile ? Map.of("x/debug", "") : CHILD);
        history.pushCommit("main", "main", Maps.transformValues(files, text -> ""));
        history.pushMerge("child", "child", "main");
        history.pushCommit("main", "main", files);
        String merge = history.pushMerge("child", "child", "main");

        if (childDeletesFile) {
            assertThatThrownBy(() -> history.branches.submitBranch("child")).hasMessageContainingAll(merge, "x/debug");
        } else {
            assertThat(history.landBranch("child")).isEqualTo(CHILD);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"recorded", "unrecorded", "followed by landings"})
    void refusesChildOfSquashedParentThatForcePushRemoved(String forcePush) throws IOException {
        history.landNewBranch("earlier", "main", Map.of("z/earlier", "1"));
        String oldTip = remote.resolveRevision("main");
        String parent = history.landNewBranch("leak", "main", FEATURE);
        history.pushCommit("child", "leak", CHILD);
        remote.getRemoteGit().runCommand("update-ref", "refs/heads/main", oldTip);
        if (!forcePush.equals("unrecorded")) {
            history.recordMainline();
        }
        if (forcePush.equals("followed by landings")) {
            history.landNewBranch("later", "main", Map.of("z/later", "1"));
            history.pushMerge("child", "child", "main");
        }

        assertThatThrownBy(() -> history.branches.submitBranch("child"))
                .hasMessageContainingAll(parent, "of change leak, which a force-push removed", "x/feature");
        assertThat(history.landRepairedBranch("child", history.submitRefusedBranch("child"), 0))
                .isEqualTo(CHILD);
    }

    @ParameterizedTest
    @ValueSource(strings = {"recorded", "unrecorded", "followed by another", "pruned", "merge commits"})
    void refusesBranchOfDirectPushThatForcePushRemoved(String forcePush) throws IOException {
        if (forcePush.equals("merge commits")) {
            history.enableMergeCommits();
        }
        history.landNewBranch("earlier", "main", Map.of("z/earlier", "1"));
        String oldTip = remote.resolveRevision("main");
        String secret = history.pushCommit("main", "main", FEATURE);
        remote.getRemoteGit().runCommand("update-ref", "refs/heads/main", oldTip);
        if (forcePush.equals("pruned")) {
            remote.getRemoteGit().runCommand("gc", "--quiet", "--prune=now");
            queue.replaceLeader();
        }
        if (!forcePush.equals("unrecorded")) {
            history.recordMainline();
        }
        if (forcePush.equals("followed by another")) {
            history.pushCommit("main", "main", Map.of("z/other", "1"));
            history.moveMainline(oldTip);
        }
        remote.getCloneGit().runCommand("push", remote.getUrl(), secret + ":refs/heads/work");
        history.pushCommit("work", "work", CHILD);

        assertThatThrownBy(() -> history.branches.submitBranch("work"))
                .hasMessageContainingAll(secret, "which a force-push removed", "x/feature");
        assertThat(history.landRepairedBranch("work", history.submitRefusedBranch("work"), 0))
                .isEqualTo(CHILD);
    }

    @Test
    void landsAccidentalPushThatItsAuthorSubmits() throws IOException {
        String oldTip = remote.resolveRevision("main");
        history.moveMainline(history.pushCommit("work", "main", FEATURE));
        history.moveMainline(oldTip);
        history.branches.submitBranch("work");
        history.pushCommit("work", "work", CHILD);

        history.branches.submitBranch("work", new ChangeId("second"));

        assertThat(history.landBranch("second")).containsOnlyKeys("x/feature", "y/child");
    }

    @Test
    void refusesRemovedPushAboveRemovedPushOfAnotherAuthor() throws IOException {
        String oldTip = remote.resolveRevision("main");
        String secret = history.pushCommit("main", "main", FEATURE);
        remote.writeFiles(CHILD);
        remote.getCloneGit().runCommand("add", "--all");
        remote.getCloneGit().runCommand("commit", "--message=Work", "--author=Other <other@example.com>");
        remote.getCloneGit().runCommand("push", remote.getUrl(), "HEAD:refs/heads/work");
        history.moveMainline(remote.resolveRevision("work"));
        history.moveMainline(oldTip);

        assertThatThrownBy(() -> history.branches.submitBranch("work")).hasMessageContaining(secret);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesCommitThatAForcePushRemovedFromAnotherQueuesBranch(boolean isPending) throws IOException {
        String secret = history.pushCommit("work", "main", FEATURE);
        history.pushCommit("work", "work", CHILD);
        if (isPending) {
            history.branches.submitBranch("work");
        }

        recordRemovalFromRelease(secret, List.of());

        if (isPending) {
            history.resolveChange("work");
        }
        assertThat(isPending ? history.getFailureMessage("work") : history.submitRefusedBranch("work"))
                .contains(secret, "force-push");
    }

    @Test
    void landsUnchangedBranchWhoseMergeCommitWasRemovedFromAnotherBranch() throws IOException {
        String head = history.pushCommit("work", "main", FEATURE);
        history.branches.submitBranch("work");
        remote.checkOutRevision("main");
        remote.getCloneGit().runCommand("merge", "--no-ff", "--no-commit", head);
        String merge = remote.commitAndPush("wrong", "Merge\n\nMergeq-Commit: " + head + "\nMergeq-Change-Id: other");

        recordRemovalFromRelease(merge, List.of());

        assertThat(history.landBranch("work")).isEqualTo(FEATURE);
    }

    @Test
    void landsCommitThatWasRemovedFromOneBranchAndIsStillOnAnother() throws IOException {
        String commit = history.pushCommit("work", "main", FEATURE);
        history.pushCommit("work", "work", CHILD);

        recordRemovalFromRelease(commit, List.of(commit));

        assertThat(history.landBranch("work")).containsAllEntriesOf(FEATURE);
    }

    /** This queue stands for a release branch's. Until the queue of {@code trunk} records the force-push, it may be a rollback. */
    @Test
    void failsPendingChangeWhoseSquashedCommitWasRemovedFromTheDefaultBranch() throws IOException {
        String secret = history.pushCommit("work", "main", FEATURE);
        history.pushCommit("work", "work", CHILD);
        history.branches.submitBranch("work");
        String squash = history.pushCommit(
                "trunk", "main", FEATURE, "Squash\n\nMergeq-Commit: " + secret + "\nMergeq-Change-Id: other");
        remote.getRemoteGit().runCommand("update-ref", "refs/heads/trunk", "main");
        queue.otherQueues = new OtherQueues(
                Optional.of(new DefaultBranch(new QueueRefs("trunk", false), squash, false)), List.of(squash), false);

        queue.runBuilds("work");
        for (int count = 0; count < 10; count++) {
            queue.runStep();
            queue.advanceLanderClock(Duration.ofMinutes(10));
        }
        assertThat(queue.getChange("work")).isNotNull();
        assertThat(queue.getMainline().getRemoteError()).contains(squash);

        Mirror trunk = queue.openMirror().withRefs(new QueueRefs("trunk", false));
        String tip = trunk.fetchMainline();
        new MoveRecords(trunk).recordRemovedCommits(squash, tip);
        queue.otherQueues =
                new OtherQueues(Optional.of(new DefaultBranch(trunk.getRefs(), tip, true)), List.of(tip), false);
        history.resolveChange("work");

        assertThat(history.getFailureMessage("work")).contains(squash, "force-push");
    }

    @Test
    void restoredQueueAcceptsALandingOfAnotherQueuesBranch() throws IOException {
        history.landNewBranch("fix", "main", FEATURE);
        String landing = remote.resolveRevision("main");
        remote.checkOutRevision("main~");
        remote.writeFiles(CHILD);
        remote.commitAndPush("release", "Fix");
        String text = remote.getRemoteGit()
                .runCommand("cat-file", "commit", landing)
                .output()
                .replaceFirst("tree \\w+", "tree " + remote.resolveRevision("release^{tree}"))
                .replaceAll("Mergeq-Commit: .*\n", "")
                .replace("Change-Id: fix", "Change-Id: other");
        String otherLanding = remote.getRemoteGit()
                .runWithInput(text, "hash-object", "-t", "commit", "-w", "--stdin")
                .getFirstLine();
        remote.getRemoteGit().runCommand("update-ref", "refs/heads/release", otherLanding);
        history.pushMerge("merge", "main", "release");
        queue.createBackup().restoreQueue();
        history.branches = new BranchFixture(queue);
        queue.otherQueues = new OtherQueues(Optional.empty(), List.of(otherLanding), true);

        assertThat(history.landBranch("merge")).isEqualTo(CHILD);
    }

    private void recordRemovalFromRelease(String commit, List<String> otherTips) throws IOException {
        remote.getRemoteGit().runCommand("branch", "release", "main");
        Mirror release = queue.openMirror().withRefs(new QueueRefs("release", /* usesDefaultNames= */ false));
        new MoveRecords(release).recordRemovedCommits(commit, release.fetchMainline());
        queue.otherQueues = new OtherQueues(Optional.empty(), otherTips, true);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void refusesChildOfRevertedDirectPush(int commandIndex) throws IOException {
        String pushed = history.pushCommit("main", "main", FEATURE);
        history.pushCommit("child", pushed, CHILD);
        history.pushCommit("main", "main", Map.of("x/feature", ""), "This reverts commit " + pushed + ".");

        String refusal = history.submitRefusedBranch("child");

        assertThat(refusal).contains(pushed, "x/feature");
        assertThat(history.landRepairedBranch("child", refusal, commandIndex).keySet())
                .isEqualTo(commandIndex == 0 ? Sets.union(FEATURE.keySet(), CHILD.keySet()) : CHILD.keySet());
    }

    @Test
    void landsBranchThatAnotherAuthorStartedAtARevertedDirectPush() throws IOException {
        String pushed = history.pushCommit("main", "main", FEATURE);
        history.pushCommit("draft", pushed, CHILD);
        remote.getCloneGit().runCommand("commit", "--amend", "--no-edit", "--author=Mei <mei@example.com>");
        remote.getCloneGit().runCommand("push", remote.getUrl(), "HEAD:refs/heads/child");
        history.pushCommit("main", "main", Map.of("x/feature", ""), "This reverts commit " + pushed + ".");

        assertThat(history.landBranch("child")).isEqualTo(CHILD);
    }

    /** No fix exists: see "Undecidable" in journal/landed-content.md. */
    @Test
    void omitsDirectPushThatWasRemovedBeforeAnyPoll() throws IOException {
        String oldTip = remote.resolveRevision("main");
        remote.getRemoteGit().runCommand("update-ref", "refs/heads/main", history.pushCommit("work", "main", FEATURE));
        history.pushCommit("work", "work", CHILD);
        history.moveMainline(oldTip);

        Map<String, String> edits = history.landBranch("work");

        assertThatThrownBy(() -> assertThat(edits).isEqualTo(CHILD))
                .as("expected to fail")
                .isInstanceOf(AssertionError.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsChildThatIsSubmittedWhileItsParentConflictsWithForcePush(boolean parentMerges) throws IOException {
        String oldTip = remote.resolveRevision("main");
        history.landNewBranch("removed", "main", Map.of("x/removed", "1"));
        String removedTip = remote.resolveRevision("main");
        history.branches.submitNewBranch(
                "parent", parentMerges ? "removed" : "main", Map.of(parentMerges ? "x/parent" : "x/removed", "2"));
        history.moveMainline(oldTip);
        Map<String, String> edits = Map.of("x/removed", "3", "y/child", "1");

        history.branches.submitNewBranch("child", "parent", edits);

        assertThat(queue.getChange("child").getHoldReason()).isEqualTo(HoldReason.PARENT_HELD);
        history.moveMainline(removedTip);
        history.landBranch("parent");
        assertThat(history.landBranch("child")).isEqualTo(edits);
        queue.assertLandedAsBuilt("child");
    }

    @Test
    void landsRemovedStackThatIsSubmittedAgain() throws IOException {
        String oldTip = remote.resolveRevision("main");
        history.landNewBranch("parent", "main", FEATURE);
        history.landNewBranch("child", "parent", CHILD);
        history.moveMainline(oldTip);
        remote.getRemoteGit().runCommand("branch", "parent2", "parent");
        remote.getRemoteGit().runCommand("branch", "child2", "child");
        history.branches.submitBranch("parent2");
        history.branches.submitBranch("child2");

        assertThat(history.landBranch("parent2")).isEqualTo(FEATURE);
        assertThat(history.landBranch("child2")).isEqualTo(CHILD);
    }

    @Test
    void refusesBranchAfterPartialRevertThatNamesItsLanding() throws IOException {
        history.landNewBranch("parent", "main", Map.of("x/a", "a", "x/b", "b"));
        String revert = history.pushCommit(
                "main", "main", Map.of("x/a", ""), "This reverts commit " + remote.resolveRevision("main") + ".");

        assertThatThrownBy(() -> history.branches.submitNewBranch("child", "parent", CHILD))
                .hasMessageContainingAll(revert, "is not its exact revert");
    }

    @Test
    void repairsBranchWhoseRevertedCommitsIncludeAnEditedMergeBelowALandedChange() throws IOException {
        history.pushCommit("parent", "main", FEATURE);
        history.pushCommit("main", "main", Map.of("z/other", "1"));
        remote.checkOutRevision("parent");
        remote.getCloneGit().runCommand("merge", "--no-ff", "--no-commit", remote.resolveRevision("main"));
        remote.writeFiles(Map.of("x/edit", "1"));
        String merge = remote.commitAndPush("parent", "Merge");
        history.landBranch("parent");
        history.landNewBranch("child", "parent", CHILD);
        history.pushCommit("main", "main", Map.of("x/feature", "", "x/edit", ""));
        history.pushCommit("next", "child", Map.of("z/next", "1"));

        String message = history.submitRefusedBranch("next");

        assertThat(message).contains("cannot be separated", "git show --remerge-diff " + merge.substring(0, 12));
        assertThat(history.landRepairedBranch("next", message, 0)).containsOnlyKeys("x/feature", "z/next");
    }

    @Test
    void namesRebaseThatKeepsRevertedCommitsAfterConflict() throws IOException {
        history.landNewBranch("feature", "main", FEATURE);
        history.pushCommit("main", "main", Map.of("x/feature", ""));
        history.pushCommit("main", "main", Map.of("y/child", "other\n"));
        history.branches.submitNewBranch("again", "feature", CHILD);
        queue.assertFailed("again", FailureReason.MERGE_CONFLICT, "y/child");

        // The option resolves the conflict.
        String message = history.getFailureMessage("again").replace("git rebase", "git rebase -Xtheirs");

        assertThat(history.landRepairedBranch("again", message, 0)).containsOnlyKeys("x/feature", "y/child");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void repairsChildThatWasPendingAtExactRevert(int commandIndex) throws IOException {
        history.landNewBranch("parent", "main", FEATURE);
        history.branches.submitNewBranch("child", "parent", CHILD);
        history.pushCommit("main", "main", Map.of("x/feature", ""));
        history.resolveChange("child");

        assertThat(history.landRepairedBranch("child", history.getFailureMessage("child"), commandIndex))
                .containsOnlyKeys(commandIndex == 0 ? List.of("x/feature", "y/child") : List.of("y/child"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void landsRevertedChangesOfLandedStackAgain(boolean revertsBoth) throws IOException {
        history.pushCommit("parent", "main", FEATURE);
        history.pushCommit("main", "main", Map.of("z/other", "1"));
        history.pushMerge("parent", "parent", "main");
        history.landBranch("parent");
        history.landNewBranch("child", "parent", CHILD);
        Map<String, String> expectedEdits = new HashMap<>(FEATURE);
        String message = "This reverts commit " + remote.resolveRevision("main^") + ".";
        if (revertsBoth) {
            expectedEdits.putAll(CHILD);
            message += "\nThis reverts commit " + remote.resolveRevision("main") + ".";
        }
        history.pushCommit("main", "main", Maps.transformValues(expectedEdits, text -> ""), message);
        remote.getRemoteGit().runCommand("branch", "again", "child");

        assertThat(history.landBranch("again")).isEqualTo(expectedEdits);
        history.pushCommit("next", "child", Map.of("z/next", "1"));
        assertThat(history.landBranch("next")).isEqualTo(Map.of("z/next", "1"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void landsParentAgainAfterChildThatMergedItsRevert(boolean childLandsTwice) throws IOException {
        history.landNewBranch("parent", "main", FEATURE);
        history.pushCommit("child", "parent", CHILD);
        history.pushMerge("child", "child", "main");
        if (childLandsTwice) {
            history.landBranch("child");
        }
        history.pushCommit("main", "main", Map.of("x/feature", ""));
        history.pushMerge("child", "child", "main");
        history.landNewBranch("continued", "child", Map.of("z/more", "1"));
        history.pushCommit("again", "parent", Map.of("x/fix", "1"));

        assertThat(history.landBranch("again")).containsOnlyKeys("x/feature", "x/fix");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void landsChildThatMergedLandingAndRevertAtOnce(boolean parentLandsAgain) throws IOException {
        history.landNewBranch("parent", "main", FEATURE);
        history.pushCommit("child", "parent", CHILD);
        if (!parentLandsAgain) {
            history.landBranch("child");
        }
        history.pushCommit("main", "main", Map.of("x/feature", ""));
        history.pushMerge("merged", "child", "main");
        if (parentLandsAgain) {
            history.landNewBranch("again", "parent", Map.of("x/feature", "fixed"));
        }

        assertThat(history.landBranch("merged")).isEqualTo(parentLandsAgain ? CHILD : FEATURE);
    }

    @Test
    void acceptsRevertThatAlsoRevertsCommitBeforeForkPoint() throws IOException {
        history.landNewBranch("first", "main", CHILD);
        history.landNewBranch("second", "main", FEATURE);
        String message = "This reverts commit " + remote.resolveRevision("main^") + ".\nThis reverts commit "
                + remote.resolveRevision("main") + ".\nThis reverts commit " + "1".repeat(40);
        history.pushCommit("main", "main", Map.of("x/feature", "", "y/child", ""), message);
        remote.getRemoteGit().runCommand("branch", "again", "second");

        assertThat(history.landBranch("again")).isEqualTo(FEATURE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuedBranchOmitsCommitThatForcePushRemoved(boolean parentIsPending) throws IOException {
        String oldTip = remote.resolveRevision("main");
        history.pushCommit("main", "main", Map.of("x/secret", "1"));
        history.branches.submitNewBranch("parent", "main", Map.of("z/parent", "1"));
        history.moveMainline(oldTip);
        history.pushCommit("child", "parent", CHILD);
        if (parentIsPending) {
            history.branches.submitBranch("child");
        }
        history.landBranch("parent");

        assertThat(history.landBranch("child")).isEqualTo(CHILD);
    }

    @Test
    void supersedingChangeOmitsCommitThatForcePushRemoved() throws IOException {
        String oldTip = remote.resolveRevision("main");
        history.landNewBranch("leak", "main", FEATURE);
        history.branches.submitNewBranch("work", "main", CHILD);
        history.moveMainline(oldTip);
        for (String id : List.of("second", "third")) {
            history.pushCommit("work", "work", Map.of("z/" + id, "1"));
            history.branches.submitBranch("work", new ChangeId(id));
        }

        assertThat(history.landBranch("third")).containsOnlyKeys("y/child", "z/second", "z/third");
    }

    @Test
    void buildsChangeAgainIfOnePushAddsAndRevertsItsFirstCommit() throws IOException {
        String first = history.pushCommit("work", "main", FEATURE);
        history.branches.submitNewBranch("work", first, CHILD);
        queue.runBuilds("work");

        history.moveMainline(history.pushCommit("revert", first, Map.of("x/feature", "")));

        queue.assertLanded();
        assertThat(VerdictRules.findEligiblePass(queue.getChange("work"))).isNull();
    }

    @Test
    void buildsChildAgainIfOnePushAddsAndRevertsItsParent() throws IOException {
        history.branches.submitNewBranch("parent", "main", FEATURE);
        history.branches.submitNewBranch("child", "parent", CHILD);
        queue.runBuilds("child");

        history.moveMainline(history.pushCommit("revert", "parent", Map.of("x/feature", "")));

        assertThat(queue.getVerdict("parent")).isInstanceOf(Verdict.Landed.class);
        assertThat(VerdictRules.findEligiblePass(queue.getChange("child"))).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsChangeWhoseParentForcePushRemoved(boolean mergesCommits) throws IOException {
        if (mergesCommits) {
            history.enableMergeCommits();
        }
        String oldTip = remote.resolveRevision("main");
        history.landNewBranch("leak", "main", FEATURE);
        String removedTip = remote.resolveRevision("main");
        history.branches.submitNewBranch("child", mergesCommits ? "main" : "leak", CHILD);

        history.moveMainline(oldTip);

        assertThat(queue.getChange("child").getHoldReason()).isEqualTo(HoldReason.REWRITE_CONFLICT);
        history.moveMainline(removedTip);
        assertThat(history.landBranch("child")).isEqualTo(CHILD);
    }

    @Test
    void landingIsNoDirectPushWhileRewriteConflictIsHeldWithoutTargetsFile() throws IOException {
        String oldTip = history.pushCommit("main", "main", Map.of(TargetAnalyzer.TARGETS_FILE, ""));
        history.landNewBranch("leak", "main", FEATURE);
        history.branches.submitNewBranch("held", "leak", CHILD);
        history.moveMainline(oldTip);
        history.branches.submitNewBranch("first", "main", Map.of("z/first", "1"));
        queue.runBuilds("first");

        queue.runLander();

        assertThat(remote.listLandedChangeIds()).containsExactly("first");
        assertThat(queue.getChange("held").getHoldReason()).isEqualTo(HoldReason.REWRITE_CONFLICT);
        assertThat(queue.getMainline().isVerified()).isTrue();
    }

    @Test
    void holdsStackChildThatEditsRemovedFileAndFileOfItsParent() throws IOException {
        String oldTip = remote.resolveRevision("main");
        history.pushCommit("main", "main", Map.of("x/removed", "1"));
        history.branches.submitNewBranch("parent", "main", Map.of("x/parent", "1"));
        Map<String, String> edits = Map.of("x/removed", "2", "x/parent", "2");
        history.branches.submitNewBranch("child", "parent", edits);

        history.moveMainline(oldTip);

        assertThat(queue.getChange("child").getHoldReason()).isEqualTo(HoldReason.REWRITE_CONFLICT);
        history.pushCommit("main", "main", Map.of("x/removed", "1"));
        assertThat(queue.getChange("child").getHoldReason()).isNull();
        history.landBranch("parent");
        assertThat(history.landBranch("child")).isEqualTo(edits);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesBranchOfLandingThatForcePushRemoved(boolean mergesCommits) throws IOException {
        if (mergesCommits) {
            history.enableMergeCommits();
        }
        String oldTip = remote.resolveRevision("main");
        history.landNewBranch("leak", "main", FEATURE);
        history.pushCommit("unrelated", "main", CHILD);

        history.moveMainline(oldTip);

        assertThatThrownBy(() -> history.branches.submitBranch("unrelated"))
                .hasMessageContaining("of change leak, which a force-push removed");
    }

    @Test
    void landsChildAfterRewriteOfWholeHistory() throws IOException {
        history.landNewBranch("parent", "main", FEATURE);
        history.branches.submitNewBranch("child", "parent", CHILD);
        Git git = remote.getRemoteGit();
        String root = remote.resolveRevision("main~2");
        String tip = "";
        for (String commit : List.of(root, "main^", "main")) {
            String text = git.runCommand("cat-file", "commit", commit).output();
            tip = git.runWithInput(
                            text.replaceFirst("parent \\w{40}", "parent " + tip).replace("Initial", "Rewritten"),
                            "hash-object",
                            "-t",
                            "commit",
                            "-w",
                            "--stdin")
                    .getFirstLine();
        }

        history.moveMainline(tip);

        assertThat(history.landBranch("child")).isEqualTo(CHILD);
    }

    @Test
    void recognizesChildThatIsPushedWithPartOfItsParent() throws IOException {
        String first = history.pushCommit("parent", "main", FEATURE);
        history.branches.submitNewBranch("parent", first, Map.of("x/second", "2"));
        String child = history.branches.submitNewBranch("child", first, CHILD);

        history.moveMainline(child);

        assertThat(((Verdict.Landed) queue.getVerdict("child")).commit()).isEqualTo(child);
        assertThat(history.landBranch("parent")).isEqualTo(Map.of("x/second", "2"));
    }
}
