package io.mergeq.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CiConfigTest {
    private static final String CODE_HOST = """
              code_host:
                type: gitea
                url: http://127.0.0.1:3000
                repository: acme/app
                public_url: http://127.0.0.1:7400
                webhook_secret: 0123456789abcdef
                token: 0123456789abcdef
            """;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{checks: [test, 'build (linux, 17)', '007']}",
                "{account: ci-bot, timeout: 2h, start_timeout: 1m, fail_fast: true}",
                "{account: ci-bot, buildbot: {url: 'http://127.0.0.1:8010', login: 'mergeq:hidden:word'}}",
                "{account: 'ci[bot]', cancel_request: {method: PUT, url: 'http://127.0.0.1/${number}?key=hidden',"
                        + " headers: ['Authorization: hidden'], body: '${branch}'}}"
            })
    void savesWhatWasLoadedAndPrintsNoSecret(String ci) throws IOException {
        CoordinatorConfig config = loadConfig(CODE_HOST, ci);
        Path copy = directory.resolve("copy.yaml");
        config.save(copy);

        assertThat(config.repository().flatMap(RepositoryConfig::ci)).isPresent();
        assertThat(CoordinatorConfig.load(copy).repository().flatMap(RepositoryConfig::ci))
                .isEqualTo(config.repository().flatMap(RepositoryConfig::ci));
        assertThat(config.toString()).doesNotContain("hidden");
    }

    @Test
    void defaultsToActionsWithoutTimeout() throws IOException {
        assertThat(loadConfig(CODE_HOST, "{checks: [b, a, b]}").repository().flatMap(RepositoryConfig::ci))
                .contains(new CiConfig(
                        List.of("a", "b"),
                        new CiConfig.Actions(),
                        Optional.empty(),
                        CiConfig.DEFAULT_START_TIMEOUT,
                        /* failsFast= */ false,
                        Optional.empty()));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {checks: [mergeq]}                                               | mergeq's own status
            {checks: test}                                                   | must be a list
            {app_id: 7}                                                      | only GitHub has Apps
            {account: a, app_id: 7}                                          | together with account
            {buildbot: {url: 'http://127.0.0.1'}}                            | needs the CI's account
            {account: a, buildbot: {url: 'http://127.0.0.1', login: secret}} | USER:PASSWORD
            {account: a, cancel_request: {url: 'http://127.0.0.1/stop'}}     | must identify the run
            {account: a, cancel_request: {url: 'http://127.0.0.1/${id}'}}    | but have [id]
            {account: a, cancel_request: {url: 'http://127.0.0.1:${number}'}}| only in its path and query
            """)
    void namesTheLineOfAnInvalidSetting(String ci, String expectedProblem) {
        assertThatThrownBy(() -> loadConfig(CODE_HOST, ci))
                .hasMessageMatching(".*coordinator.yaml:\\d+: repository.ci.*")
                .hasMessageContaining(expectedProblem);
    }

    @Test
    void requiresACodeHostThatItMayPushTo() {
        assertThatThrownBy(() -> loadConfig("", "{checks: [test]}")).hasMessageContaining("requires code_host");
        assertThatThrownBy(() -> loadConfig(CODE_HOST + "    mode: shadow\n", "{checks: [test]}"))
                .hasMessageContaining("shadow mode pushes no branch");
    }

    private CoordinatorConfig loadConfig(String codeHost, String ci) throws IOException {
        Path file = directory.resolve("coordinator.yaml");
        ClusterDefinition.create(List.of(HostPort.LOOPBACK_HOST), 7400, 50, Optional.empty())
                .createCoordinatorConfig(0, directory.resolve("data"))
                .save(file);
        Files.writeString(
                file, Files.readString(file) + "repository:\n  url: /repository\n" + codeHost + "  ci: " + ci);
        return CoordinatorConfig.load(file);
    }
}
