package io.mergeq.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepositoryUrlsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "https://user:secret@LocalHost:443/team/tools.git/",
                "git@localhost:team/tools.git",
                "ssh://git@localhost:22//team/tools",
                "git://localhost/team/tools/.git"
            })
    void spellingsOfOneRepositoryHaveOneKey(String url) {
        assertThat(RepositoryUrls.computeKey(url)).isEqualTo("localhost/team/tools");
    }

    @Test
    void otherPortIsAnotherRepository() {
        assertThat(RepositoryUrls.computeKey("http://127.0.0.1:3000/a"))
                .isNotEqualTo(RepositoryUrls.computeKey("http://127.0.0.1:3001/a"));
    }

    @Test
    void pathsFollowLinksAndSuffixes(@TempDir Path directory) throws IOException {
        Path repository =
                Files.createDirectories(directory.resolve("a.git/objects")).resolveSibling("");
        Path link = Files.createSymbolicLink(directory.resolve("link"), repository);

        assertThat(Stream.of(link + "/", "file://" + repository, directory + "/a")
                        .map(RepositoryUrls::computeKey))
                .containsOnly(repository.toRealPath().toString());
    }

    @Test
    void onlySshUserIsNoSecret() {
        assertThat(List.of("https://token@localhost/a", "ssh://git:secret@localhost/a", "https://localhost/a?token=1"))
                .allMatch(RepositoryUrls::containsSecret);
        assertThat(List.of("ssh://git@localhost/a", "git@localhost:a", "https://localhost/a@b", "/srv/a"))
                .noneMatch(RepositoryUrls::containsSecret);
    }
}
