package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.codehost.CodeHostException;
import io.mergeq.core.command.Command;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.landing.FenceOwner;
import io.mergeq.git.landing.RemoteRefs;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FenceGateTest {
    private LandingFixture queue;
    private Mirror mirror;
    private Instant now = LandingFixture.LANDER_START_TIME;
    private Function<String, Optional<String>> hostRefReader = ref -> Optional.of(readFence());

    @BeforeEach
    void createQueue(@TempDir Path directory) throws IOException {
        queue = new LandingFixture(directory);
        mirror = queue.openMirror();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newClusterOpensOnceTheHostShowsItsClaim(boolean isRemote) throws IOException {
        FenceGate gate = createGate(isRemote);
        assertThat(updateGate(gate)).isFalse();
        assertThat(gate.findProblem()).isEmpty();

        queue.runLander();

        assertThat(updateGate(gate)).isTrue();
        assertThat(FenceOwner.readOwner(mirror, readFence())).contains(new FenceOwner("own", 0));
    }

    @Test
    void newLeaderPushesNothingToTheHostsOwnUrl() throws IOException {
        queue.landChange("first");
        String fence = readFence();

        assertThat(settleGate(createGate(/* isRemote= */ true))).isTrue();
        assertThat(readFence()).isEqualTo(fence);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newLeaderOpensWithoutTheBranchOnlyIfItsFenceRemains(boolean hasFence) throws IOException {
        queue.landChange("first");
        String fence = readFence();
        hostRefReader = ref -> Optional.of(fence);
        queue.remote.getRemoteGit().runCommand("update-ref", "-d", "refs/heads/main");
        if (!hasFence) {
            queue.remote.getRemoteGit().runCommand("update-ref", "-d", queue.options.fenceRef());
        }

        assertThat(updateGate(createGate(/* isRemote= */ true))).isEqualTo(hasFence);
    }

    /** Without a restore, the cluster is a copy of the data directory, and its repository starts with the real fence. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clusterOnACopyOfTheRepositoryStaysClosed(boolean isRestored) throws IOException {
        queue.landChange("first");
        String realFence = readFence();
        hostRefReader = ref -> Optional.of(realFence);
        if (isRestored) {
            queue.createBackup().restoreQueue();
        }
        FenceGate gate = createGate(/* isRemote= */ false);

        assertThat(settleGate(gate)).isFalse();
        assertThat(gate.findProblem().orElseThrow()).contains("may name a copy");
    }

    @Test
    void recoveredClusterWithoutACodeHostOpensOnceItHasTakenTheFence() {
        queue.applyCommand(new Command.StartEpoch(7, 1_000));
        FenceGate gate = new FenceGate(queue.getGuard(), Optional.empty(), () -> now);
        assertThat(updateGate(gate)).isFalse();

        queue.runLander();

        assertThat(updateGate(gate)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"own, 7, has been replaced", "other, 0, another cluster"})
    void closesWhenAnotherClusterTakesTheFenceAndLeavesItThere(String lineage, long epoch, String expectedProblem)
            throws IOException {
        FenceGate gate = createGate(/* isRemote= */ true);
        assertThat(settleGate(gate)).isTrue();

        queue.claimFence(new FenceOwner(lineage, epoch));
        String fence = readFence();

        assertThat(settleGate(gate)).isFalse();
        assertThat(gate.findProblem().orElseThrow()).contains(expectedProblem);
        assertThat(readFence()).isEqualTo(fence);
    }

    @Test
    void outageOfTheHostDelaysTheOpeningButDoesNotClose() {
        Function<String, Optional<String>> workingReader = hostRefReader;
        Function<String, Optional<String>> failingReader = ref -> {
            throw new CodeHostException("status 502");
        };
        FenceGate gate = createGate(/* isRemote= */ true);

        hostRefReader = failingReader;
        assertThat(settleGate(gate)).isFalse();
        assertThat(gate.findProblem().orElseThrow()).contains("status 502");
        hostRefReader = workingReader;
        assertThat(settleGate(gate)).isTrue();
        hostRefReader = failingReader;
        assertThat(settleGate(gate)).isTrue();

        gate.updateGate(/* isLeader= */ false);
        assertThat(gate.isOpen()).isFalse();
    }

    private FenceGate createGate(boolean isRemote) {
        return new FenceGate(
                queue.getGuard(),
                Optional.of(new FenceGate.HostRepository(ref -> hostRefReader.apply(ref), isRemote)),
                () -> now);
    }

    /** Returns whether {@code gate} is open after an update. */
    private boolean updateGate(FenceGate gate) {
        now = now.plus(FenceGate.OPEN_POLL_INTERVAL);
        gate.updateGate(/* isLeader= */ true);
        return gate.isOpen();
    }

    /** Like {@link #updateGate}, after the lander has served any request of {@code gate}. */
    private boolean settleGate(FenceGate gate) {
        updateGate(gate);
        queue.runStep();
        return updateGate(gate);
    }

    private String readFence() {
        try {
            return RemoteRefs.readRefs(mirror, queue.options.fenceRef()).fence();
        } catch (GitException e) {
            throw new AssertionError(e);
        }
    }
}
