package io.mergeq.git;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SubmoduleMirrorsTest {
    @ParameterizedTest
    @CsvSource({
        "https://u:p@example.com:8443/team/app.git, ../lib.git, https://u:p@example.com:8443/team/lib.git",
        "https://example.com/app.git/, ../../../lib.git, https://example.com/lib.git",
        "https://u:p@example.com:8443/app.git, ../../1@example.org/lib.git, https://u:p@example.com:8443/1@example.org/lib.git",
        "git@example.com:team/app.git, ../../other/lib, git@example.com:other/lib",
        "/srv/app.git, ssh://example.com/lib, ssh://example.com/lib",
        "/srv/app.git, file:///srv/lib.git, /srv/lib.git"
    })
    void resolvesUrl(String parentUrl, String url, String expected) throws GitException {
        assertThat(SubmoduleMirrors.resolveUrl(parentUrl, url)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "https://example.com/app.git, /srv/lib.git",
        "/srv/git/app.git, ../../lib.git",
        "/srv/app.git, ext::true",
        "/srv/app.git, -u:x"
    })
    void refusesUrl(String parentUrl, String url) {
        assertThatThrownBy(() -> SubmoduleMirrors.resolveUrl(parentUrl, url))
                .hasMessageStartingWith(SubmoduleMirrors.INVALID_SUBMODULE);
    }
}
