package io.mergeq.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergeq.api.ApiJson;
import io.mergeq.core.model.RulesVersion;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The log stores commands, so they must keep their results. The file of a released rules version is never regenerated. */
class GoldenLogTest {
    static IntStream listRulesVersions() {
        return IntStream.rangeClosed(RulesVersion.V1, RulesVersion.LATEST);
    }

    @ParameterizedTest
    @MethodSource("listRulesVersions")
    void replaysEveryEntryToItsOriginalResult(int rulesVersion) throws IOException {
        Path file = Path.of("src/test/resources/rules/version-" + rulesVersion + ".jsonl.gz");
        GoldenLog log = new GoldenLog();
        int lineNumber = 0;
        try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
            for (JsonNode expected : ApiJson.MAPPER
                    .readerFor(JsonNode.class)
                    .<JsonNode>readValues(input)
                    .readAll()) {
                JsonNode actual = ReleasedJson.removeAddedFields(log.replayLine(expected), expected);
                assertThat(actual).as("%s:%d", file, ++lineNumber).isEqualTo(expected);
            }
        }
        assertThat(lineNumber).isGreaterThan(10_000);
    }
}
