package io.mergeq.git;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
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
}
