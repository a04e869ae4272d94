package io.mergeq.git;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GitTest {
    @TempDir
    Path directory;

    @Test
    void timeoutEndsDescendants() throws IOException {
        Git git = new Git(directory).withTimeout(Duration.ofSeconds(2));
        assertThatThrownBy(() -> git.runCommand("-c", "alias.block=!echo $$ > pid; exec sleep 600", "block"))
                .hasMessageContaining("timeout of 2000 ms");

        long pid = Long.parseLong(Files.readString(directory.resolve("pid")).strip());
        Awaitility.await()
                .atMost(Duration.ofMinutes(1))
                .until(() -> ProcessHandle.of(pid)
                        .flatMap(process -> process.info().command())
                        .isEmpty());
    }

    @ParameterizedTest
    @ValueSource(strings = {"KILL", "TERM"})
    void killedCommandGivesNoResult(String signal) {
        Git git = new Git(directory).withCommandPrefix(List.of("sh", "-c", "kill -" + signal + " $$"));

        assertThatThrownBy(() -> git.runUnchecked("", List.of("version"))).isInstanceOf(GitException.class);
    }

    @Test
    void readsThatReturnNoDataCountAsIdle() {
        Git git = new Git(directory)
                .withTimeout(Duration.ofSeconds(30))
                .withStallDetector(new StallDetector(Duration.ofSeconds(1)).createFactory(List.of()));
        String script = "mkfifo pipe; while :; do read </dev/null; read -t 0.1 <>pipe; done";

        assertThatThrownBy(() -> git.runCommand("-c", "alias.poll=!bash -c '" + script + "'", "poll"))
                .hasMessageContaining("received nothing");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ada:p@ssword", "ada:12/password", "password"})
    void errorsHoldNoCredentials(String credentials) throws IOException {
        Git git = Mirror.open(directory, "/unused").getGit();
        assertThatThrownBy(() ->
                        git.runCommand("check-ref-format", "--branch", "https://" + credentials + "@host/repository"))
                .hasMessageContaining("https://***@host/repository")
                .hasMessageNotContaining("ssword");
    }

    @Test
    void passesLargeInputAndOutputWithoutDeadlock() throws IOException {
        String text = "梧桐 line\n".repeat(200_000);
        assertThat(new Git(directory).runWithInput(text, "stripspace").output()).isEqualTo(text);
    }

    @Test
    void readsUserConfigOnlyForRemoteCommands() throws IOException {
        Files.writeString(directory.resolve(".gitconfig"), "[merge]\nrenames = false\n");
        Git git = new Git(directory).withVariable("HOME", directory.toString());
        assertThat(git.runCommand("config", "--list").output()).doesNotContain("merge.renames");
        assertThat(git.withUserConfig().runCommand("config", "--list").output()).contains("merge.renames");
    }
}
