package io.mergeq.git.targets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.config.ConfigException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A submitter writes these bytes, so the YAML and JSON parsers may throw only their refusal. */
class GraphParserFuzzTest {
    private static final List<String> FRAGMENTS = List.of(
            "!!str%20 ",
            "!!",
            "!<%ff> ",
            "!!map ",
            "&a ",
            "*a",
            "<<: ",
            "? ",
            "- ",
            "[",
            "]",
            "{",
            "}",
            ",",
            ":",
            "\"",
            "'",
            "\\U",
            "\\u",
            "\\x",
            "FFFFFFFF",
            "D800",
            "%",
            "%TAG ! ",
            "%YAML 99999999999.1\n",
            "---\n",
            "...\n",
            "|",
            ">9",
            "#",
            "\n",
            "\r",
            "\t",
            " ",
            "\0",
            "\uFEFF",
            "\uD800",
            "null",
            "1e999",
            "../",
            "/",
            "*");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "format: mergeq-targets/1\ntargets:\n- name: a\n  paths: [a, \"b\"]\n- {name: b, dependencies: [a]}\nignored_paths: [d]\n",
                "{\"format\": \"mergeq-targets/1\", \"targets\": [{\"name\": \"a\", \"paths\": [\"a\"], \"dependencies\": []}]}"
            })
    void throwsOnlyItsRefusal(String validText) {
        Random random = new Random(1);
        int refusalCount = 0;
        for (int iteration = 0; iteration < 10_000; iteration++) {
            StringBuilder text = new StringBuilder(validText);
            for (int editCount = 1 + random.nextInt(3); editCount > 0; editCount--) {
                int index = random.nextInt(text.length());
                text.replace(index, index + random.nextInt(4), FRAGMENTS.get(random.nextInt(FRAGMENTS.size())));
            }
            try {
                GraphParser.parseGraph("file", text.toString(), path -> true);
            } catch (ConfigException e) {
                refusalCount++;
            }
        }
        assertThat(refusalCount).isBetween(1_000, 9_990);
    }

    @ParameterizedTest
    @ValueSource(strings = {"[", "{a: ", "- ", "? ", "{\"targets\": ["})
    void refusesDeepNesting(String level) {
        assertThatThrownBy(() -> GraphParser.parseGraph("file", level.repeat(100_000), path -> true))
                .isInstanceOf(ConfigException.class);
    }
}
