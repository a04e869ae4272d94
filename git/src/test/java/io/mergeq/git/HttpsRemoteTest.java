package io.mergeq.git;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.config.CertificateAuthority;
import io.mergeq.config.ServerTls;
import io.mergeq.git.testing.GitHttpServer;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpsRemoteTest {
    private final Path home;
    private final TestRemote remote;
    private final ServerTls tls;

    @AutoClose
    private final GitHttpServer server;

    HttpsRemoteTest(@TempDir Path home) throws IOException {
        this.home = home;
        remote = new TestRemote(home);
        tls = new CertificateAuthority().writeServerTls(home, "127.0.0.1");
        server = new GitHttpServer(remote, tls);
    }

    @Test
    void fetchesAndPushesWithoutPasswordInCommandLines() throws IOException {
        fetchAndPush(server.getUrl());

        assertThat(server.getCommandLines())
                .anyMatch(line -> line.contains("git-remote-http"))
                .noneMatch(line -> line.contains(GitHttpServer.SECRET));
    }

    @Test
    void refusesCertificateOfUnknownAuthority() throws IOException {
        new CertificateAuthority().writeClientTls(home);

        assertThatThrownBy(() -> fetchAndPush(server.getUrl()))
                .hasMessageContaining("certificate")
                .hasMessageNotContaining(GitHttpServer.SECRET);
        assertThat(server.getUserNames()).isEmpty();
    }

    @Test
    void usesNetrcIfUrlHasNoCredentials() throws IOException {
        writeNetrc("bot", GitHttpServer.SECRET);

        fetchAndPush(server.getUrl().replaceFirst("//.*@", "//"));

        assertThat(server.getUserNames()).containsExactly("bot");
    }

    @Test
    void prefersNetrcToCredentialsOfUrl() throws IOException {
        writeNetrc("bot", GitHttpServer.SECRET);

        fetchAndPush(server.getUrl());

        assertThat(server.getUserNames()).containsExactly("bot");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ada", "bot"})
    void usesCredentialsOfUrlIfNetrcEntryIsRefused(String login) throws IOException {
        writeNetrc(login, "expired");

        fetchAndPush(server.getUrl());

        assertThat(server.getUserNames()).containsExactly("ada");
    }

    private void writeNetrc(String login, String password) throws IOException {
        Files.writeString(home.resolve(".netrc"), "machine 127.0.0.1 login " + login + " password " + password + "\n");
    }

    private void fetchAndPush(String url) throws IOException {
        Git git = Mirror.open(home.resolve("mirror"), url)
                .getRemoteGit()
                .withVariable("HOME", home.toString())
                .withVariable("GIT_SSL_CAINFO", tls.trust().trustedCertificate().toString());
        git.runCommand("fetch", Mirror.REMOTE, "main");
        git.runCommand("push", Mirror.REMOTE, "FETCH_HEAD:refs/heads/copy");
        assertThat(remote.resolveRevision("copy")).isEqualTo(remote.resolveRevision("main"));
    }
}
