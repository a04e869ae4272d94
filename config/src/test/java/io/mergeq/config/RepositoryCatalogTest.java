package io.mergeq.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RepositoryCatalogTest {
    private static final String URL = "http://127.0.0.1:1/team/tools";
    private static final String URL_WITH_PASSWORD = "http://bot:secret@127.0.0.1:1/team/tools.git";
    private static final RepositoryConfig CLUSTER = RepositoryConfig.of("http://bot:other@127.0.0.1:1/team/main")
            .withSandbox(new SandboxConfig(
                    SandboxConfig.Type.NONE,
                    List.of(),
                    List.of(),
                    List.of("TOKEN=secret"),
                    Optional.empty(),
                    SandboxConfig.Network.NONE));

    @TempDir
    Path directory;

    @Test
    void repositoryWithoutFileInheritsNoSecret() {
        RepositoryConfig config = openCatalog().getConfig(URL);

        assertThat(config.url()).isEqualTo(URL);
        assertThat(config.sandbox().variables()).isEmpty();
        assertThat(config.sandbox().type()).isEqualTo(SandboxConfig.Type.NONE);
    }

    @Test
    void newFileIsFoundAndKeepsItsContentWhileInvalid() throws IOException {
        RepositoryCatalog catalog = openCatalog();
        Path file = RepositoryCatalog.saveRepository(
                directory.resolve("coordinator.yaml"), RepositoryConfig.of(URL_WITH_PASSWORD));

        assertThat(catalog.reloadFiles()).isTrue();
        assertThat(catalog.getConfig(URL).url()).isEqualTo(URL_WITH_PASSWORD);

        Files.writeString(file, "format: mergeq-repository/1\n");
        assertThat(catalog.reloadFiles()).isFalse();
        assertThat(catalog.getConfig(URL).url()).isEqualTo(URL_WITH_PASSWORD);
        assertThat(catalog.findProblem()).get().asString().contains(file.toString(), "url");
        assertThatThrownBy(this::openCatalog).isInstanceOf(ConfigException.class);
    }

    @Test
    void keyMovesWithTheCoordinatorsDirectory() throws IOException {
        Path former = directory.resolve("former");
        RepositoryCatalog.saveRepository(
                former.resolve("coordinator.yaml"),
                RepositoryConfig.of(URL)
                        .withCodeHost(
                                new CodeHostConfig(
                                        CodeHostConfig.Type.GITEA,
                                        URI.create("http://127.0.0.1:3000"),
                                        "acme/tools",
                                        "mergeq",
                                        URI.create("http://127.0.0.1:7400"),
                                        Token.generate(),
                                        Duration.ofSeconds(10),
                                        new CodeHostCredentials.AccessToken(Token.generate()),
                                        Optional.empty(),
                                        CodeHostConfig.Mode.LIVE),
                                LandingConfig.DEFAULT.withSigningKey(former.resolve("key"))));

        Path moved = Files.move(former, directory.resolve("moved"));

        assertThat(new RepositoryCatalog(CLUSTER, Optional.of(moved.resolve("coordinator.yaml")))
                        .getConfig(URL)
                        .landing()
                        .signingKey())
                .hasValue(moved.resolve("key"));
    }

    private RepositoryCatalog openCatalog() {
        return new RepositoryCatalog(CLUSTER, Optional.of(directory.resolve("coordinator.yaml")));
    }
}
