package io.mergeq.git.targets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.config.ConfigException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PathPatternsTest {
    private static final String JSON = "{\"format\": \"mergeq-targets/1\", \"targets\": [{\"name\": \"a\"}]%s}";

    @ParameterizedTest
    @CsvSource({
        "**/pom.xml, pom.xml, true",
        "**/pom.xml, a/b/pom.xml, true",
        "**/pom.xml, a/my-pom.xml, false",
        "a/**/b/*.c, a/b/b/x.y.c, true",
        "a/*, a/.hidden, true",
        "a/*, a/b/c, false",
        "a/**, a, true",
        "./a/, a/b/c, true",
        "a, ab, false",
        "., a/b, true"
    })
    void matchesPathInJsonAndYaml(String pattern, String path, boolean isMatch) {
        String json = JSON.formatted(", \"inputs\": {\"contents\": [\"" + pattern + "\"]}");

        for (String text : List.of(json, "# YAML\n" + json)) {
            assertThat(parseInputs(text).contents().matchesPath(path)).isEqualTo(isMatch);
            assertThat(parseInputs(text).names().matchesPath(path)).isFalse();
        }
    }

    @Test
    void absentInputsAreUnknownAndNotEmpty() {
        assertThat(parseInputs(JSON.formatted(""))).isNull();
        assertThat(parseInputs(JSON.formatted(", \"inputs\": null"))).isNull();
        assertThat(parseInputs("# YAML\n" + JSON.formatted(""))).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"*.{c,h}", "file.[ch]", "file.?", "!file", "**.c", "../file"})
    void refusesAPatternOfAnotherSyntax(String pattern) {
        assertThatThrownBy(() -> parseInputs(JSON.formatted(", \"inputs\": {\"names\": [\"" + pattern + "\"]}")))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining(pattern);
    }

    @Test
    void manyWildcardsCauseNoExponentialSearch() {
        assertThat(new PathPatterns(List.of("*a".repeat(1_000) + "b", "**/a/".repeat(500) + "b"))
                        .matchesPath("a/".repeat(1_000) + "a".repeat(2_000)))
                .isFalse();
        assertThat(new PathPatterns(List.of("*a".repeat(1_000) + "b")).matchesPath("a".repeat(2_000)))
                .isFalse();
    }

    private static GraphInputs parseInputs(String text) {
        return GraphParser.parseDocument("output", text, path -> true).inputs();
    }
}
