package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.ByteSource;
import io.mergeq.coordinator.health.RollbackCheck;
import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.LandingRange;
import io.mergeq.core.model.MainlineRollback;
import io.mergeq.core.model.MainlineRollback.Action;
import io.mergeq.core.model.QueueName;
import io.mergeq.git.Git;
import io.mergeq.git.Mirror;
import io.mergeq.git.history.MoveRecords;
import io.mergeq.git.landing.GitIntentRemote;
import io.mergeq.git.landing.IntentPusher;
import io.mergeq.git.landing.MainlineInspector;
import io.mergeq.git.landing.RemoteRefs;
import io.mergeq.protocol.storage.SnapshotCodec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The replica has the landing of {@code first}, and lacks that of {@code second}. */
class RemoteRollbackTest {
    private static final String PRUNED_COMMIT = "1".repeat(40);

    @TempDir
    Path directory;

    private LandingFixture queue;
    private Path replica;

    @BeforeEach
    void landTwoChanges() throws IOException {
        queue = new LandingFixture(directory);
        landChange("first");
        replica = copyRemote();
        landChange("second");
    }

    @Test
    void stopsLandingUntilOperatorHasLostCommitsPushed() throws IOException {
        String lostCommit = queue.getMainline().getCommit();
        queue.submitChange("third", "y/third", "3");
        queue.runBuilds("third");
        queue.remote.getCloneGit().runCommand("push", replica.toString(), "HEAD:refs/heads/third");
        failOver(replica);

        assertThat(getRollback())
                .isEqualTo(new MainlineRollback(
                        queue.remote.resolveRevision("main"),
                        null,
                        List.of(new LandingRange(1, 2)),
                        List.of(new ChangeId("second")),
                        null));
        assertThat(RollbackCheck.findProblem(queue.getMainline(), QueueName.DEFAULT)
                        .orElseThrow())
                .contains("Lost changes: second", "mergeq rollback --push");
        assertThat(queue.getMainline().getCommit()).isEqualTo(lostCommit);
        assertThat(queue.remote.listLandedChangeIds()).containsExactly("first");

        decideRollback(Action.PUSH);
        queue.runLander();

        queue.assertLanded("first", "second", "third");
        assertThat(getRollback()).isNull();
        assertThat(listRemovalRecords()).isEmpty();
    }

    @Test
    void detectsRollbackAfterDeposedLeaderHasAbandonedTheLostLanding() throws IOException {
        Mirror mirror = queue.openMirror();
        mirror.fetchMainline();
        GitIntentRemote deposedLeader = new GitIntentRemote(mirror, queue.options);
        replaceRemote(replica);
        RemoteRefs refs = deposedLeader.readRefs();
        deposedLeader.pushAbandonment(new LandingIntent(
                "mdeposed@own.0",
                refs.tip(),
                refs.fence(),
                1,
                List.of(),
                queue.getMainline().getPosition(),
                refs.branchRef()));

        queue.runLander();

        assertThat(getRollback().lostChanges()).containsExactly(new ChangeId("second"));
    }

