package io.mergeq.codehost;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A pull request that the host has merged.
 *
 * @param commitSubjects the first lines of its commits' messages; it sends a request
 */
public record MergedPullRequest(
        long number, String url, String title, String author, Supplier<List<String>> commitSubjects) {
    /**
     * Returns the element of {@code pulls} whose merge ended with {@code commit}. Gitea and GitHub have the same fields.
     *
     * @param pageReader reads all pages of a path in the repository
     */
    public static Optional<MergedPullRequest> findByCommit(
            Stream<JsonNode> pulls, String commit, Function<String, List<JsonNode>> pageReader) {
        return pulls.filter(pull -> pull.path("merge_commit_sha").asText().equals(commit))
                .findFirst()
                .map(pull -> new MergedPullRequest(
                        pull.path("number").asLong(),
                        pull.path("html_url").asText(),
                        pull.path("title").asText(),
                        pull.at("/user/login").asText(),
                        () -> pageReader.apply("/pulls/" + pull.path("number").asLong() + "/commits").stream()
                                .flatMap(node -> node.at("/commit/message")
                                        .asText()
                                        .lines()
                                        .limit(1))
                                .toList()));
    }
}
