package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.core.command.Command;
import io.mergeq.core.queue.Verdict;
import io.mergeq.git.Mirror;
import io.mergeq.git.landing.FenceOwner;
import io.mergeq.git.landing.RemoteRefs;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FenceGuardTest {
    private LandingFixture queue;

    @BeforeEach
    void createQueue(@TempDir Path directory) throws IOException {
        queue = new LandingFixture(directory);
    }

    @Test
    void recoveredClusterTakesTheFenceBeforeItLandsAnything() throws IOException {
        landChange("first");

        queue.applyCommand(new Command.StartEpoch(7, 1_000));
        queue.runLander();

        Mirror mirror = queue.openMirror();
        assertThat(FenceOwner.readOwner(mirror, readRefs(mirror).fence())).contains(new FenceOwner("own", 7));
    }

    @ParameterizedTest
    @CsvSource({"own, 7, has been replaced", "other, 0, another cluster"})
    void landsNothingUntilAnOperatorTakesTheFenceFromItsOwner(String lineage, long epoch, String expectedError)
            throws IOException {
        landChange("first");
        claimFence(new FenceOwner(lineage, epoch));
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

    @Test
    void submissionDoesNotFollowMainlineOfAnotherCluster() throws IOException {
        landChange("first");
        String recordedTip = queue.getMainline().getCommit();
        claimFence(new FenceOwner("other", 0));
        queue.remote.pushToMainline(Map.of("y/other", "1"));
        BranchFixture branches = new BranchFixture(queue);

        assertThatThrownBy(() -> branches.submitNewBranch("second", "main", Map.of("x/second", "1")))
                .hasMessageContaining("another cluster");
        assertThat(queue.getMainline().getCommit()).isEqualTo(recordedTip);
    }

    @Test
    void newClusterReplacesAnotherOneOnTheSameHistory() throws IOException {
        claimFence(new FenceOwner("other", 7));

        landChange("first");
    }

    @Test
    void recordsTheFenceOnlyAfterTheLastPushOfItsPredecessor() throws IOException {
        landChange("first");
        queue.applyCommand(new Command.StartEpoch(7, 1_000));
        queue.remote.pushToMainline(Map.of("y/other", "1"));

        while (queue.readState(LandingState::readState).fenceEpoch() != 7) {
            assertThat(queue.runStep()).isEqualTo(Lander.StepResult.CONTINUE);
        }

        Mirror mirror = queue.openMirror();
        assertThat(queue.getMainline().getCommit()).isEqualTo(mirror.fetchMainline());
        assertThat(FenceOwner.readOwner(mirror, readRefs(mirror).fence())).contains(new FenceOwner("own", 7));
    }

    private void landChange(String id) throws IOException {
        queue.submitChange(id, "x/" + id, id);
        queue.runBuilds(id);
        queue.runLander();
        assertThat(queue.getVerdict(id)).isInstanceOf(Verdict.Landed.class);
    }

    private void claimFence(FenceOwner owner) throws IOException {
        Mirror mirror = queue.openMirror();
        owner.claimFence(mirror, queue.options, readRefs(mirror), 1_800_000_000);
    }

    private RemoteRefs readRefs(Mirror mirror) throws IOException {
        return RemoteRefs.readRefs(mirror, queue.options.fenceRef());
    }
}
