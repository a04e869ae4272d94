package io.mergeq.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.MoreFiles;
import io.mergeq.config.PrivateFiles;
import io.mergeq.config.SandboxConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every file that a command tries to reach is one that the test has created. */
class BubblewrapSandboxTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final Path directory;
    private final Path checkout;
    private final Map<String, String> nodeVariables;

    @BeforeAll
    static void requireBubblewrap() throws Exception {
        assumeTrue(
                "true".equals(System.getenv("CI"))
                        || new ProcessBuilder("sh", "-c", "command -v bwrap")
                                        .start()
                                        .waitFor()
                                == 0,
                "bwrap is not on PATH");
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
    void serverSurvivesBetweenRunsUntilATimeout() throws Exception {
        RepeatedCommand command = createCommand(SandboxConfig.DEFAULT, """
                [ ! -e endless ] || sleep 60
                if kill -0 "$(cat /tmp/server.pid)"; then printf reused; else sleep 60 & echo $! >/tmp/server.pid; fi""");

        assertThat(command.runCommand(TIMEOUT).output()).isEmpty();
        assertThat(command.runCommand(TIMEOUT).output()).isEqualTo("reused");
        Path endless = Files.createFile(checkout.resolve("endless"));
        assertThatThrownBy(() -> command.runCommand(Duration.ofMillis(100))).isInstanceOf(TimeoutException.class);
        Files.delete(endless);
        assertThat(command.runCommand(TIMEOUT).output()).isEmpty();
    }

    private List<String> listReadableFiles(SandboxConfig config) throws Exception {
        return runCommand(config, "cd ../.. && grep -rlx text").lines().toList();
    }

    private String runCommand(SandboxConfig config, String command) throws Exception {
        return createCommand(config, command).runCommand(TIMEOUT).output();
    }

    private RepeatedCommand createCommand(SandboxConfig config, String command) throws Exception {
        return new RepeatedCommand(
                BubblewrapSandbox.open(config, directory.resolve("data"), nodeVariables),
                new LayeredCache(directory.resolve("data"), "test"),
                checkout,
                command,
                1 << 20);
    }

    private void writeFiles(String... names) throws IOException {
        for (String name : names) {
            MoreFiles.createParentDirectories(directory.resolve(name));
            Files.writeString(directory.resolve(name), "text");
        }
    }
}
