package io.mergeq.git;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MirrorTest {
    private final TestRemote remote;
    private final Mirror mirror;

    MirrorTest(@TempDir Path directory) throws IOException {
        remote = new TestRemote(directory);
        mirror = Mirror.open(directory.resolve("mirror"), remote.getUrl());
    }

    @Test
    void fetchesOldMainlineCommitWithoutProtocolVersion2() throws IOException {
        // An SSH server passes this variable on only if its AcceptEnv lists it.
        mirror.getGit().runCommand("config", "remote.mergeq.uploadPack", "env -u GIT_PROTOCOL git upload-pack");
        List<String> commits = List.of(
                remote.resolveRevision("main"),
                remote.createBranch("a", Map.of("a", "1")).commit());
        remote.pushToMainline(Map.of("b", "2"));
        mirror.fetchCommits(commits);

        assertThat(mirror.containsCommits(commits)).isTrue();
    }

    @Test
    void doesNotRequestCompleteCommitAgain() throws IOException {
        String first = remote.createBranch("first", Map.of("a", "1")).commit();
        mirror.fetchCommits(List.of(first));
        // The remote refuses a request for a commit that it has pruned.
        remote.getRemoteGit().runCommand("branch", "-D", "first");
        remote.getRemoteGit().runCommand("gc", "--prune=now");
        List<String> commits =
                List.of(first, remote.createBranch("second", Map.of("b", "2")).commit());
        mirror.fetchCommits(commits);

        assertThat(mirror.containsCommits(commits)).isTrue();
    }

    @Test
    void completesCommitOfInterruptedFetch() throws IOException {
        String first = remote.createBranch("first", Map.of("a", "1")).commit();
        String content =
                remote.getRemoteGit().runCommand("cat-file", "commit", first).output();
        mirror.getGit().runWithInput(content, "hash-object", "-w", "-t", "commit", "--stdin");
        List<String> commits =
                List.of(first, remote.createBranch("second", Map.of("b", "2")).commit());
        mirror.fetchCommits(commits);

        assertThat(mirror.containsCommits(commits)).isTrue();
    }

    @Test
    void sharesOneFetchAmongWaitingThreads() throws IOException {
        List<String> commits = createCommits("a", "b", "c", "d");

        assertThat(fetchConcurrently(commits)).containsOnly(true);
        assertThat(mirror.containsCommits(commits)).isTrue();
        assertThat(Files.readAllLines(mirror.getDirectory().resolve("fetches"))).hasSize(2);
    }

    @Test
    void missingCommitFailsOnlyItsOwnFetch() throws IOException {
        List<String> commits = new ArrayList<>(createCommits("a", "b", "c"));
        commits.add(2, "1".repeat(40));

        assertThat(fetchConcurrently(commits)).containsExactly(true, true, false, true);
    }

    @Test
    void cloneWritesCommitGraph() throws IOException {
        mirror.fetchMainline();

        assertThat(mirror.getDirectory().resolve("objects/info/commit-graphs/commit-graph-chain"))
                .isNotEmptyFile();
    }

    @Test
    void refusesStaleTipOfShallowRemote() throws IOException {
        mirror.fetchMainline();
        remote.pushToMainline(Map.of("a", "1"));
        Files.writeString(Path.of(remote.getUrl(), "shallow"), remote.pushToMainline(Map.of("a", "2")) + "\n");

        assertThatThrownBy(mirror::fetchMainline).hasMessageContaining("shallow repository");
    }

    @Test
    void overridesUserSettingsThatPruneFetchedCommits() throws IOException {
        Path home = remote.getCloneDirectory();
        Files.writeString(home.resolve(".gitconfig"), "[gc]\npruneExpire = now\n");
        List<String> commits =
                List.of(remote.createBranch("a", Map.of("a", "1")).commit());
        mirror.fetchCommits(commits);
        mirror.getRemoteGit().withVariable("HOME", home.toString()).runCommand("gc");

        assertThat(mirror.containsCommits(commits)).isTrue();
    }

    private List<String> createCommits(String... branches) throws IOException {
        List<String> commits = new ArrayList<>();
        for (String branch : branches) {
            commits.add(remote.createBranch(branch, Map.of(branch, "1")).commit());
        }
        return commits;
    }

    /** Fetches each commit on its own thread, and holds the first fetch until the others wait. Returns which succeeded. */
    private List<Boolean> fetchConcurrently(List<String> commits) throws IOException {
        String uploadPack = "echo >> fetches; until [ -e released ]; do sleep 0.02; done; git upload-pack";
        mirror.getGit().runCommand("config", "remote.mergeq.uploadPack", uploadPack);
        List<CompletableFuture<Boolean>> results = new ArrayList<>();
        for (String commit : commits) {
            CompletableFuture<Boolean> result = new CompletableFuture<>();
            Thread thread = new Thread(() -> result.complete(tryFetchCommit(commit)));
            thread.start();
            await().until(() -> results.isEmpty()
                    ? Files.exists(mirror.getDirectory().resolve("fetches"))
                    : Stream.of(thread.getStackTrace())
                            .anyMatch(frame -> frame.getMethodName().equals("runWithMainlineLock")));
            results.add(result);
        }
        Files.createFile(mirror.getDirectory().resolve("released"));
        return results.stream().map(CompletableFuture::join).toList();
    }

    private boolean tryFetchCommit(String commit) {
        try {
            mirror.fetchCommits(List.of(commit));
            return true;
        } catch (GitException e) {
            return false;
        }
    }
}
