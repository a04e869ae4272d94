package io.mergeq.git.targets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GraphParserTest {
    @Test
    void readsFileAsWindowsEditorSavesIt() {
        String text =
                "\uFEFFtargets:\r\n\r\n- paths: [./lib/, /docs//a.md]  # inputs\r\n  dependencies:\r\n  name: 1.0\r\nformat: mergeq-targets/1";
        TargetGraph graph = GraphParser.parseGraph("targets.yaml", text, path -> true);

        assertThat(graph.findOwners("lib/a/b.c")).containsExactly("1.0");
        assertThat(graph.findOwners("docs/a.md")).containsExactly("1.0");
        assertThat(graph.findOwners("library/b.c")).isEmpty();
    }

    @Test
    void readsJsonThatYamlParserRefuses() {
        TargetGraph graph = GraphParser.parseGraph("output", """
                {\n\t"format": "mergeq-targets\\/1", "targets": [
                {"name": "a", "paths": ["./lib/"], "dependencies": null}, {"name": "b", "dependencies": ["a"]}]}
                """, path -> true);

        assertThat(graph.findOwners("lib/a.c")).containsExactly("a");
        assertThat(graph.getDependents("a")).containsExactly("b");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            [{"name": "a"}, {"name": "a"}]         | is defined more than once
            [{"name": "a", "name": "b"}]           | is set more than once
            [{"name": "a", "dependencies": ["b"]}] | is not the name of a target
            [{"name": "a", "deps": []}]            | unknown field
            [{"name": "a", "paths": [""]}]         | must be a single non-empty value
            [{"name": "a", "paths": ["a/.."]}]     | must be a file or directory
            [{"paths": ["lib"]}]                   | is required
            [null]                                 | must be a mapping
            []                                     | at least one element
            """)
    void namesLineOfErrorInJson(String targets, String expectedMessage) {
        String text = "{\"format\": \"mergeq-targets/1\",\n\"targets\": " + targets + "}";

        assertThatThrownBy(() -> GraphParser.parseGraph("output", text, path -> true))
                .hasMessageStartingWith("output:2: ")
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            [{name: a}, {name: a}]           | is defined more than once
            [{name: a, dependencies: [b]}]   | is not the name of a target
            [{name: a, deps: [a]}]           | targets.deps: unknown field
            [{name: a, paths: lib}]          | must be a list
            [{name: a, paths: [lib/**]}]     | must be a file or directory
            [{name: a, paths: [../lib]}]     | must be a file or directory
            [{name: "*"}]                    | printable characters
            [{paths: [lib]}]                 | targets.name: is required
            [{name: a]                       | invalid YAML
            """)
    void namesFileAndLineOfError(String targets, String expectedMessage) {
        assertThatThrownBy(() -> GraphParser.parseGraph(
                        "targets.yaml", "format: mergeq-targets/1\ntargets: " + targets, path -> true))
                .hasMessageStartingWith("targets.yaml:2: ")
                .hasMessageContaining(expectedMessage);
    }
}
