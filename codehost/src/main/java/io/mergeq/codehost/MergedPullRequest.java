package io.mergeq.codehost;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Suppliers;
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
 * @param commits its commits as they were before the merge; it sends a request. If the merge closely followed a push, Gitea can
 *     add commits of the base branch, or list none
 * @param fastForward whether the merge moved the branch to the pull request's own head
 * @param formerTip the tip from which the merge's push moved the branch, if the host has recorded that; it may send requests
 */
public record MergedPullRequest(
        long number,
        String url,
        String title,
        String author,
        Supplier<List<Commit>> commits,
        boolean fastForward,
        Supplier<Optional<String>> formerTip) {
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
     * @param formerTipReader returns {@link #formerTip} for an element of {@code pulls}
     */
    public static Optional<MergedPullRequest> findByCommit(
            Stream<JsonNode> pulls,
            String commit,
            Function<String, List<JsonNode>> pageReader,
            Function<JsonNode, Optional<String>> formerTipReader) {
        return pulls.filter(pull -> pull.path("merge_commit_sha").asText().equals(commit))
                .findFirst()
                .map(pull -> new MergedPullRequest(
                        pull.path("number").asLong(),
                        pull.path("html_url").asText(),
                        pull.path("title").asText(),
                        pull.at("/user/login").asText(),
                        Suppliers.memoize(() ->
                                pageReader.apply("/pulls/" + pull.path("number").asLong() + "/commits").stream()
                                        .map(MergedPullRequest::parseCommit)
                                        .toList()),
                        pull.at("/head/sha").asText().equals(commit),
                        Suppliers.memoize(() -> formerTipReader.apply(pull))));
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
