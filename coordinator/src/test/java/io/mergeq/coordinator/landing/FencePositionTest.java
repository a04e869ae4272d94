package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.config.LandingConfig;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.git.Mirror;
import io.mergeq.git.landing.Fence;
import io.mergeq.git.landing.FenceOwner;
import io.mergeq.git.landing.RemoteRefs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FencePositionTest {
    private static final FenceOwner OWNER = new FenceOwner("own", 0);

    @TempDir
    Path directory;

    private LandingFixture queue;

    @Test
    void fenceAdvancesAtEachLandingDirectPushAndRequest() throws IOException {
        queue = new LandingFixture(directory);
        landChange("first");
        assertFenceIsCurrent(1);

        queue.remote.pushToMainline(Map.of("y/direct", "1"));
        queue.runLander();
        assertFenceIsCurrent(2);

        queue.applyCommand(new MainlineCommand.RequestFence());
        queue.runLander();
        assertFenceIsCurrent(3);
    }

    @Test
    void upgradeAddsPositionToFenceOfRelease05() throws IOException {
        queue = new LandingFixture(directory, RulesVersion.V4);
        landChange("first");
        String tip = queue.getMainline().getCommit();
        assertThat(queue.remote
                        .getRemoteGit()
                        .runCommand("log", "-1", "--format=%b", RemoteRefs.FENCE_REF)
                        .output()
                        .strip())
                .isEqualTo(tip);
        assertThat(readFence()).isEqualTo(new Fence(readFence().commit(), OWNER, tip, 0, null));

        queue.applyCommand(new Command.RaiseRulesVersion(RulesVersion.V5));
        queue.runLander();

        assertFenceIsCurrent(1);
    }

    @Test
    void newLeaderReplacesDeletedFence() throws IOException {
        queue = new LandingFixture(directory);
        landChange("first");
        queue.remote.getRemoteGit().runCommand("update-ref", "-d", RemoteRefs.FENCE_REF);

        queue.replaceLeader();
        queue.runLander();

        assertFenceIsCurrent(1);
    }

    @Test
    void restoredQueueContinuesAfterPositionOfItsPredecessor() throws IOException {
        queue = new LandingFixture(directory);
        LandingFixture.Backup backup = queue.createBackup();
        landChange("first");
        landChange("second");

        backup.restoreQueue();

        assertThat(readFence().position())
                .isEqualTo(2)
                .isEqualTo(queue.getMainline().getFencePosition());
        // The move that the restored queue has recorded follows the two landings of its predecessor.
        assertThat(queue.getMainline().getPosition()).isEqualTo(3);
    }

    @Test
    void queueWithoutChangesPushesNoFence() throws IOException {
        queue = new LandingFixture(directory);
        queue.remote.pushToMainline(Map.of("y/direct", "1"));
        queue.runLander();

        assertThat(readFence()).isEqualTo(Fence.ABSENT);
    }

    @Test
    void readOfFenceBranchDownloadsOnlyNewCommits() throws IOException {
        queue = new LandingFixture(directory);
        Mirror mirror = queue.openMirror();
        mirror.fetchMainline();
        Fence.readFence(mirror, extendFenceBranch(200));
        long earlierCount = countPackedObjects(mirror);

        Fence.readFence(mirror, extendFenceBranch(1));

        assertThat(countPackedObjects(mirror)).isEqualTo(earlierCount).isGreaterThan(200);
    }

    private String extendFenceBranch(int commitCount) throws IOException {
        String ref = LandingConfig.FENCE_BRANCH_REF;
        String commit = "commit " + ref + "\ncommitter a <a@b> 1800000000 +0000\ndata 0\n";
        queue.remote
                .getRemoteGit()
                .runWithInput(
                        commitCount == 1 ? commit + "from " + ref + "^0\n" : commit.repeat(commitCount),
                        "fast-import",
                        "--quiet");
        return queue.remote.resolveRevision(ref);
    }

    /** Git stores a download of at least 100 objects as a pack. */
    private static long countPackedObjects(Mirror mirror) throws IOException {
        return Long.parseLong(mirror.getGit()
                .runCommand("count-objects", "-v")
                .output()
                .replaceFirst("(?s).*in-pack: (\\d+).*", "$1"));
    }

    private void landChange(String id) throws IOException {
        queue.submitChange(id, "x/" + id, id);
        queue.runBuilds(id);
        queue.runLander();
    }

    private void assertFenceIsCurrent(long expectedPosition) throws IOException {
        Fence fence = readFence();
        assertThat(fence)
                .isEqualTo(new Fence(
                        fence.commit(),
                        OWNER,
                        queue.remote.resolveRevision("main"),
                        expectedPosition,
                        "refs/heads/main"));
        assertThat(queue.getMainline().getPosition()).isEqualTo(expectedPosition);
        assertThat(queue.getMainline().getFencePosition()).isEqualTo(expectedPosition);
    }

    private Fence readFence() throws IOException {
        Mirror mirror = queue.openMirror();
        return Fence.readFence(
                mirror, RemoteRefs.readRefs(mirror, RemoteRefs.FENCE_REF).fence());
    }
}
