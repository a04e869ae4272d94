package io.mergeq.git;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.git.testing.GitHttpServer;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HttpRemoteTest {
    private final TestRemote remote;
    private final Mirror mirror;

    @AutoClose
    private final GitHttpServer server;

    HttpRemoteTest(@TempDir Path directory) throws IOException {
        remote = new TestRemote(directory);
        server = new GitHttpServer(remote);
        mirror = Mirror.open(directory.resolve("mirror"), server.getUrl());
    }

    @Test
    void fetchesAndPushesWithoutPasswordInCommandLines() throws IOException {
        String tip = mirror.fetchMainline();
        mirror.pushRefs(List.of(tip + ":refs/heads/copy"), Duration.ofMinutes(1))
                .requireSuccess();

        assertThat(remote.resolveRevision("copy")).isEqualTo(tip);
        assertThat(server.getCommandLines())
                .anyMatch(line -> line.contains("git-remote-http"))
                .noneMatch(line -> line.contains(GitHttpServer.SECRET));
    }

    @Test
    void keepsPasswordAfterRefusal() throws IOException {
        server.setPasswordRevoked(true);
        assertThatThrownBy(mirror::fetchMainline)
                .hasMessageContaining("Authentication failed")
                .hasMessageNotContaining(GitHttpServer.SECRET);
        server.setPasswordRevoked(false);

        assertThat(mirror.fetchMainline()).isEqualTo(remote.resolveRevision("main"));
    }

    @Test
    void sendsTokenInUserNameWithoutShowingOrStoringIt(@TempDir Path home) throws IOException {
        assertThat(listRefsAs(GitHttpServer.SECRET, home)).contains("refs/heads/main");

        assertThat(server.getCommandLines())
                .anyMatch(line -> line.contains("git-remote-http"))
                .noneMatch(line -> line.contains(GitHttpServer.SECRET));
        assertThat(home.resolve(".git-credentials")).doesNotExist();
    }

    @Test
    void asksHelperOfUserForMissingPassword(@TempDir Path home) throws IOException {
        String otherAccount = server.getUrl().replace("ada:", "mei:");
        Files.write(home.resolve(".git-credentials"), List.of(otherAccount, server.getUrl()));

        assertThat(listRefsAs("ada", home)).contains("refs/heads/main");
    }

    @Test
    void ignoresCredentialSettingsOfUser(@TempDir Path home) throws IOException {
        Files.writeString(
                home.resolve(".gitconfig"), "[credential]\nhelper = store\nusername = mei\nuseHttpPath = true\n");
        mirror.getRemoteGit().withVariable("HOME", home.toString()).runCommand("ls-remote", Mirror.REMOTE);

        assertThat(home.resolve(".git-credentials")).doesNotExist();
    }

    private String listRefsAs(String userName, Path home) throws IOException {
        Files.writeString(home.resolve(".gitconfig"), "[credential]\nhelper = store\n");
        return Mirror.open(home.resolve("mirror"), server.getUrl().replaceFirst("//.*@", "//" + userName + "@"))
                .getRemoteGit()
                .withVariable("HOME", home.toString())
                .runCommand("ls-remote", Mirror.REMOTE)
                .output();
    }
}
