package io.mergeq.codehost;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MergedPullRequestTest {
    @ParameterizedTest
    @CsvSource({"1970-01-01T02:00:07+02:00, 7", "2023-11-15T18:13:20+20:00, 0", "'', 0"})
    void commitIsListedWhateverItsAuthorTime(String date, long expectedTimeS) {
        JsonNode pull = Json.MAPPER.valueToTree(Map.of("merge_commit_sha", "merge"));
        JsonNode commit = Json.MAPPER.valueToTree(
                Map.of("sha", "a", "commit", Map.of("message", "Fix\r\nit\n", "author", Map.of("date", date))));

        MergedPullRequest merged = MergedPullRequest.findByCommit(
                        Stream.of(pull), "merge", path -> List.of(commit), unused -> Optional.empty())
                .orElseThrow();

        assertThat(merged.commits().get())
                .containsExactly(new MergedPullRequest.Commit("a", "Fix", Instant.ofEpochSecond(expectedTimeS)));
    }
}
