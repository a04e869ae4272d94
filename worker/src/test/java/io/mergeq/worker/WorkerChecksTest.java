package io.mergeq.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.api.ApiException;
import io.mergeq.config.ConfigException;
import io.mergeq.git.testing.GitHttpServer;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkerChecksTest {
    private final TestRemote remote;
    private final GitHttpServer server;
    private final String url;

    WorkerChecksTest(@TempDir Path directory) throws IOException {
        remote = new TestRemote(directory);
        server = new GitHttpServer(remote);
        url = server.getUrl();
    }

    @AfterEach
    void closeServer() {
        server.close();
    }

    @Test
    void refusesAPushCredentialOfASlowRemote() {
        server.delayNextResponse(Duration.ofSeconds(6));

        assertThatThrownBy(() -> checkCredential(Duration.ZERO)).isInstanceOf(ConfigException.class);
    }

    @Test
    void refusesAPushCredentialOnceTheRemoteAnswers() {
        server.setRateLimited(true);
        CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS).execute(() -> server.setRateLimited(false));

        assertThatThrownBy(() -> checkCredential(Duration.ofMinutes(1))).isInstanceOf(ConfigException.class);
    }

    @Test
    void reportsThatTheRemoteHasNotAnswered() {
        server.close();

        assertThatThrownBy(() -> checkCredential(Duration.ZERO))
                .isInstanceOf(ApiException.class)
                .hasMessageContaining("cannot verify")
                .hasMessageNotContaining(GitHttpServer.SECRET);
    }

    @Test
    void acceptsACredentialThatTheRemoteRefuses() throws IOException {
        remote.getRemoteGit().runCommand("config", "http.receivepack", "false");
        assertThatCode(() -> checkCredential(Duration.ZERO)).doesNotThrowAnyException();

        server.setPasswordRevoked(true);
        assertThatCode(() -> checkCredential(Duration.ZERO)).doesNotThrowAnyException();
    }

    @Test
    void startWaitsForNoHangingRemoteButStillRefusesAPushCredential() throws IOException {
        assertThatThrownBy(() -> WorkerChecks.verifyReadOnlyAccess(url, false, Duration.ofMinutes(1)))
                .isInstanceOf(ConfigException.class);

        try (ServerSocket silentServer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            String silentUrl = "http://bot:secret@127.0.0.1:" + silentServer.getLocalPort() + "/main.git";

            assertThat(WorkerChecks.verifyReadOnlyAccess(silentUrl, false, Duration.ofMillis(100)))
                    .isFalse();
        }
    }

    private void checkCredential(Duration timeout) throws IOException {
        WorkerChecks.refusePushCredential(url, /* checksAccount= */ false, timeout);
    }
}
