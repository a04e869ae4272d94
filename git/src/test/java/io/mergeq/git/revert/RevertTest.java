package io.mergeq.git.revert;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.git.ChangeApplier;
import io.mergeq.git.CommitOptions;
import io.mergeq.git.GitChange;
import io.mergeq.git.Mirror;
import io.mergeq.git.submission.AcceptedBranch;
import io.mergeq.git.targets.GraphEdit;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RevertTest {
    private static final String REF = "refs/heads/revert";

    private final TestRemote remote;
    private final Mirror mirror;
    private long timeS = 1_800_000_000;

    RevertTest(@TempDir Path directory) throws IOException {
        remote = new TestRemote(directory);
        mirror = Mirror.open(directory.resolve("mirror"), remote.getUrl());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void undoesOnlyItsMemberOfALanding(boolean mergesCommits) throws IOException {
        AcceptedBranch middle = createChange("middle", "main", "b", "c");
        List<String> commits = landChanges(
                mergesCommits, createChange("first", "main", "a"), middle, createChange("last", "main", "d"));

        Revert revert = computeRevert(middle, commits.get(1));

        assertThat(revert.revertedCommits()).containsExactly(commits.get(1));
        assertThat(listFiles(revert)).containsExactly("README", "a");
    }

    @Test
    void undoesEveryCommitOfAFastForward() throws IOException {
        AcceptedBranch change = createChange("change", "main", "a", "b");
        remote.getRemoteGit()
                .runCommand("update-ref", "refs/heads/main", change.change().commit());

        Revert revert = computeRevert(change, change.change().commit());

        assertThat(revert.revertedCommits())
                .containsExactly(remote.resolveRevision("main"), remote.resolveRevision("main^"));
        assertThat(listFiles(revert)).containsExactly("README");
    }

    @Test
    void undoesEveryCommitOfARebaseByTheHost() throws IOException {
        AcceptedBranch change = createChange("change", "main", "a", "b");
        remote.pushToMainline(Map.of("other", "text"));
        remote.pushToMainline(Map.of("a", "change"));
        String landedCommit = remote.pushToMainline(Map.of("b", "change"));

        Revert revert = computeRevert(change, landedCommit);

        assertThat(revert.revertedCommits()).containsExactly(landedCommit, remote.resolveRevision("main^"));
        assertThat(listFiles(revert)).containsExactly("README", "other");
    }

    @Test
    void keepsTheOtherChangeOfAPushedMerge() throws IOException {
        AcceptedBranch parent = createChange("parent", "main", "a");
        AcceptedBranch child = createChange("child", "parent", "b");
        remote.pushToMainline(Map.of("other", "text"));
        remote.getCloneGit().runCommand("merge", "--no-edit", child.change().commit());
        remote.getCloneGit().runCommand("push", remote.getUrl(), "HEAD:main");
        String merge = remote.resolveRevision("main");

        assertThat(listFiles(computeRevert(child, merge))).containsExactly("README", "a", "other");
        assertThat(listFiles(computeRevert(parent, merge))).containsExactly("README", "b", "other");
    }

    @Test
    void conflictNamesThePathsTheLaterEditsAndACommandThatWorks() throws IOException {
        AcceptedBranch change = createChange("change", "main", "a", "b");
        String landedCommit = landChanges(false, change).get(0);
        landChanges(false, createChange("later", "main", "a"), createChange("unrelated", "main", "c"));
        String pushedCommit = remote.pushToMainline(Map.of("a", "pushed"));

        assertThatThrownBy(() -> computeRevert(change, landedCommit))
                .isInstanceOf(RevertRefusedException.class)
                .hasMessageContaining("conflict in a (newest first: commit " + pushedCommit + ", change later);")
                .hasMessageContaining("git revert -m 1 " + landedCommit);
        assertThat(remote.getCloneGit()
                        .runUnchecked("", List.of("revert", "-m", "1", landedCommit))
                        .output())
                .contains("CONFLICT");
    }

    @Test
    void refusesAChangeThatWasRevertedWithOrWithoutAMessage() throws IOException {
        AcceptedBranch named = createChange("named", "main", "a");
        AcceptedBranch unnamed = createChange("unnamed", "main", "b");
        List<String> commits = landChanges(false, named, unnamed);
        remote.checkOutRevision("main");
        remote.getCloneGit().runCommand("revert", "--no-edit", commits.get(0));
        remote.getCloneGit().runCommand("rm", "b");
        remote.commitAndPush("main", "Delete b");

        assertThatThrownBy(() -> computeRevert(named, commits.get(0)))
                .hasMessageContaining("is already reverted by commit " + remote.resolveRevision("main^"));
        assertThatThrownBy(() -> computeRevert(unnamed, commits.get(1)))
                .hasMessageContaining("is already reverted by commit " + remote.resolveRevision("main"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void messageOfACommitThatDoesNotUndoTheWholeChangeIsNoRevert(boolean isPartial) throws IOException {
        AcceptedBranch change = createChange("change", "main", "a", "b");
        String landedCommit = landChanges(false, change).get(0);
        remote.checkOutRevision("main");
        remote.getCloneGit().runCommand("rm", isPartial ? "a" : "README");
        remote.commitAndPush("main", "Other\n\nThis reverts commit " + landedCommit + ".");

        assertThat(listFiles(computeRevert(change, landedCommit))).containsExactly("README");
    }

    /** A second revert would apply to the restored file. Only a revert of the revert makes its edits those of the change again. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void findsRevertsInMergeCommits(boolean revertsRevert) throws IOException {
        AcceptedBranch change = createChange("change", "main", "a");
        String landedCommit = landChanges(false, change).get(0);
        String revert = mergeRevert(landedCommit);
        if (revertsRevert) {
            mergeRevert(revert);
            assertThat(listFiles(computeRevert(change, landedCommit))).containsExactly("README");
        } else {
            remote.pushToMainline(Map.of("a", "change"));
            assertThatThrownBy(() -> computeRevert(change, landedCommit))
                    .hasMessageContaining("is already reverted by commit " + revert);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void revertsAChangeAfterAnAmendedRevertOfItsRevert(boolean omitsAll) throws IOException {
        AcceptedBranch change = createChange("change", "main", "a", "b");
        String landedCommit = landChanges(false, change).get(0);
        String revert = mergeRevert(landedCommit);
        remote.writeFiles(Map.of(omitsAll ? "other" : "a", "change"));
        remote.commitAndPush("main", "Reapply\n\nThis reverts commit " + revert + ".");

        if (omitsAll) {
            assertThatThrownBy(() -> computeRevert(change, landedCommit))
                    .hasMessageContaining("is already reverted by commit " + revert);
        } else {
            assertThat(listFiles(computeRevert(change, landedCommit))).containsExactly("README");
        }
    }

    @Test
    void pushReplacesACommitThatWasSquashed() throws IOException {
        AcceptedBranch change = createChange("change", "main", "a");
        Revert revert = computeRevert(change, landChanges(false, change).get(0));
        String first = pushRevert(revert, "ada");
        remote.checkOutRevision("main");
        remote.writeFiles(Map.of("other", "text"));
        remote.commitAndPush("main", "Squash\n\nMergeq-Commit: " + first + "\nMergeq-Change-Id: revert");
        mirror.fetchMainline();

        assertThat(pushRevert(revert, "ada")).isNotEqualTo(first);
    }

    /** Pushes a merge whose second parent reverts {@code commit}, and returns it. */
    private String mergeRevert(String commit) throws IOException {
        String tip = remote.checkOutRevision("main");
        remote.getCloneGit().runCommand("revert", "--no-edit", "-m", "1", commit);
        String branch = remote.getCloneGit().runCommand("rev-parse", "HEAD").getFirstLine();
        remote.getCloneGit().runCommand("checkout", "--detach", tip);
        remote.getCloneGit().runCommand("merge", "--no-ff", "--no-commit", branch);
        return remote.commitAndPush("main", "Merge a pull request");
    }

    @Test
    void refusesALandingThatAForcePushHasRemoved() throws IOException {
        AcceptedBranch change = createChange("change", "main", "a");
        String landedCommit = landChanges(false, change).get(0);
        remote.getRemoteGit().runCommand("update-ref", "refs/heads/main", "main^");

        assertThatThrownBy(() -> computeRevert(change, landedCommit)).hasMessageContaining("no longer has that commit");
    }

    @Test
    void pushKeepsAnEqualCommitAndReplacesOnlyItsOwn() throws IOException {
        AcceptedBranch change = createChange("change", "main", "a");
        Revert revert = computeRevert(change, landChanges(false, change).get(0));

        String first = pushRevert(revert, "ada");
        assertThat(pushRevert(revert, "ada")).isEqualTo(first);
        assertThat(pushRevert(revert, "bob")).isNotEqualTo(first).isEqualTo(remote.resolveRevision(REF));

        String foreignCommit =
                remote.createBranch("revert", "revert", Map.of("z", "text")).commit();
        assertThatThrownBy(() -> pushRevert(revert, "bob")).hasMessageContaining("has other commits than its revert");
        assertThat(remote.resolveRevision(REF)).isEqualTo(foreignCommit);
    }

    @Test
    void declinedPushIsARefusal() throws IOException {
        AcceptedBranch change = createChange("change", "main", "a");
        Revert revert = computeRevert(change, landChanges(false, change).get(0));
        remote.installHook("pre-receive", "echo 'no new branches' >&2; exit 1");

        assertThatThrownBy(() -> pushRevert(revert, "ada"))
                .isInstanceOf(RevertRefusedException.class)
                .hasMessageContaining("no new branches");
    }

    /** Creates a branch with one commit for each of {@code paths}. */
    private AcceptedBranch createChange(String id, String startPoint, String... paths) throws IOException {
        String base = remote.resolveRevision(startPoint);
        List<String> commits = new ArrayList<>();
        for (String path : paths) {
            commits.add(remote.createBranch(id, commits.isEmpty() ? base : id, Map.of(path, id))
                    .commit());
        }
        return new AcceptedBranch(
                new ChangeSpec(new ChangeId(id), "author", "title", List.of("target"), 1, null),
                new GitChange(id, remote.resolveRevision(id), List.of(base)),
                new AcceptedBranch.Analysis(commits, null, null, GraphEdit.NONE, null));
    }

    private List<String> landChanges(boolean mergesCommits, AcceptedBranch... changes) throws IOException {
        List<String> commits = new ChangeApplier(
                        mirror, new CommitOptions(mergesCommits, CommitOptions.DEFAULT.committer(), null))
                .applyChanges(
                        mirror.fetchMainline(),
                        Stream.of(changes)
                                .map(change -> new BuildRequest.TreeChange(
                                        change.getId(), change.change().toPayload()))
                                .toList(),
                        timeS)
                .commits();
        mirror.getRemoteGit().runCommand("push", Mirror.REMOTE, commits.get(commits.size() - 1) + ":refs/heads/main");
        return commits;
    }

    private Revert computeRevert(AcceptedBranch change, String landedCommit) throws IOException {
        return new RevertCalculator(mirror).computeRevert(change, landedCommit);
    }

    private String pushRevert(Revert revert, String author) throws IOException {
        return new RevertPusher(mirror, CommitOptions.DEFAULT, InstantSource.fixed(Instant.ofEpochSecond(++timeS)))
                .pushRevert(revert, REF, author, "too slow");
    }

    private List<String> listFiles(Revert revert) throws IOException {
        return mirror.getGit()
                .runCommand("ls-tree", "-z", "--name-only", revert.tree())
                .splitFields();
    }
}
