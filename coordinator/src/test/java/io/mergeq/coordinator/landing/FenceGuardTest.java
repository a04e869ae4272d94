package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.Verdict;
import io.mergeq.git.Mirror;
import io.mergeq.git.landing.FenceOwner;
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

    @Test
    void newClusterReplacesAnotherOneOnTheSameHistory() throws IOException {
        queue.claimFence(new FenceOwner("other", 7));

        queue.landChange("first");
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
    void positionOfAnotherClusterDoesNotMakeTheStateLookOld() throws IOException {
        LandingFixture.Backup newCluster = queue.createBackup();
        queue.landChange("first");
        newCluster.revertDisks();
        Mirror mirror = queue.openMirror();
        FenceGuard guard = new FenceGuard(queue, mirror, queue.options, "new");

        guard.requestClaim(guard.readFence());
        guard.excludePredecessor(0, InstantSource.fixed(LandingFixture.LANDER_START_TIME));

        assertThat(guard.classifyFence(guard.readFence())).isEqualTo(FenceStatus.OWN);
    }

    private RemoteRefs readRefs(Mirror mirror) throws IOException {
        return RemoteRefs.readRefs(mirror, queue.options.fenceRef());
    }
}
