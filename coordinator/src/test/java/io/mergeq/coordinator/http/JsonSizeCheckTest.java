package io.mergeq.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonSizeCheckTest {
    /** Each document is cut off after the excess, so reading it to its end would give a syntax error instead. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"targets":[ | "x", | 51 | targets must have at most 50 elements
            {"changes":[{},{"targets":[ | 1, | 51 | changes[1].targets must have at most 50 elements
            {"changes":[ | {}, | 1001 | changes must have at most 1000 elements
            {"simulation":{"defects":[ | {}, | 2001 | simulation.defects must have at most 2000 elements
            { | "a":0, | 20001 | the JSON document must have at most 20000 elements
            {"title":" | x | 200000 | title is too long: it has more than 100000 characters
            """)
    void refusesAtTheFirstExcess(String prefix, String element, int count, String expectedMessage) {
        byte[] body = (prefix + element.repeat(count)).getBytes(UTF_8);

        assertThatThrownBy(() -> new JsonSizeCheck(50).checkDocument(body)).hasMessage(expectedMessage);
    }

    @Test
    void refusesALongIdBeforeTheRestOfItsBatch() {
        byte[] body = ("{\"changes\":[{\"id\":\"" + "x".repeat(201) + "\"").getBytes(UTF_8);

        assertThatThrownBy(() -> new JsonSizeCheck(50).checkDocument(body))
                .hasMessage("changes[0].id must have at most 200 characters, got 201");
    }

    @Test
    void countsTheTokensOfADocumentAtTheLimit() throws IOException {
        assertThat(new JsonSizeCheck(2).checkDocument("{\"targets\":[1,2]}".getBytes(UTF_8)))
                .isEqualTo(7);
    }
}
