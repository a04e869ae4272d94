package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.Submission;
import io.mergeq.core.model.Verdict;
import io.mergeq.git.Mirror;
import io.mergeq.git.landing.FenceOwner;
import io.mergeq.git.landing.GitIntentRemote;
import io.mergeq.git.landing.LandingOptions;
import io.mergeq.git.landing.MainlineInspector;
import io.mergeq.git.landing.RemoteRefs;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FenceGuardTest {
    private LandingFixture queue;

    @BeforeEach
    void createQueue(@TempDir Path directory) throws IOException {
        queue = new LandingFixture(directory);
    }

    @Test
    void recoveredClusterTakesTheFenceBeforeItLandsAnything() throws IOException {
        queue.landChange("first");

        queue.applyCommand(new Command.StartEpoch(7, 1_000));
        queue.runLander();

        Mirror mirror = queue.openMirror();
        assertThat(FenceOwner.readOwner(mirror, readRefs(mirror).fence())).contains(new FenceOwner("own", 7));
    }

    @ParameterizedTest
    @CsvSource({"own, 7, has been replaced", "other, 0, another cluster"})
    void landsNothingUntilAnOperatorTakesTheFenceFromItsOwner(String lineage, long epoch, String expectedError)
            throws IOException {
        queue.landChange("first");
        queue.claimFence(new FenceOwner(lineage, epoch));
        queue.submitChange("second", "x/second", "second");
        queue.runBuilds("second");

        assertThat(queue.runStep()).isEqualTo(Lander.StepResult.BACK_OFF);

        assertThat(queue.getMainline().getRemoteError()).contains(expectedError);
        assertThat(queue.getMainline().getIntent()).isNull();
        Mirror mirror = queue.openMirror();
        mirror.pushRefs(List.of("+" + mirror.fetchMainline() + ":" + queue.options.fenceRef()), Duration.ofMinutes(1));
        queue.runLander();
        assertThat(queue.getVerdict("second")).isInstanceOf(Verdict.Landed.class);
    }

    /** A restored cluster gives another lineage to a queue that its backup lacks. */
    @Test
    void firstLandingDoesNotTakeTheFenceFromAnotherQueueOfALaterEpoch() throws IOException {
        queue.submitChange("first", "x/first", "first");
        queue.runBuilds("first");
        queue.claimFence(new FenceOwner(QueueLineage.computeLineage("own", new QueueName("release"), 5), 7));

        assertThat(queue.runStep()).isEqualTo(Lander.StepResult.BACK_OFF);

        assertThat(queue.getMainline().getRemoteError()).contains("has been replaced");
    }

    @Test
    void fenceAsksTheCiToSkipIt() throws IOException {
        queue.landChange("first");

        String fence = readRefs(queue.openMirror()).fence();
        assertThat(queue.remote
                        .getRemoteGit()
                        .runCommand("log", "-1", "--format=%B", fence)
                        .output())
                .contains(" landed\n", "\n[skip ci]\n");
    }

    @Test
    void landsNothingWhileTheDefaultBranchHasItsOwnQueue() throws IOException {
        QueueName other = new QueueName("other");
        queue.applyCommand(
                new Control.SetQueue(other, QueueSettings.INITIAL.withMainline("", TestRemote.MAINLINE), "admin"));
        queue.submitChange("first", "x/first", "first");
        queue.runBuilds("first");

        assertThat(queue.runStep()).isEqualTo(Lander.StepResult.BACK_OFF);

        assertThat(queue.getMainline().getRemoteError()).contains("has its own queue");
        queue.applyCommand(new Control.RemoveQueue(other, "admin"));
        queue.runLander();
        assertThat(queue.getVerdict("first")).isInstanceOf(Verdict.Landed.class);
    }

    @Test
    void submissionDoesNotFollowMainlineOfAnotherCluster() throws IOException {
        queue.landChange("first");
        String recordedTip = queue.getMainline().getCommit();
        queue.claimFence(new FenceOwner("other", 0));
        queue.remote.pushToMainline(Map.of("y/other", "1"));
        BranchFixture branches = new BranchFixture(queue);

        assertThatThrownBy(() -> branches.submitNewBranch("second", "main", Map.of("x/second", "1")))
                .hasMessageContaining("another cluster");
        assertThat(queue.getMainline().getCommit()).isEqualTo(recordedTip);
    }

    /** The other cluster may have a code host, or may have added its queue while another branch was the default one. */
    @ParameterizedTest
    @ValueSource(strings = {"refs/mergeq/fence", "refs/heads/mergeq/fence", "refs/mergeq/branches/main/fence"})
    void newClusterReplacesAnotherOneOnlyAfterAnOperatorsPush(String fenceRef) throws IOException {
        LandingOptions ownOptions = queue.options;
        queue.options = new LandingOptions(ownOptions.commits(), fenceRef);
        queue.claimFence(new FenceOwner("other", 7));
        queue.options = ownOptions;
        queue.submitChange("first", "x/first", "first");
        queue.runBuilds("first");

        assertThat(queue.runStep()).isEqualTo(Lander.StepResult.BACK_OFF);
        assertThat(queue.getMainline().getRemoteError())
                .contains("another cluster", "git push --force origin HEAD:" + fenceRef);

        queue.remote.getCloneGit().runCommand("push", "--force", queue.remote.getUrl(), "HEAD:" + fenceRef);
        queue.runLander();
        queue.assertLanded("first");
    }

    /** The removed queue's position is higher than this one's. */
    @Test
    void fenceOfARemovedQueueShowsARollback() throws IOException {
        String oldTip = queue.getMainline().getCommit();
        pushFenceOfRemovedQueue();
        String oldFence = queue.remote.resolveRevision(RemoteRefs.FENCE_REF);
        queue.landChange("first");
        queue.remote.getRemoteGit().runCommand("update-ref", "refs/heads/main", oldTip);
        queue.remote.getRemoteGit().runCommand("update-ref", RemoteRefs.FENCE_REF, oldFence);

        queue.runLander();

        assertThat(queue.getMainline().getRollbacks().openRollback().lostChanges())
                .containsExactly(new ChangeId("first"));
    }

    @Test
    void recordsTheFenceOnlyAfterTheLastPushOfItsPredecessor() throws IOException {
        queue.landChange("first");
        queue.applyCommand(new Command.StartEpoch(7, 1_000));
        queue.remote.pushToMainline(Map.of("y/other", "1"));

        while (queue.readState(LandingState::readState).fenceEpoch() != 7) {
            assertThat(queue.runStep()).isEqualTo(Lander.StepResult.CONTINUE);
        }

        Mirror mirror = queue.openMirror();
        assertThat(queue.getMainline().getCommit()).isEqualTo(mirror.fetchMainline());
        assertThat(FenceOwner.readOwner(mirror, readRefs(mirror).fence())).contains(new FenceOwner("own", 7));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clusterWithOldDisksLandsNothingUntilItIsRestored(boolean isEmpty) throws IOException {
        if (!isEmpty) {
            queue.submitChange("cancelled", "y/cancelled", "1");
            queue.runBuilds("cancelled");
        }
        LandingFixture.Backup oldDisks = queue.createBackup();
        queue.cancelChange("cancelled");
        queue.landChange("first");
        String fence = readRefs(queue.openMirror()).fence();

        oldDisks.revertDisks();

        assertThat(queue.runStep()).isEqualTo(Lander.StepResult.BACK_OFF);
        assertThat(queue.runStep()).isEqualTo(Lander.StepResult.BACK_OFF);
        assertThat(queue.getMainline().getRemoteError()).contains("empty or old disks", "mergeq restore");
        assertThat(readRefs(queue.openMirror()).fence()).isEqualTo(fence);

        queue.cancelChange("cancelled");
        queue.createBackup().restoreQueue();
        queue.landChange("second");
        assertThat(queue.remote.listLandedChangeIds()).containsExactly("first", "second");
    }

    @Test
    void lossOfACancellationIsDetectedAlthoughNothingHasLanded() throws IOException {
        FenceRefresher refresher = new FenceRefresher(queue, queue.getGuard());
        queue.submitChange("cancelled", "y/cancelled", "1");
        runIntervals(refresher, 3);
        LandingFixture.Backup oldDisks = queue.createBackup();
        queue.cancelChange("cancelled");
        runIntervals(refresher, 2);

        oldDisks.revertDisks();

        assertThat(queue.runStep()).isEqualTo(Lander.StepResult.BACK_OFF);
        assertThat(queue.getMainline().getRemoteError()).contains("empty or old disks");
    }

    /** Every coordinator reads the default queue's fence at its start, but that of an idle further queue only once it has work. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void defaultFenceShowsTheLossOfARequestToAFurtherQueue(boolean isCancellation) throws IOException {
        QueueName tools = new QueueName("tools");
        ChangeId id = new ChangeId("lost");
        Command submission = Command.InQueue.addressCommand(
                tools,
                new Command.SubmitChange(new Submission(
                        new ChangeSpec(id, "ada", "", List.of("x"), 1, null),
                        new Payload("test/1", "", List.of()),
                        "ada",
                        "")));
        queue.executeWithoutLeader(
                new Control.SetQueue(tools, QueueSettings.INITIAL.withMainline("tools", "main"), "admin"));
        if (isCancellation) {
            queue.executeWithoutLeader(submission);
        }
        FenceRefresher refresher = new FenceRefresher(queue, queue.getGuard());
        runIntervals(refresher, 3);
        LandingFixture.Backup oldDisks = queue.createBackup();
        queue.executeWithoutLeader(
                isCancellation
                        ? Command.InQueue.addressCommand(tools, new Command.CancelChange(id, "ada", false))
                        : submission);
        runIntervals(refresher, 2);

        oldDisks.revertDisks();
        StaleStateCheck check = new StaleStateCheck();
        check.compareState(queue.getGuard());

        assertThatThrownBy(check::requireNoRefusal).hasMessageContaining("empty or old disks");
    }

    @Test
    void requestsDoNotRaiseThePositionOfAnOldLogToThatOfTheFence() throws IOException {
        queue.submitChange("cancelled", "y/cancelled", "1");
        queue.runBuilds("cancelled");
        LandingFixture.Backup copy = queue.createBackup();
        queue.cancelChange("cancelled");
        queue.landChange("first");

        copy.revertDisks();
        FenceRefresher refresher = new FenceRefresher(queue, queue.getGuard());
        for (int index = 0; index < 5; index++) {
            refresher.refreshFence();
            queue.runStep();
        }

        assertThat(queue.remote.listLandedChangeIds()).containsExactly("first");
        assertThat(queue.getMainline().getRemoteError()).contains("empty or old disks");
    }

    /** Each {@code firstAction} would raise the position before the new epoch has compared it with the fence. */
    @ParameterizedTest
    @ValueSource(strings = {"landing", "submission", "refresh"})
    void recoveryFromAnOldDiskHoldsChanges(String firstAction) throws IOException {
        queue.landChange("first");
        queue.submitChange("cancelled", "y/cancelled", "1");
        queue.runBuilds("cancelled");
        LandingFixture.Backup oldDisk = queue.createBackup();
        queue.cancelChange("cancelled");
        queue.landChange("second");

        oldDisk.revertDisks();
        queue.applyCommand(new Command.StartEpoch(7, 0, null));
        if (firstAction.equals("submission")) {
            Mirror mirror = queue.openMirror();
            MainlineInspector inspector =
                    new MainlineInspector(mirror, queue.createAnalyzer(mirror), queue.history::findChange);
            new MainlineRecorder(queue, mirror, inspector, queue.options, queue.getGuard()).recordRemoteTip();
        } else if (firstAction.equals("refresh")) {
            FenceRefresher refresher = new FenceRefresher(queue, queue.getGuard());
            refresher.refreshFence();
            refresher.refreshFence();
        }
        queue.runLander();

        assertThat(queue.remote.listLandedChangeIds()).containsExactly("first", "second");
        assertThat(queue.getChange("cancelled").getHoldReason()).isEqualTo(HoldReason.UNCONFIRMED);
    }

    @Test
    void queueThatLandsChangesOrIsIdleRequestsNoFurtherFence() throws IOException {
        FenceRefresher refresher = new FenceRefresher(queue, queue.getGuard());
        for (String id : List.of("first", "second")) {
            queue.submitChange(id, "x/" + id, id);
            runIntervals(refresher, 1);
            queue.runBuilds(id);
            queue.runLander();
        }

        runIntervals(refresher, 4);

        assertThat(queue.getMainline().getPosition()).isEqualTo(2);
    }

    private void runIntervals(FenceRefresher refresher, int count) throws IOException {
        for (int index = 0; index < count; index++) {
            refresher.refreshFence();
            queue.runLander();
        }
    }

    @Test
    void positionOfARemovedQueueDoesNotMakeTheStateLookOld() throws IOException {
        Mirror mirror = queue.openMirror();
        pushFenceOfRemovedQueue();
        FenceGuard guard = new FenceGuard(queue, mirror, queue.options, "own");

        guard.requestClaim(guard.readFence());
        guard.excludePredecessor(0, InstantSource.fixed(LandingFixture.LANDER_START_TIME));

        assertThat(guard.classifyFence(guard.readFence())).isEqualTo(FenceStatus.OWN);
    }

    private RemoteRefs readRefs(Mirror mirror) throws IOException {
        return RemoteRefs.readRefs(mirror, queue.options.fenceRef());
    }

    private void pushFenceOfRemovedQueue() throws IOException {
        new GitIntentRemote(queue.openMirror(), queue.options)
                .pushAbandonment(new LandingIntent(
                        new FenceOwner(QueueLineage.computeLineage("own", new QueueName("removed"), 5), 0)
                                .createIntentId("old"),
                        queue.getMainline().getCommit(),
                        "",
                        1,
                        List.of(),
                        100,
                        "refs/heads/main"));
    }
}
