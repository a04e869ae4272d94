package io.mergeq.git;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.git.landing.RemoteRefs;
import io.mergeq.git.testing.FaultyProxy;
import io.mergeq.git.testing.GitHttpServer;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RefListerTest {
    private final Path directory;
    private final TestRemote remote;
    private final String tip;

    RefListerTest(@TempDir Path directory) throws IOException {
        this.directory = directory;
        remote = new TestRemote(directory);
        tip = remote.resolveRevision("main");
        remote.getRemoteGit().runCommand("update-ref", RemoteRefs.FENCE_REF, tip);
    }

    @Test
    void responseDoesNotGrowWithOtherRefs() throws IOException {
        try (GitHttpServer server = new GitHttpServer(remote);
                FaultyProxy proxy = new FaultyProxy(server.getPort())) {
            Mirror mirror = Mirror.open(
                    directory.resolve("mirror"),
                    server.getUrl().replace(":" + server.getPort(), ":" + proxy.getPort()));
            Files.write(
                    Path.of(remote.getUrl(), "packed-refs"),
                    Stream.of("heads", "pull", "tags")
                            .flatMap(kind ->
                                    IntStream.range(0, 5_000).mapToObj(index -> tip + " refs/" + kind + "/" + index))
                            .toList());

            assertThat(readRefs(mirror)).isEqualTo(new RemoteRefs("refs/heads/main", tip, tip));
            assertThat(proxy.countResponseBytes()).isLessThan(5_000);
        }
    }

    @Test
    void followsDefaultBranchThatChangesWithoutItsCommit() throws IOException {
        Mirror mirror = Mirror.open(directory.resolve("mirror"), remote.getUrl());
        for (String branch : List.of("refs/heads/main", "refs/heads/\u00e9", "refs/heads/other")) {
            remote.getRemoteGit().runWithInput("update " + branch + " " + tip + "\n", "update-ref", "--stdin");
            Files.writeString(Path.of(remote.getUrl(), "HEAD"), "ref: " + branch + "\n");

            assertThat(readRefs(mirror)).isEqualTo(new RemoteRefs(branch, tip, tip));
        }
    }

    @Test
    void readsRemoteWithoutProtocolVersion2() throws IOException {
        Mirror mirror = Mirror.open(directory.resolve("mirror"), remote.getUrl());
        mirror.getGit()
                .runCommand("config", "remote." + Mirror.REMOTE + ".uploadpack", "GIT_PROTOCOL= git upload-pack");

        assertThat(List.of(readRefs(mirror), readRefs(mirror)))
                .containsOnly(new RemoteRefs("refs/heads/main", tip, tip));
    }

    private static RemoteRefs readRefs(Mirror mirror) throws GitException {
        return RemoteRefs.readRefs(mirror, RemoteRefs.FENCE_REF);
    }
}
