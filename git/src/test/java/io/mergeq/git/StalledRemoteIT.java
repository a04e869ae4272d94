package io.mergeq.git;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.config.CertificateAuthority;
import io.mergeq.config.ServerTls;
import io.mergeq.git.testing.FaultyProxy;
import io.mergeq.git.testing.GitHttpServer;
import io.mergeq.git.testing.SshServer;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class StalledRemoteIT {
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(2);
    private static final String STALL_MESSAGE = "received nothing from the remote for 2 s";
    private static final int FILE_BYTES = 200_000;

    enum Transport {
        HTTPS,
        SSH
    }

    private final Path directory;
    private final TestRemote remote;
    private final List<AutoCloseable> servers = new ArrayList<>();
    private FaultyProxy proxy;
    private Git git;

    StalledRemoteIT(@TempDir Path directory) throws IOException {
        this.directory = directory;
        remote = new TestRemote(directory);
        byte[] content = new byte[FILE_BYTES];
        new Random(1).nextBytes(content);
        remote.pushToMainline(Map.of("large", Base64.getEncoder().encodeToString(content)));
    }

    @AfterEach
    void closeServers() throws Exception {
        for (AutoCloseable server : servers) {
            server.close();
        }
    }

    @ParameterizedTest
    @CsvSource({"HTTPS, 0", "HTTPS, 100000", "SSH, 0", "SSH, 100000"})
    void endsFetchThatStallsInHandshakeOrTransfer(Transport transport, int deliveredBytes) throws IOException {
        startServer(transport, "-o BatchMode=yes");
        proxy.discardResponsesAfter(deliveredBytes);

        assertThatThrownBy(this::fetchMainline).hasMessage("git fetch " + STALL_MESSAGE);

        proxy.discardResponsesAfter(Long.MAX_VALUE);
        fetchMainline();
    }

    @ParameterizedTest
    @EnumSource
    void completesSlowFetch(Transport transport) throws IOException {
        startServer(transport, "");
        proxy.limitResponseRate(FILE_BYTES / 5);

        fetchMainline();
    }

    @Test
    void completesSlowUpload() throws IOException {
        startServer(Transport.HTTPS, "");
        fetchMainline();
        remote.getRemoteGit().runCommand("update-ref", "refs/heads/main", "main^");
        proxy.limitRequestRate(FILE_BYTES / 6);

        git.runCommand("push", Mirror.REMOTE, "refs/test/main:refs/heads/main");
    }

    @Test
    @Timeout(120)
    void endsStalledCommandOnceOutageIsOver() throws Exception {
        startServer(Transport.HTTPS, "");
        proxy.discardResponsesAfter(0);
        for (String idleTime : List.of("2 s", "4 s", "8 s")) {
            assertThatThrownBy(this::fetchMainline).hasMessageEndingWith("for " + idleTime);
        }
        long connectionCount = proxy.countConnections();
        GitTask<GitResult> fetch = GitTask.startTask(() -> git.runCommand("fetch", Mirror.REMOTE, "main"));
        while (proxy.countConnections() < connectionCount + 2) {
            Thread.sleep(10);
        }

        proxy.discardResponsesAfter(Long.MAX_VALUE);

        assertThatThrownBy(fetch::run).hasMessageContaining("received nothing").hasMessageNotContaining("16 s");
        fetchMainline();
    }

    @Test
    void completesPushWithSlowListOfRefs() throws IOException {
        startServer(Transport.HTTPS, "");
        fetchMainline();
        String tip = remote.resolveRevision("main");
        Files.write(
                Path.of(remote.getUrl(), "packed-refs"),
                IntStream.range(0, 30_000)
                        .mapToObj(index -> tip + " refs/pull/" + index + "/head")
                        .toList());
        proxy.limitResponseRate(300_000);

        pushBranch("copy");
    }

    @ParameterizedTest
    @EnumSource
    void waitsForSlowHookOfServerThatSendsKeepalives(Transport transport) throws IOException {
        startServer(transport, "");
        installSlowHook(5, 1);

        pushBranch("copy");
    }

    @Test
    void learnsToWaitForServerThatSendsNoKeepalives() throws IOException {
        startServer(Transport.HTTPS, "");
        installSlowHook(6, 0);

        assertThatThrownBy(() -> pushBranch("first")).hasMessage("git push " + STALL_MESSAGE);
        fetchMainline();
        assertThatThrownBy(() -> pushBranch("second")).hasMessageEndingWith("for 4 s");
        pushBranch("third");
        pushBranch("fourth");
    }

    @Test
    void returnsToMinimumTimeoutAfterFastCommand() throws IOException {
        startServer(Transport.HTTPS, "");
        for (int count = 0; count < 2; count++) {
            proxy.discardResponsesAfter(0);
            assertThatThrownBy(this::fetchMainline).hasMessageEndingWith(STALL_MESSAGE);
            proxy.discardResponsesAfter(Long.MAX_VALUE);
            fetchMainline();
        }
    }

    @ParameterizedTest
    @EnumSource
    void respectsLongerTimeoutOfUser(Transport transport) throws IOException {
        startServer(transport, "-o ServerAliveInterval=60");
        appendUserConfig("[http \"https://127.0.0.1:" + proxy.getPort() + "\"]\nlowSpeedLimit = 1\nlowSpeedTime = 60");
        installSlowHook(4, 0);

        pushBranch("copy");
    }

    private void startServer(Transport transport, String sshOptions) throws IOException {
        String url;
        if (transport == Transport.HTTPS) {
            ServerTls tls = new CertificateAuthority().writeServerTls(directory, "127.0.0.1");
            GitHttpServer server = new GitHttpServer(remote, tls);
            startProxy(server, server.getPort());
            url = server.getUrl().replace(":" + server.getPort(), ":" + proxy.getPort());
        } else {
            SshServer server = new SshServer(directory);
            startProxy(server, server.getPort());
            url = "ssh://127.0.0.1:" + proxy.getPort() + remote.getUrl();
            appendUserConfig("[core]\nsshCommand = " + server.getClientCommand() + " " + sshOptions);
        }
        git = Mirror.open(directory.resolve("mirror"), url, IDLE_TIMEOUT, Optional.empty())
                .getRemoteGit()
                .withTimeout(Duration.ofMinutes(1))
                .withVariable("HOME", directory.toString())
                .withVariable("GIT_SSL_CAINFO", directory.resolve("ca.pem").toString());
    }

    private void appendUserConfig(String section) throws IOException {
        Files.write(
                directory.resolve(".gitconfig"),
                List.of(section),
                StandardOpenOption.CREATE,
                StandardOpenOption.APPEND);
    }

    private void startProxy(AutoCloseable server, int serverPort) throws IOException {
        servers.add(server);
        proxy = new FaultyProxy(serverPort);
        servers.add(0, proxy);
    }

    private void installSlowHook(int durationS, int keepaliveIntervalS) throws IOException {
        fetchMainline();
        remote.getRemoteGit().runCommand("config", "receive.keepAlive", Integer.toString(keepaliveIntervalS));
        remote.installHook("pre-receive", "sleep " + durationS);
    }

    private void fetchMainline() throws IOException {
        git.runCommand("fetch", "--quiet", Mirror.REMOTE, "+main:refs/test/main");
        assertThat(git.runCommand("rev-parse", "refs/test/main").getFirstLine())
                .isEqualTo(remote.resolveRevision("main"));
    }

    private void pushBranch(String name) throws IOException {
        git.runCommand("push", Mirror.REMOTE, "refs/test/main:refs/heads/" + name);
        assertThat(remote.resolveRevision(name)).isEqualTo(remote.resolveRevision("main"));
    }
}
