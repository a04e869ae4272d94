package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.mergeq.coordinator.control.QueueEnding;
import io.mergeq.coordinator.health.RollbackCheck;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.LandingRange;
import io.mergeq.core.model.MainlineRollback;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.Submission;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.RollbackState;
import io.mergeq.git.ChangeApplier;
import io.mergeq.git.Git;
import io.mergeq.git.Mirror;
import io.mergeq.git.landing.IntentOutcome;
import io.mergeq.git.landing.IntentPusher;
import io.mergeq.git.landing.RemoteRefs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LandingIntentTest {
    private LandingFixture queue;

    @BeforeEach
    void createLandableChain(@TempDir Path directory) throws IOException {
        queue = new LandingFixture(directory);
        queue.submitChange("a", "x/a", "a");
        queue.submitChange("b", "x/b", "b");
        queue.runBuilds("a", "b");
    }

    @Test
    void landsEverythingLandableInOnePush() throws IOException {
        queue.submitChange("unbuilt", "y/u", "u");
        queue.submitChange("blocked", "y/v", "v");
        queue.submitChange("c", "z/c", "c");
        queue.runBuilds("blocked", "c");
        queue.remote.installHook("pre-receive", "echo push >> pushes");
        queue.runLander();

        queue.assertLanded("a", "b", "c");
        assertThat(Path.of(queue.remote.getUrl(), "pushes")).hasContent("push");
        assertThat(((Verdict.Landed) queue.getVerdict("b")).commit()).isEqualTo(queue.remote.resolveRevision("main~1"));
        assertThat(queue.getMainline().isVerified()).isTrue();
    }

    @Test
    void readsRemoteOnceBeforeIntent() throws IOException {
        queue.runLander();
        queue.submitChange("c", "y/c", "c");
        queue.runBuilds("c");
        Mirror mirror = Mirror.open(queue.getLeaderMirrorDirectory(), queue.remote.getUrl());
        mirror.fetchCommits(List.of(queue.remote.resolveRevision("c")));
        Path log = Path.of(queue.remote.getUrl(), "reads");
        mirror.getGit().runCommand("config", "remote.mergeq.uploadPack", "echo read >> " + log + "; git upload-pack");

        beginLanding();

        assertThat(log).hasContent("read");
    }

    @Test
    void abandonsIntentAfterSwitchOfDefaultBranch() throws IOException {
        LandingState state = beginLanding();
        queue.remote.getRemoteGit().runCommand("branch", "release", "main");
        queue.remote.getRemoteGit().runCommand("symbolic-ref", "HEAD", "refs/heads/release");

        queue.runStep();

        assertThat(queue.getMainline().getIntent()).isNull();
        assertThat(List.of(queue.remote.resolveRevision("main"), queue.remote.resolveRevision("release")))
                .containsOnly(state.commit());
        queue.runLander();
        assertThat(queue.remote.resolveRevision("main")).isEqualTo(state.commit());
        assertThat(((Verdict.Landed) queue.getVerdict("b")).commit())
                .isEqualTo(queue.remote.resolveRevision("release"));
    }

    @Test
    void refusesCancellationOnceIntentCommits() throws IOException {
        beginLanding();
        assertThat(queue.cancelChange("b")).isEqualTo(Rejection.Reason.CHANGE_LANDING);
        queue.runLander();
        queue.assertLanded("a", "b");
    }

    @Test
    void deposedLeaderCannotRestoreCommitsThatOperatorRemoved() throws IOException {
        LandingState state = beginLanding();
        Mirror oldMirror = Mirror.open(queue.getLeaderMirrorDirectory(), queue.remote.getUrl());
        // These are the refs of the old leader's push, which it has prepared but not started.
        pushAsOtherLeader(state);
        Git git = queue.remote.getRemoteGit();
        String fence = queue.remote.resolveRevision(RemoteRefs.FENCE_REF);
        oldMirror.fetchCommits(List.of(fence));
        git.runCommand("update-ref", "-d", RemoteRefs.FENCE_REF);
        git.runCommand("update-ref", "refs/heads/main", state.commit());
        queue.replaceLeader();
        queue.runLander();
        queue.assertLanded("a", "b");

        git.runCommand("update-ref", "refs/heads/main", state.commit());
        oldMirror.pushRefs(
                List.of(
                        "--atomic",
                        "--force-with-lease=refs/heads/main:" + state.commit(),
                        state.intent().getTipCommit() + ":refs/heads/main",
                        "--force-with-lease=" + RemoteRefs.FENCE_REF + ":",
                        fence + ":" + RemoteRefs.FENCE_REF),
                Duration.ofMinutes(1));

        assertThat(queue.remote.listLandedChangeIds()).isEmpty();
    }

    @Test
    void completesIntentWhosePushReplyIsLost() throws IOException {
        // The hook ends git-receive-pack after it has updated the refs, and before it reports that.
        queue.remote.installHook(
                "reference-transaction", "if [ \"$1\" = committed ]; then touch killed; kill -9 $PPID; fi");
        queue.runLander();

        queue.assertLanded("a", "b");
        assertThat(Path.of(queue.remote.getUrl(), "killed")).exists();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pushThatMovesOnlyTheFenceIsNeverConfirmed(boolean replacesLeader) throws IOException {
        tearNextPush(RemoteRefs.FENCE_REF);
        LandingState state = beginLanding();
        if (replacesLeader) {
            assertThat(pushAsOtherLeader(state)).isEqualTo(IntentOutcome.Kind.LOST);
            queue.remote.getRemoteGit().runCommand("gc", "--prune=now");
            queue.replaceLeader();
        }

        queue.runStep();

        assertThat(queue.getMainline().getRollbacks().openRollback())
                .isEqualTo(new MainlineRollback(
                        state.commit(),
                        null,
                        List.of(new LandingRange(0, 2)),
                        state.intent().getChanges(),
                        null));
        queue.runLander();
        assertThat(queue.remote.listLandedChangeIds()).isEmpty();
        queue.applyCommand(new Control.ResolveRollback(state.commit(), MainlineRollback.Action.PUSH, "admin"));
        queue.runLander();
        queue.assertLanded("a", "b");
        assertThat(queue.getMainline().getRollbacks()).isEqualTo(RollbackState.EMPTY);
    }

    @Test
    void pushThatMovesOnlyTheMainlineLandsBeforeAChangeCanBeCancelled() throws IOException {
        tearNextPush("refs/heads/main");
        beginLanding();

        queue.runStep();

        assertThat(queue.cancelChange("b")).isNotNull();
        queue.assertLanded("a", "b");
        queue.landChange("c");
        queue.assertLanded("a", "b", "c");
    }

    @Test
    void rewindIntoAnUnconfirmedPushLosesOnlyTheRemovedMembers() throws IOException {
        pushAsOtherLeader(beginLanding());
        queue.remote.getRemoteGit().runCommand("update-ref", "refs/heads/main", "main~");

        queue.runLander();

        assertThat(queue.getMainline().getRollbacks().openRollback().lostLandings())
                .containsExactly(new LandingRange(1, 2));
    }

    @Test
    void unconfirmedPushToADeletedBranchCanBePushedOnceTheBranchReturns() throws IOException {
        LandingState state = beginLanding();
        pushAsOtherLeader(state);
        queue.remote.getRemoteGit().runCommand("update-ref", "-d", "refs/heads/main");

        queue.runStep();

        assertThat(RollbackCheck.findProblem(queue.getMainline(), QueueName.DEFAULT)
                        .orElseThrow())
                .contains("was deleted", "--accept-loss")
                .doesNotContain("--push");
        queue.remote.getRemoteGit().runCommand("update-ref", "refs/heads/main", state.commit());
        queue.runLander();
        assertThat(queue.getMainline().getRollbacks().openRollback().countLostChanges())
                .isEqualTo(2);
        queue.applyCommand(new Control.ResolveRollback(state.commit(), MainlineRollback.Action.PUSH, "admin"));
        queue.runLander();
        queue.assertLanded("a", "b");
    }

    @Test
    void intentEndsWithoutItsFenceOnlyWhileTheRemoteFails() throws IOException {
        beginLanding();
        assertThat(QueueEnding.findObstacle(queue.getView())).isPresent();

        Files.move(Path.of(queue.remote.getUrl()), Path.of(queue.remote.getUrl() + ".gone"));
        queue.runStep();

        assertThat(QueueEnding.findObstacle(queue.getView())).isEmpty();
        QueueEnding.createCommands(queue.getView(), "admin").forEach(queue::applyCommand);
        assertThat(List.of("a", "b")).map(id -> queue.getVerdict(id).state()).containsOnly(FinalState.CANCELLED);
    }

    @Test
    void abandonsIntentWhoseBranchWasDeleted() throws IOException {
        beginLanding();
        queue.remote.getRemoteGit().runCommand("update-ref", "-d", "refs/heads/main");

        queue.runStep();

        assertThat(queue.cancelChange("b")).isNull();
    }

    @Test
    void newLeaderCompletesPushedIntentBelowDirectPush() throws IOException {
        assertThat(pushAsOtherLeader(beginLanding())).isEqualTo(IntentOutcome.Kind.LANDED);
        String directPush = queue.remote.pushToMainline(Map.of("y/direct", "d"));
        queue.replaceLeader();
        queue.runLander();

        queue.assertLanded("a", "b");
        assertThat(queue.getMainline().getCommit()).isEqualTo(directPush);
    }

    @Test
    void doesNotRepeatPushAfterRewind() throws IOException {
        LandingState state = beginLanding();
        pushAsOtherLeader(state);
        queue.remote.getRemoteGit().runCommand("update-ref", "refs/heads/main", state.commit());
        queue.runLander();

        assertThat(queue.remote.listLandedChangeIds()).isEmpty();
        assertThat(queue.getVerdict("b").state()).isEqualTo(FinalState.LANDED);
        queue.applyCommand(new Control.ResolveRollback(state.commit(), MainlineRollback.Action.ACCEPT_LOSS, "admin"));
        queue.runLander();
        assertThat(queue.remote.listLandedChangeIds()).isEmpty();
        assertThat(queue.getMainline().getRollbacks().acceptedLosses()).containsExactly(new LandingRange(0, 2));
        assertThat(queue.getMainline().getLastRewrite().oldCommit())
                .isEqualTo(state.intent().getTipCommit());
    }

    @Test
    void completesIntentThatVersion010Pushed() throws IOException {
        LandingState state = beginLanding();
        pushAsOtherLeader(state);
        Git git = queue.remote.getRemoteGit();
        String fence =
                git.runCommand("cat-file", "commit", RemoteRefs.FENCE_REF).output();
        String time = "> " + state.intent().commitTimeS() + " ";
        assertThat(fence).contains(time);
        String oldFence = git.runWithInput(fence.replace(time, "> 0 "), "hash-object", "-w", "-t", "commit", "--stdin")
                .getFirstLine();
        git.runCommand("update-ref", RemoteRefs.FENCE_REF, oldFence);

        assertThat(pushAsOtherLeader(state)).isEqualTo(IntentOutcome.Kind.LANDED);
    }

    @Test
    void latePushOfCompletedIntentHasNoEffect() throws IOException {
        LandingState state = beginLanding();
        queue.runLander();
        queue.submitChange("c", "x/c", "c");
        queue.runBuilds("c");
        queue.runLander();
        pushAsOtherLeader(state);
        queue.assertLanded("a", "b", "c");
    }

    @Test
    void abandonmentDefeatsPushThatIsInFlight() throws Exception {
        Path remoteDirectory = Path.of(queue.remote.getUrl());
        queue.remote.installHook("pre-receive", """
                grep -q refs/heads/main || exit 0
                touch blocked
                while [ -e blocked ]; do sleep 0.05; done
                """);
        LandingState state = beginLanding();
        FutureTask<IntentOutcome.Kind> latePush = new FutureTask<>(() -> pushAsOtherLeader(state));
        new Thread(latePush).start();
        Awaitility.await().atMost(Duration.ofMinutes(1)).until(() -> Files.exists(remoteDirectory.resolve("blocked")));

        queue.applyCommand(new Control.PauseLanding("release", "admin"));
        queue.runLander();
        assertThat(queue.cancelChange("b")).isNull();
        Files.delete(remoteDirectory.resolve("blocked"));
        assertThat(latePush.get()).isEqualTo(IntentOutcome.Kind.ABANDONED);
        queue.assertLanded();

        queue.remote.installHook("pre-receive", "");
        queue.applyCommand(new Control.ResumeLanding("admin"));
        queue.runLander();
        queue.assertLanded("a");
    }

    @Test
    void restoredQueueAdoptsCommitsOfLaterIntent() throws IOException {
        LandingState state = beginLanding();
        List<String> commits = new ChangeApplier(queue.openMirror())
                .applyChanges(state.commit(), Lists.transform(state.changes(), Submission::toTreeChange), 7)
                .commits();
        LandingIntent laterIntent = new LandingIntent(
                "later", state.commit(), "", 7, List.of(new LandingIntent.Member(new ChangeId("a"), commits.get(0))));
        new IntentPusher(queue.openMirror(), queue.options)
                .finishIntent(laterIntent, state.changes().subList(0, 1));
        queue.runLander();
        queue.assertLanded("a");
        assertThat(((Verdict.Landed) queue.getVerdict("a")).build()).isEqualTo(BuildId.UNKNOWN);

        queue.runBuilds("b");
        queue.runLander();
        queue.assertLanded("a", "b");
    }

    @Test
    void trailerOnCommitWithoutDiffLandsNothing() throws IOException {
        queue.remote.checkOutRevision("main");
        queue.remote.writeFiles(Map.of("x/other", "other"));
        queue.remote.commitAndPush("main", "Other\n\nMergeq-Change-Id: a");
        queue.runLander();
        assertThat(queue.getChange("a")).isNotNull();
    }

    /** Ends git-receive-pack after it has renamed the lock file of {@code movedRef}, and before that of the other ref. */
    private void tearNextPush(String movedRef) throws IOException {
        queue.remote.installHook("reference-transaction", """
                grep -q ' refs/heads/main$' && [ "$1" = prepared ] && mkdir torn 2>/dev/null || exit 0
                mv %1$s.lock %1$s
                rm -f refs/heads/main.lock refs/mergeq/fence.lock HEAD.lock
                kill -9 $PPID
                """.formatted(movedRef));
    }

    private LandingState beginLanding() {
        queue.runStep();
        assertThat(queue.getMainline().getIntent()).isNotNull();
        return queue.readState(LandingState::readState);
    }

    private IntentOutcome.Kind pushAsOtherLeader(LandingState state) throws IOException {
        return new IntentPusher(queue.openMirror(), queue.options)
                .finishIntent(state.intent(), state.changes())
                .kind();
    }
}
