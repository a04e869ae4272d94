package io.mergeq.codehost;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A pull request that the host has merged.
 *
 * @param commits its commits as they were before the merge; it sends a request
 */
public record MergedPullRequest(long number, String url, String title, String author, Supplier<List<Commit>> commits) {
    /** A commit of the pull request. A rebase keeps its {@code firstLine} and its {@code authorTime}. */
    public record Commit(String id, String firstLine, Instant authorTime) {
        /** The epoch stands for an unknown time. */
        public boolean mayHaveAuthorTime(Instant time) {
            return authorTime.equals(time) || authorTime.equals(Instant.EPOCH);
        }
    }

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
                                .map(MergedPullRequest::parseCommit)
                                .toList()));
    }

    private static Commit parseCommit(JsonNode node) {
        return new Commit(
                node.path("sha").asText(),
                node.at("/commit/message")
                        .asText()
                        .strip()
                        .lines()
                        .findFirst()
                        .orElse("")
                        .strip(),
                parseTime(node.at("/commit/author/date").asText()));
    }

    /** Returns the epoch for an absent or invalid time. Git accepts any offset, such as +2000. */
    private static Instant parseTime(String text) {
        try {
            return OffsetDateTime.parse(text).toInstant();
        } catch (DateTimeParseException e) {
            return Instant.EPOCH;
        }
    }
}