    /** An open bug: see "Limits" in journal/remote-rollback.md. */
    @Test
    void pausedLeaderDoesNotLandAnAbandonedIntentAfterARollback() throws IOException {
        queue.submitChange("third", "y/third", "3");
        queue.runBuilds("third");
        queue.runStep();
        LandingIntent intent = queue.getMainline().getIntent();
        Path leaderMirror = queue.getLeaderMirrorDirectory();
        Path laterReplica = copyRemote();
        queue.replaceLeader();
        queue.runStep();
        assertThat(queue.getMainline().getIntent()).isNull();
        replaceRemote(laterReplica);

        new GitIntentRemote(Mirror.open(leaderMirror, queue.remote.getUrl()), queue.options)
                .pushLanding(intent, intent.branchRef());

        List<String> landedIds = queue.remote.listLandedChangeIds();
        assertThatThrownBy(() -> assertThat(landedIds).doesNotContain("third"))
                .as("expected to fail")
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void fenceThatHasMovedBackAloneIsReplacedBeforeAPausedLeaderResumes() throws IOException {
        Runnable latePush = abandonIntentAndRollBack();

        queue.observeFence(queue.remote.resolveRevision(queue.options.fenceRef()));
        queue.runLander();
        latePush.run();

        assertThat(queue.remote.listLandedChangeIds()).containsExactly("first", "second");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stopsAfterAPausedLeaderHasLandedAnAbandonedIntent(boolean acceptsPush) throws IOException {
        String recordedTip = queue.getMainline().getCommit();
        abandonIntentAndRollBack().run();

        queue.runLander();

        assertThat(queue.getMainline().getCommit()).isEqualTo(recordedTip);
        assertThat(RollbackCheck.findProblem(queue.getMainline(), QueueName.DEFAULT)
                        .orElseThrow())
                .contains("abandoned", "force-push " + recordedTip);
        if (acceptsPush) {
            decideRollback(Action.ACCEPT_LOSS);
        } else {
            queue.remote.getRemoteGit().runCommand("update-ref", "refs/heads/main", recordedTip);
        }
        queue.runLander();
        queue.runBuilds();
        landChange("fourth");
        assertThat(queue.remote.listLandedChangeIds())
                .hasSize(acceptsPush ? 4 : 3)
                .endsWith("fourth");
    }

    /** A new leader abandons an intent, its change is cancelled, and the remote loses the abandonment. Returns the old leader's push. */
    private Runnable abandonIntentAndRollBack() throws IOException {
        queue.submitChange("third", "y/third", "3");
        queue.runBuilds("third");
        queue.runStep();
        LandingIntent intent = queue.getMainline().getIntent();
        GitIntentRemote oldLeader = new GitIntentRemote(
                Mirror.open(queue.getLeaderMirrorDirectory(), queue.remote.getUrl()), queue.options);
        Path laterReplica = copyRemote();
        queue.replaceLeader();
        queue.runStep();
        assertThat(queue.cancelChange("third")).isNull();
        queue.runLander();
        replaceRemote(laterReplica);
        return () -> assertThatCode(() -> oldLeader.pushLanding(intent, intent.branchRef()))
                .doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newLeaderNamesTheChangesThatAReplicaWithoutAFenceLacks(boolean acceptsLoss) throws IOException {
        Path oldLeaderMirror = queue.getLeaderMirrorDirectory();
        replaceRemote(replica);
        queue.remote.getRemoteGit().runCommand("update-ref", "refs/heads/main", "main^");
        queue.remote.getRemoteGit().runCommand("update-ref", "-d", queue.options.fenceRef());
        queue.remote.getRemoteGit().runCommand("gc", "--prune=now");
        queue.replaceLeader();

        queue.runLander();

        assertThat(getRollback().lostChanges()).containsExactly(new ChangeId("first"), new ChangeId("second"));
        decideRollback(acceptsLoss ? Action.ACCEPT_LOSS : Action.PUSH);
        if (!acceptsLoss) {
            queue.startLeader(Mirror.open(oldLeaderMirror, queue.remote.getUrl()));
        }
        queue.runLander();
        queue.runBuilds();
        landChange("third");
        assertThat(queue.remote.listLandedChangeIds())
                .hasSize(acceptsLoss ? 1 : 3)
                .endsWith("third");
    }

    @Test
    void followsRemoteOnceOperatorAcceptsLoss() throws IOException {
        failOver(replica);

        decideRollback(Action.ACCEPT_LOSS);
        queue.runLander();
        queue.runBuilds();
        landChange("third");

        assertThat(queue.remote.listLandedChangeIds()).containsExactly("first", "third");
        assertThat(queue.getMainline().getRollbacks().acceptedLosses()).containsExactly(new LandingRange(1, 2));
    }

    @Test
    void refusesDecisionOnAnotherRollback() throws IOException {
        Control decision = new Control.ResolveRollback(queue.getMainline().getCommit(), Action.PUSH, "admin");
        assertThat(queue.applyCommand(decision)).isEqualTo(Rejection.Reason.INVALID_ARGUMENT);
        failOver(replica);
        assertThat(queue.applyCommand(decision)).isEqualTo(Rejection.Reason.INVALID_ARGUMENT);
        String remoteCommit = getRollback().remoteCommit();
        assertThat(queue.applyCommand(
                        new Control.ResolveRollback(remoteCommit, Action.ACCEPT_LOSS, "admin", "earlier-tip")))
                .isEqualTo(Rejection.Reason.INVALID_ARGUMENT);
    }

    @Test
    void resumesWithoutOperatorWhenRemoteReturns() throws IOException {
        Path primary = failOver(replica);
        assertThat(getRollback()).isNotNull();

        failOver(primary);
        landChange("third");

        queue.assertLanded("first", "second", "third");
        assertThat(queue.getMainline().getLastRewrite()).isNull();
        assertThat(listRemovalRecords()).isEmpty();
    }

    @Test
    void otherCoordinatorPushesCommitsThatNewLeaderLacks() throws IOException {
        Mirror followerMirror = queue.openMirror();
        followerMirror.fetchMainline();
        MainlineRecorder follower = new MainlineRecorder(
                queue,
                followerMirror,
                new MainlineInspector(followerMirror, queue.createAnalyzer(followerMirror), queue.history::findChange),
                queue.options,
                new FenceGuard(queue, followerMirror, queue.options, "own"));
        queue.replaceLeader();
        failOver(replica);
        assertThat(getRollback().lostChanges()).containsExactly(new ChangeId("second"));
        follower.pushLostCommits(1);
        decideRollback(Action.PUSH);
        queue.runLander();
        assertThat(queue.remote.listLandedChangeIds()).containsExactly("first");

        follower.pushLostCommits(1);
        queue.runLander();

        queue.assertLanded("first", "second");
        assertThat(getRollback()).isNull();
    }

    @Test
    void neverOverwritesPushToReplicaAndResumesAfterOperatorsMerge() throws IOException {
        failOver(replica);
        String directPush = queue.remote.pushToMainline(Map.of("y/direct", "1"));
        queue.runLander();

        decideRollback(Action.PUSH);
        assertThat(queue.runStep()).isEqualTo(Lander.StepResult.BACK_OFF);
        assertThat(queue.getMainline().getRemoteError()).contains("merge that ref", "refs/mergeq/lost");
        assertThat(queue.remote.resolveRevision("main")).isEqualTo(directPush);

        Git clone = queue.remote.getCloneGit();
        clone.runCommand("pull", "--no-rebase", "--no-edit", queue.remote.getUrl(), "refs/mergeq/lost");
        clone.runCommand("push", queue.remote.getUrl(), "HEAD:main");
        queue.runLander();

        assertThat(getRollback()).isNull();
        assertThat(queue.getMainline().getCommit()).isEqualTo(queue.remote.resolveRevision("main"));
    }

    @Test
    void detectsLossOfDirectPushAlone() throws IOException {
        Path laterReplica = copyRemote();
        queue.remote.pushToMainline(Map.of("y/direct", "1"));
        queue.runLander();

        failOver(laterReplica);

        assertThat(getRollback().lostChanges()).isEmpty();
    }

    @Test
    void detectsReturnOfCommitsThatForcePushRemoved() throws IOException {
        Path laterReplica = copyRemote();
        queue.remote.getRemoteGit().runCommand("update-ref", "refs/heads/main", "main~");
        queue.runLander();
        assertThat(getRollback()).isNull();

        failOver(laterReplica);

        assertThat(getRollback()).isNotNull();
    }

    @Test
    void doesNotFailBranchAsLandedWhileItsLandingIsLost() throws IOException {
        BranchFixture branches = new BranchFixture(queue);
        Path laterReplica = copyRemote();
        branches.submitNewBranch("third", "main", Map.of("y/third", "3"));
        branches.buildAndLand("third");
        branches.submitBranch("third", new ChangeId("copy"));
        queue.assertFailed("copy", FailureReason.EMPTY_DIFF, "already landed");
        new Git(laterReplica).runCommand("fetch", queue.remote.getUrl(), "third:third");
        failOver(laterReplica);

        assertThatThrownBy(() -> branches.submitBranch("third", new ChangeId("again")))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("has moved back");

        decideRollback(Action.ACCEPT_LOSS);
        queue.runLander();
        queue.runBuilds();
        branches.submitBranch("third", new ChangeId("again"));
        branches.buildAndLand("again");
        assertThat(queue.remote.listLandedChangeIds()).containsExactly("first", "second", "again");
    }

    @Test
    void mirrorPushLosesOnlyLandingsThatItsHistoryLacks() throws IOException {
        landChange("third");
        Git clone = queue.remote.getCloneGit();
        queue.remote.checkOutRevision("main");
        clone.runCommand("rebase", "--onto", "HEAD~2", "HEAD~");
        clone.runCommand("push", "--force", queue.remote.getUrl(), "HEAD:main", ":" + RemoteRefs.FENCE_REF);

        queue.runLander();

        assertThat(getRollback().lostChanges()).containsExactly(new ChangeId("second"));
    }

    @Test
    void openIntentDoesNotHideRollback() throws IOException {
        queue.submitChange("third", "y/third", "3");
        queue.runBuilds("third");
        queue.runStep();
        assertThat(queue.getMainline().getIntent()).isNotNull();

        failOver(replica);

        assertThat(getRollback().lostChanges()).containsExactly(new ChangeId("second"));
    }

    @Test
    void restoredQueueFollowsForcePushThatPrecededItsClaim() throws IOException {
        LandingFixture.Backup backup = queue.createBackup();
        queue.remote.getRemoteGit().runCommand("update-ref", "refs/heads/main", "main~");

        backup.restoreQueue();

        assertThat(getRollback()).isNull();
        assertThat(queue.getMainline().getCommit()).isEqualTo(queue.remote.resolveRevision("main"));
    }

    @Test
    void claimOfRestoredQueueDoesNotHideRollback() throws IOException {
        LandingFixture.Backup backup = queue.createBackup();
        replaceRemote(replica);

        backup.restoreQueue();

        assertThat(getRollback().lostChanges()).containsExactly(new ChangeId("second"));
        decideRollback(Action.ACCEPT_LOSS);
        queue.runLander();
        assertThat(queue.getView().getControls().fenceEpoch()).isEqualTo(1);
    }

    @Test
    void acceptsBranchOnLostCommitWithOnlyItsOwnDiff() throws IOException {
        BranchFixture branches = new BranchFixture(queue);
        String commit = branches.submitNewBranch("third", "main", Map.of("y/third", "3"));
        replaceRemote(replica);
        queue.remote.getCloneGit().runCommand("checkout", "--detach", commit + "~");
        queue.remote.writeFiles(Map.of("z/fourth", "4"));
        queue.remote.commitAndPush("fourth", "Fourth");

        branches.submitBranch("fourth");

        assertThat(getRollback()).isNotNull();
        assertThat(queue.getChange("fourth").getSpec().targets()).containsExactly("z");
        queue.remote.pushToMainline(Map.of("y/direct", "1"));
        assertThatThrownBy(() -> branches.submitNewBranch("fifth", "main", Map.of("z/fifth", "5")))
                .hasMessageContaining("lacks the queue's tip");
    }

    @Test
    void stopsWhileDefaultBranchIsAnotherOne() throws IOException {
        Git remote = queue.remote.getRemoteGit();
        remote.runCommand("branch", "release", "main~");
        remote.runCommand("symbolic-ref", "HEAD", "refs/heads/release");
        landChange("third");
        assertThat(getRollback().newBranch()).isEqualTo("refs/heads/release");

        remote.runCommand("symbolic-ref", "HEAD", "refs/heads/main");
        queue.runLander();

        queue.assertLanded("first", "second", "third");
        assertThat(listRemovalRecords()).isEmpty();
    }

    /** With {@code hasCurrentFence}, the mirror has copied the fence before the mainline. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ignoresReadsFromMirrorThatLags(boolean hasCurrentFence) throws IOException {
        if (hasCurrentFence) {
            new Git(replica)
                    .runCommand(
                            "fetch", queue.remote.getUrl(), "+" + RemoteRefs.FENCE_REF + ":" + RemoteRefs.FENCE_REF);
        }
        redirectReads(replica);

        assertThat(queue.runStep()).isEqualTo(Lander.StepResult.BACK_OFF);
        assertThat(queue.getMainline().getRemoteError()).contains("lags");

        queue.restartLeader();
        landChange("third");
        queue.assertLanded("first", "second", "third");
        assertThat(queue.getMainline().getLastRewrite()).isNull();
        assertThat(listRemovalRecords()).isEmpty();
    }

    @Test
    void returnOfFenceAloneDoesNotEndRollback() throws IOException {
        Path primary = failOver(replica);
        queue.remote
                .getRemoteGit()
                .runCommand("fetch", primary.toString(), "+" + RemoteRefs.FENCE_REF + ":" + RemoteRefs.FENCE_REF);
        queue.runLander();
        assertThat(getRollback()).isNotNull();

        queue.remote.pushToMainline(Map.of("y/direct", "1"));
        queue.runLander();
        assertThat(getRollback().lostChanges()).containsExactly(new ChangeId("second"));

        decideRollback(Action.ACCEPT_LOSS);
        queue.runLander();
        assertThat(queue.getMainline().getRollbacks().acceptedLosses()).containsExactly(new LandingRange(1, 2));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void outdatedFenceDoesNotAbandonIntentThatLanded(boolean isPrimaryAvailable) throws IOException {
        queue.submitChange("third", "y/third", "3");
        queue.runBuilds("third");
        queue.runStep();
        LandingState state = queue.readState(LandingState::readState);
        new IntentPusher(queue.openMirror(), queue.options).finishIntent(state.intent(), state.changes());
        redirectReads(replica);
        if (!isPrimaryAvailable) {
            removeRemote();
        }

        assertThat(queue.runStep()).isEqualTo(Lander.StepResult.BACK_OFF);

        assertThat(queue.cancelChange("third")).isEqualTo(Rejection.Reason.CHANGE_LANDING);
    }

    @Test
    void recordOfRemovalEndsWhenCommitReturns() throws IOException {
        String tip = queue.getMainline().getCommit();
        String parent = queue.remote.resolveRevision("main~");
        Mirror mirror = queue.openMirror();
        mirror.fetchMainline();
        MoveRecords records = new MoveRecords(mirror);
        records.recordRemovedCommits(tip, parent);
        records.recordRemovedCommits(PRUNED_COMMIT, parent);

        assertThat(records.readRemovedCommits(parent))
                .map(MoveRecords.RemovedCommit::id)
                .containsOnly(tip, PRUNED_COMMIT);
        assertThat(records.readRemovedCommits(tip))
                .map(MoveRecords.RemovedCommit::id)
                .containsOnly(PRUNED_COMMIT);
    }

    @Test
    void snapshotKeepsRollback() throws IOException {
        failOver(replica);
        decideRollback(Action.PUSH);

        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        SnapshotCodec.writeSnapshot(queue.machine.createSnapshot(), bytes);
        QueueStateMachine restored = QueueStateMachine.restoreSnapshot(
                SnapshotCodec.readSnapshot(ByteSource.wrap(bytes.toByteArray()), "snapshot"), queue.history);

        assertThat(restored.getView().getMainline().getRollbacks())
                .isEqualTo(queue.getMainline().getRollbacks());
    }

    private void landChange(String id) throws IOException {
        queue.submitChange(id, "x/" + id, id);
        queue.runBuilds(id);
        queue.runLander();
    }

    private Path copyRemote() throws IOException {
        Path copy = Files.createTempDirectory(directory, "replica").resolve("remote.git");
        queue.remote.getRemoteGit().runCommand("clone", "--mirror", queue.remote.getUrl(), copy.toString());
        return copy;
    }

    /** Returns the new path of the previous remote. */
    private Path replaceRemote(Path repository) throws IOException {
        Path previous = removeRemote();
        Files.move(repository, Path.of(queue.remote.getUrl()));
        return previous;
    }

    /** Returns the new path of the remote. */
    private Path removeRemote() throws IOException {
        return Files.move(
                Path.of(queue.remote.getUrl()),
                Files.createTempDirectory(directory, "previous").resolve("remote.git"));
    }

    private Path failOver(Path repository) throws IOException {
        Path previous = replaceRemote(repository);
        queue.runLander();
        return previous;
    }

    /** Until its restart, the leader reads from {@code repository} and pushes to the remote. */
    private void redirectReads(Path repository) throws IOException {
        Files.writeString(
                queue.getLeaderMirrorDirectory().resolve("config"),
                "[url \"%s\"]\ninsteadOf = %s\n[url \"%2$s\"]\npushInsteadOf = %2$s\n"
                        .formatted(repository, queue.remote.getUrl()),
                StandardOpenOption.APPEND);
    }

    private void decideRollback(Action action) {
        assertThat(queue.applyCommand(new Control.ResolveRollback(getRollback().remoteCommit(), action, "admin")))
                .isNull();
    }

    private MainlineRollback getRollback() {
        return queue.getMainline().getRollbacks().openRollback();
    }

    private String listRemovalRecords() throws IOException {
        return queue.remote
                .getRemoteGit()
                .runCommand("for-each-ref", "refs/mergeq/removed/")
                .output();
    }
}
