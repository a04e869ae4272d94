package io.mergeq.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.MoreFiles;
import io.mergeq.config.ConfigException;
import io.mergeq.config.DirectoryMarker;
import io.mergeq.config.PrivateFiles;
import io.mergeq.config.SandboxConfig;
import io.mergeq.config.SandboxConfig.Network;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every file that a command tries to reach is one that the test has created. */
class BubblewrapSandboxTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final Path directory;
    private final Path checkout;
    private final Map<String, String> nodeVariables;

    private final AtomicInteger commandCount = new AtomicInteger();

    @BeforeAll
    static void requireBubblewrap() throws Exception {
        assumeTrue(
                "true".equals(System.getenv("CI"))
                        || new ProcessBuilder(
                                                "sh",
                                                "-c",
                                                "command -v bwrap && command -v slirp4netns && test -w /dev/net/tun")
                                        .start()
                                        .waitFor()
                                == 0,
                "bwrap, slirp4netns or access to /dev/net/tun is missing");
    }

    BubblewrapSandboxTest(@TempDir Path directory) throws IOException {
        this.directory = directory;
        this.checkout = Files.createDirectories(directory.resolve("data/checkout"));
        this.nodeVariables = Map.of(
                "HOME",
                directory + "/home",
                "PATH",
                "%1$s/home/tool/bin:%1$s/home/bin:%1$s/home/.local/bin:/usr/bin:/bin".formatted(directory),
                "SECRET",
                "secret",
                "PASSED",
                "node value");
    }

    @Test
    void showsToolchainButNoOtherFileOfTheHomeDirectory() throws Exception {
        writeFiles(
                "home/tool/bin/a",
                "home/tool/lib/b",
                "home/bin/c",
                "home/lib/d",
                "home/.local/lib/e",
                "home/.local/bin/f",
                "home/.netrc",
                "data/other-checkout/g",
                "data/checkout/h");

        assertThat(listReadableFiles(SandboxConfig.DEFAULT))
                .containsExactlyInAnyOrder(
                        "home/tool/bin/a", "home/tool/lib/b", "home/bin/c", "home/.local/bin/f", "data/checkout/h");
        runCommand(SandboxConfig.DEFAULT, "echo changed | tee h ../../home/bin/c");
        assertThat(checkout.resolve("h")).hasContent("changed");
        assertThat(directory.resolve("home/bin/c")).hasContent("text");
    }

    @Test
    void hidesCredentialsBelowAConfiguredPath() throws Exception {
        writeFiles("public", "data/mirror/credentials", "home/.netrc", "worker/worker.yaml", "worker/key.pem");
        for (String name : List.of("client.yaml", "coordinator-1/coordinator.yaml")) {
            PrivateFiles.replaceFile(directory.resolve(name), "text");
        }
        SandboxConfig config = new SandboxConfig(
                SandboxConfig.Type.BUBBLEWRAP,
                List.of(),
                List.of(directory),
                List.of(),
                Optional.of(directory.resolve("worker/worker.yaml")));

        assertThat(listReadableFiles(config)).containsExactly("public");
        runCommand(config, "cd ../..; echo changed | tee public client.yaml worker/worker.yaml");
        assertThat(directory.resolve("public")).hasContent("changed");
        assertThat(directory.resolve("client.yaml")).hasContent("text");
        assertThat(directory.resolve("worker/worker.yaml")).hasContent("text");
    }

    @Test
    void hidesEveryClusterAndNodeBelowAConfiguredPath() throws Exception {
        writeFiles(
                "public/worker.yaml",
                "cluster/cluster.lock",
                "cluster/coordinator-1/coordinator.yaml",
                "cluster/workers/a/worker.yaml",
                "a/b/c/d/e/cluster/cluster.lock",
                "a/b/c/d/e/cluster/client.yaml",
                "a/b/worker-data/process.lock",
                "a/b/worker-data/builds/0/checkout/file",
                "jobs/mergeq-jobs",
                "jobs/1/builds/0/checkout/file",
                "data/checkout/source/process.lock");
        Files.writeString(directory.resolve("a/client.yaml"), "format: mergeq-client/1\ntext\n");
        SandboxConfig config = new SandboxConfig(
                SandboxConfig.Type.BUBBLEWRAP,
                List.of(),
                List.of(directory),
                List.of(),
                Optional.of(directory.resolve("cluster/workers/a/worker.yaml")));
        Files.createFile(DirectoryMarker.NODE_DATA.getFile(directory.resolve("data")));

        assertThat(listReadableFiles(config))
                .containsExactlyInAnyOrder("public/worker.yaml", "data/checkout/source/process.lock");
        runCommand(config, "cd ../..; mv a/b a/renamed; touch a/b/file");
        assertThat(directory.resolve("a/renamed")).doesNotExist();
        assertThat(directory.resolve("a/b/file")).exists();
    }

    @Test
    void hidesClusterInsideAnInstallationOnPath() throws Exception {
        writeFiles("home/tool/lib/a", "home/tool/var/cluster/cluster.lock", "home/tool/var/cluster/client.yaml");

        assertThat(listReadableFiles(SandboxConfig.DEFAULT)).containsExactly("home/tool/lib/a");
    }

    @Test
    @Timeout(120)
    void hidesADataDirectoryThatIsCreatedBetweenRuns() throws Exception {
        CapturedCommand command =
                createCommand(SandboxConfig.DEFAULT.withWritablePaths(directory), "cat ../../later/process.lock");
        runCommand(command, TIMEOUT);
        writeFiles("later/process.lock");

        // The result of a search is reused for a short time.
        while (!runCommand(command, TIMEOUT).isEmpty()) {
            Thread.sleep(50);
        }
    }

    @Test
    @Timeout(120)
    void newNodeWaitsForABuildThatSeesItsDataDirectory() throws Exception {
        Sandbox sandbox = BubblewrapSandbox.open(
                SandboxConfig.DEFAULT.withWritablePaths(directory), directory.resolve("data"), nodeVariables);
        List<String> words =
                new ArrayList<>(sandbox.createCommandPrefix(List.of(), List.of(checkout), Optional.empty()));
        words.addAll(List.of("sh", "-c", "echo; cat"));
        ProcessBuilder builder = new ProcessBuilder(words).directory(checkout.toFile());
        builder.environment().put("MERGEQ_BUILD_ID", "b1");
        Process build = builder.start();
        assertThat(build.getInputStream().read()).isEqualTo('\n');
        writeFiles("later/process.lock");

        FutureTask<Sandbox> start = new FutureTask<>(
                () -> BubblewrapSandbox.open(SandboxConfig.DEFAULT, directory.resolve("later"), nodeVariables));
        new Thread(start).start();

        assertThat(catchThrowable(() -> start.get(3, TimeUnit.SECONDS))).isInstanceOf(TimeoutException.class);
        build.getOutputStream().close();
        assertThat(start.get()).isNotNull();
    }

    @Test
    void refusesToShowADataDirectory() throws Exception {
        writeFiles("jobs/mergeq-jobs");

        assertThatThrownBy(() -> runCommand(SandboxConfig.DEFAULT.withWritablePaths(directory.resolve("jobs")), "true"))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("is a data directory");
    }

    @ParameterizedTest
    @EnumSource(Network.class)
    void reachesTheLoopbackOfTheNodeOnlyWithItsNetwork(Network network) throws Exception {
        try (ServerSocket server = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
            String command = "(: </dev/tcp/127.0.0.1/%d) && echo connected".formatted(server.getLocalPort());

            assertThat(runCommand(SandboxConfig.DEFAULT.withNetwork(network), command))
                    .isEqualTo(network == Network.HOST ? "connected\n" : "");
        }
    }

    @Test
    void concurrentCommandsHaveDifferentNetworkNamespaces() throws Exception {
        String command = """
                mktemp started-XXXX >/dev/null
                until [ "$(ls started-* | wc -l)" = 2 ]; do sleep 0.02; done
                readlink /proc/self/ns/net""";
        CapturedCommand first = createCommand(SandboxConfig.DEFAULT, command);
        CapturedCommand second = createCommand(SandboxConfig.DEFAULT, command);
        FutureTask<String> firstNamespace = new FutureTask<>(() -> runCommand(first, TIMEOUT));
        new Thread(firstNamespace).start();

        assertThat(runCommand(second, TIMEOUT)).startsWith("net:").isNotEqualTo(firstNamespace.get());
    }

    /** It only reads the routing table, and sends no packet. */
    @Test
    void routesEverythingButLinkLocalAndLoopbackAddresses() throws Exception {
        String output = runCommand(
                SandboxConfig.DEFAULT, "ip route del prohibit 169.254.0.0/16; ip route; ip -6 route show default");

        assertThat(output.lines().map(String::strip))
                .contains("prohibit 169.254.0.0/16", "prohibit 127.0.0.0/8")
                .filteredOn(line -> line.startsWith("default"))
                .containsExactly("default via 198.51.100.2 dev tap0");
    }

    @Test
    void resolvesTheNameOfTheMachineToItsOwnLoopback() throws Exception {
        assertThat(runCommand(SandboxConfig.DEFAULT, "getent -s files ahostsv4 \"$(uname -n)\""))
                .startsWith("127.");
    }

    @Test
    void showsConfiguredPathThroughItsSymbolicLink() throws Exception {
        writeFiles("version-2/file");
        Path link = Files.createSymbolicLink(directory.resolve("current"), Path.of("version-2"));
        SandboxConfig config = SandboxConfig.DEFAULT.withWritablePaths(link, directory.resolve("missing"));

        assertThat(runCommand(config, "cat ../../current/file")).isEqualTo("text");
    }

    @Test
    void passesOnlyListedAndConfiguredVariables() throws Exception {
        SandboxConfig config = new SandboxConfig(
                SandboxConfig.Type.BUBBLEWRAP,
                List.of(),
                List.of(),
                List.of("PASSED", "SET=a=b", "UNSET"),
                Optional.empty());

        assertThat(runCommand(config, "env").lines())
                .contains("PASSED=node value", "SET=a=b", "HOME=" + directory.resolve("data/cache"))
                .noneMatch(line -> line.startsWith("SECRET=") || line.startsWith("UNSET="));
    }

    @Test
    void serverEndsWithItsRunAndCommandWithItsTimeout() throws Exception {
        CapturedCommand command = createCommand(SandboxConfig.DEFAULT, """
                flock --nonblock lock printf free
                (flock 9 && { sleep 600 & }) 9>lock
                [ ! -e endless ] || sleep 600""");

        assertThat(runCommand(command, TIMEOUT)).isEqualTo("free");
        Path endless = Files.createFile(checkout.resolve("endless"));
        assertThatThrownBy(() -> runCommand(command, Duration.ofMillis(500))).isInstanceOf(TimeoutException.class);
        Files.delete(endless);
        assertThat(runCommand(command, TIMEOUT)).isEqualTo("free");
    }

    private List<String> listReadableFiles(SandboxConfig config) throws Exception {
        return runCommand(config, "cd ../.. && grep -rlx text").lines().toList();
    }

    private String runCommand(SandboxConfig config, String command) throws Exception {
        return runCommand(createCommand(config, command), TIMEOUT);
    }

    private String runCommand(CapturedCommand command, Duration timeout) throws Exception {
        try (SharedCache.Lease lease =
                new SharedCache(directory.resolve("data"), "test-" + commandCount.getAndIncrement()).openLease()) {
            return command.runCommand(checkout, checkout, lease.getLayer(), timeout, bytes -> {})
                    .output();
        }
    }

    private CapturedCommand createCommand(SandboxConfig config, String command) throws Exception {
        return new CapturedCommand(
                BubblewrapSandbox.open(config, directory.resolve("data"), nodeVariables), command, 1 << 20);
    }

    private void writeFiles(String... names) throws IOException {
        for (String name : names) {
            MoreFiles.createParentDirectories(directory.resolve(name));
            Files.writeString(directory.resolve(name), "text");
        }
    }
}
