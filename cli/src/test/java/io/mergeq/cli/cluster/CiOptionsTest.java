package io.mergeq.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.cli.CommandException;
import io.mergeq.config.CiCancellation;
import io.mergeq.config.CiConfig;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.CodeHostCredentials;
import io.mergeq.config.Token;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class CiOptionsTest {
    private static final URI URL = URI.create("http://127.0.0.1:8010");
    private static final CodeHostConfig GITEA = new CodeHostConfig(
            CodeHostConfig.Type.GITEA,
            URL,
            "acme/app",
            CodeHostConfig.DEFAULT_LABEL,
            URL,
            Token.generate(),
            Duration.ofSeconds(10),
            new CodeHostCredentials.AccessToken(Token.generate()),
            Optional.empty(),
            CodeHostConfig.Mode.LIVE);

    @Test
    void keepsWhatAnEarlierConnectionStored(@TempDir Path directory) throws IOException {
        Path login = Files.writeString(directory.resolve("login"), "\uFEFFqueue:pass word\r\n");
        Optional<CiConfig> stored = applyOptions(
                Optional.empty(),
                "--ci-check=b",
                "--ci-check=a",
                "--ci-account=ci-bot",
                "--ci-timeout=1h",
                "--ci-fail-fast",
                "--ci-buildbot-url=" + URL + "/",
                "--ci-buildbot-login-file=" + login);

        assertThat(applyOptions(stored)).isEqualTo(stored);
        assertThat(applyOptions(stored, "--ci-check=test (linux, 17)"))
                .contains(new CiConfig(
                        List.of("test (linux, 17)"),
                        new CiConfig.Account("ci-bot"),
                        Optional.of(Duration.ofHours(1)),
                        CiConfig.DEFAULT_START_TIMEOUT,
                        /* failsFast= */ true,
                        Optional.of(new CiCancellation.Buildbot(
                                URL, Optional.of(new CiCancellation.Login("queue", new Token("pass word")))))));
        assertThat(applyOptions(stored, "--ci-actions").flatMap(CiConfig::cancellation))
                .isEmpty();
        assertThat(applyOptions(stored, "--no-ci-fail-fast").map(CiConfig::failsFast))
                .contains(false);
        assertThat(applyOptions(stored, "--no-ci")).isEmpty();
        assertThat(applyOptions(Optional.empty())).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "--ci-timeout=1h, require --ci-check",
        "--ci-check=mergeq, own status",
        "--ci-app-id=7, only GitHub has Apps",
        "--ci-account=a --ci-actions, only one of",
        "--ci-check=a --ci-buildbot-url=http://127.0.0.1, needs the CI's account",
        "--ci-account=a --ci-buildbot-login-file=login, requires --ci-buildbot-url"
    })
    void refusesContradictingOptions(String arguments, String expectedError) {
        assertThatThrownBy(() -> applyOptions(Optional.empty(), arguments.split(" ")))
                .isInstanceOf(CommandException.class)
                .hasMessageContaining(expectedError);
    }

    private static Optional<CiConfig> applyOptions(Optional<CiConfig> stored, String... arguments) {
        return CommandLine.populateCommand(new CiOptions(), arguments).applyOptions(stored, GITEA);
    }
}
