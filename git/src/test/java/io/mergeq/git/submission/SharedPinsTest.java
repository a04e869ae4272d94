package io.mergeq.git.submission;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.model.ChangeId;
import io.mergeq.git.Git;
import io.mergeq.git.Mirror;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedPinsTest {
    private static final int MIN_PIN_COUNT_TO_SHARE = 4;
    private static final int MAX_COMMITS_PER_PIN = 3;
    private static final String DECLINING_HOOK = "! grep -q '^00* .*/shared-'";

    @TempDir
    private Path directory;

    private TestQueue queue;
    private Git remoteGit;
    private CommitPins pins;
    private final List<String> commits = new ArrayList<>();

    @BeforeEach
    void createQueue() throws IOException {
        queue = new TestQueue(directory);
        remoteGit = queue.remote.getRemoteGit();
        pins = createPins("leader");
    }

    @Test
    void sharesPinsOnlyInLongQueueOfUpgradedCluster() throws IOException {
        submitChanges(3);
        runRound(pins);
        assertThat(queue.listPinnedCommits()).containsExactlyInAnyOrderElementsOf(commits);

        submitChanges(3);
        pins.updateSharedPins(pins.listPins(), /* sharesNewPins= */ false);
        assertThat(queue.listPinnedCommits()).containsExactlyInAnyOrderElementsOf(commits);

        runRound(pins);
        List<String> sharedPins = queue.listPinnedCommits();
        assertThat(sharedPins).hasSize(2);
        assertThat(listReachableCommits()).containsExactlyElementsOf(commits);

        runRound(createPins("successor"));
        assertThat(queue.listPinnedCommits()).isEqualTo(sharedPins);
    }

    @Test
    void pinOfAChangeAcceptedAfterTheListingIsNotLost() throws IOException {
        CommitPins.Listing earlier = pins.listPins();
        submitChanges(1);
        CommitPins.Listing later = pins.listPins();
        Mirror readOnlyMirror = Mirror.open(directory.resolve("read-only"), queue.remote.getUrl())
                .withoutPushes();

        assertThat(new CommitPins(readOnlyMirror, queue)
                        .restoreLostPins(
                                new CommitPins.Listing(
                                        earlier.pins(), earlier.sharedPins(), later.queue(), later.changesByPin()),
                                readOnlyMirror.fetchMainline()))
                .isEmpty();
    }

    @Test
    void commitOfFinalChangeBecomesUnreachable() throws IOException {
        submitChanges(6);
        runRound(pins);
        cancelChanges(1, 4, 5);

        runRound(createPins("successor"));

        assertThat(listReachableCommits()).containsExactly(commits.get(0), commits.get(2), commits.get(3));
        assertThat(queue.listPinnedCommits()).hasSize(1);

        queue.landChange("c0");
        cancelChanges(2, 3);
        runRound(pins);
        assertThat(queue.listPinnedCommits()).isEmpty();
    }

    @Test
    void pushesCommitsOfLostSharedPinAgain() throws IOException {
        submitChanges(6);
        runRound(pins);
        String ref = remoteGit
                .runCommand("for-each-ref", "--format=%(refname)", CommitPins.PREFIX)
                .getFirstLine();
        remoteGit.runCommand("update-ref", "-d", ref);
        remoteGit.runCommand("gc", "--prune=now");

        runRound(pins);

        assertThat(listReachableCommits()).containsExactlyElementsOf(commits);
    }

    @Test
    void formerLeaderWithOldListingLosesNoCommit() throws IOException {
        submitChanges(4);
        runRound(pins);
        cancelChanges(0);
        CommitPins.Listing oldListing = pins.listPins();
        submitChanges(4);
        runRound(createPins("successor"));

        pins.updateSharedPins(oldListing, /* sharesNewPins= */ true);

        assertThat(listReachableCommits()).containsExactlyElementsOf(commits.subList(1, 8));
    }

    @Test
    void changesKeepOwnPinsIfHookDeclinesSharedPins() throws IOException {
        submitChanges(6);
        queue.remote.installHook("pre-receive", DECLINING_HOOK);

        runRound(pins);

        assertThat(queue.listPinnedCommits()).containsExactlyInAnyOrderElementsOf(commits);
    }

    @Test
    void cancelledCommitBecomesUnreachableIfHookDeclinesReplacement() throws IOException {
        submitChanges(6);
        runRound(pins);
        queue.remote.installHook("pre-receive", DECLINING_HOOK);
        cancelChanges(0);

        runRound(pins);

        assertThat(listReachableCommits()).containsExactlyElementsOf(commits.subList(1, 6));
    }

    @Test
    void fetchesCommitOfSharedPinWithoutProtocolVersion2() throws IOException {
        submitChanges(4);
        runRound(pins);
        Mirror mirror = Mirror.open(directory.resolve("worker"), queue.remote.getUrl());
        mirror.getGit().runCommand("config", "remote.mergeq.uploadPack", "env -u GIT_PROTOCOL git upload-pack");

        assertThat(mirror.tryFetchCommits(List.of(commits.get(1)))).isTrue();
        assertThat(mirror.getGit().runCommand("show", commits.get(1) + ":c1").output())
                .isEqualTo("c1");
    }

    private CommitPins createPins(String mirrorName) throws IOException {
        Mirror mirror = Mirror.open(directory.resolve(mirrorName), queue.remote.getUrl());
        mirror.fetchMainline();
        return new CommitPins(mirror, queue, MIN_PIN_COUNT_TO_SHARE, MAX_COMMITS_PER_PIN);
    }

    /** Deletes each branch after its submission, so that only a pin reaches its commit. */
    private void submitChanges(int count) throws IOException {
        for (int index = 0; index < count; index++) {
            String name = "c" + commits.size();
            commits.add(queue.submitNewBranch(name, "main", Map.of(name, name))
                    .change()
                    .commit());
            remoteGit.runCommand("branch", "-D", name);
        }
    }

    private void cancelChanges(int... indexes) {
        for (int index : indexes) {
            assertThat(queue.executeCommand(new Command.CancelChange(new ChangeId("c" + index), "mei", true)))
                    .isEmpty();
        }
    }

    private void runRound(CommitPins leaderPins) throws IOException {
        CommitPins.Listing listing = leaderPins.listPins();
        assertThat(leaderPins.restoreLostPins(listing, queue.remote.resolveRevision("main")))
                .isEmpty();
        leaderPins.deleteUnusedPins(listing);
        leaderPins.updateSharedPins(listing, /* sharesNewPins= */ true);
    }

    /** Returns the submitted commits that a ref of the remote reaches. */
    private List<String> listReachableCommits() throws IOException {
        String reachable = remoteGit.runCommand("rev-list", "--all").output();
        return commits.stream().filter(reachable::contains).toList();
    }
}
