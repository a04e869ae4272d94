package io.mergeq.codehost.github;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.PullRequest;
import java.time.Instant;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The events of one pull request. Times are seconds since the epoch, so the order within a second is unknown. */
record GitHubTimeline(JsonNode pull) {
    static final GitHubPager.Connection EVENTS = new GitHubPager.Connection("/timelineItems", """
            timelineItems(%1$s, itemTypes: [
                LABELED_EVENT, BASE_REF_CHANGED_EVENT, AUTOMATIC_BASE_CHANGE_SUCCEEDED_EVENT, HEAD_REF_FORCE_PUSHED_EVENT, REOPENED_EVENT]) {
              %2$s
              nodes {
                __typename
                ... on LabeledEvent { id createdAt label { name } actor { __typename login } }
                ... on BaseRefChangedEvent { createdAt oldBase: previousRefName actor { __typename } }
                ... on AutomaticBaseChangeSucceededEvent { createdAt oldBase }
                ... on HeadRefForcePushedEvent { createdAt }
                ... on ReopenedEvent { createdAt }
              }
            }""");

    private static final Set<String> REWRITE_TYPES = Set.of("HeadRefForcePushedEvent", "ReopenedEvent");

    static long parseTime(JsonNode text) {
        return Instant.parse(text.asText()).getEpochSecond();
    }

    Optional<JsonNode> findLabelEvent(String label) {
        return Streams.findLast(
                streamEvents().filter(event -> event.at("/label/name").asText().equals(label)));
    }

    /** Returns the branch that the pull request targeted throughout the second {@code time}, or empty if that is unknown. */
    String findBaseBranch(long time) {

        return streamEvents()
                .filter(event -> event.has("oldBase") && getTime(event) >= time)
                .findFirst()
                .map(event ->
                        getTime(event) == time ? "" : event.path("oldBase").asText())
                .orElse(pull.path("baseRefName").asText());
    }

    /** Returns whether a user has changed the base or reopened the pull request since {@code time}. */
    boolean hasReplacedBase(long time) {
        return streamEvents()
                .filter(event -> getTime(event) >= time)
                .anyMatch(event -> event.path("__typename").asText().equals("ReopenedEvent")
                        || (event.has("oldBase")
                                && event.at("/actor/__typename").asText().equals("User")));
    }

    /** Returns the base that a user or GitHub itself first replaced after {@code event}. */
    Optional<String> findReplacedBase(JsonNode event) {
        return findReplacedBase(streamEvents().dropWhile(other -> !other.equals(event)));
    }

    /** Like {@link #findReplacedBase(JsonNode)}, for the changes after the second {@code time}. */
    Optional<String> findReplacedBase(long time) {
        return findReplacedBase(streamEvents().filter(event -> getTime(event) > time));
    }

    private static Optional<String> findReplacedBase(Stream<JsonNode> events) {
        return events.filter(event -> event.has("oldBase")
                        && !event.at("/actor/__typename").asText().equals("Bot"))
                .map(event -> event.path("oldBase").asText())
                .findFirst();
    }

    PullRequest.HeadHistory computeHistory() {
        // GitHub has no event for a push, but a review names the commit that the branch had reached.
        NavigableMap<Long, String> commitsByTime = new TreeMap<>();
        for (JsonNode review : pull.at("/latestOpinionatedReviews/nodes")) {
            commitsByTime.put(
                    parseTime(review.path("submittedAt")),
                    review.at("/commit/oid").asText());
        }
        long rewriteTime = streamEvents()
                .filter(event -> REWRITE_TYPES.contains(event.path("__typename").asText()))
                .mapToLong(GitHubTimeline::getTime)
                .max()
                .orElse(0);
        return new PullRequest.HeadHistory(
                rewriteTime,
                Math.max(rewriteTime, getTime(pull)),
                pull.path("state").asText().equals("OPEN") ? Long.MAX_VALUE : parseTime(pull.path("closedAt")),
                commitsByTime);
    }

    private Stream<JsonNode> streamEvents() {
        return Json.streamElements(pull.at("/timelineItems/nodes"));
    }

    private static long getTime(JsonNode node) {
        return parseTime(node.path("createdAt"));
    }
}
