package io.mergeq.codehost.github;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.PullRequest;
import java.time.Instant;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The latest events of one pull request. Times are seconds since the epoch, so the order within a second is unknown. */
record GitHubTimeline(JsonNode pull) {
    static final String SELECTION = """
            createdAt closedAt
            timelineItems(last: 100, itemTypes: [
                LABELED_EVENT, BASE_REF_CHANGED_EVENT, AUTOMATIC_BASE_CHANGE_SUCCEEDED_EVENT, HEAD_REF_FORCE_PUSHED_EVENT, REOPENED_EVENT]) {
              pageInfo { hasPreviousPage }
              nodes {
                __typename
                ... on LabeledEvent { id createdAt label { name } actor { __typename login } }
                ... on BaseRefChangedEvent { createdAt oldBase: previousRefName }
                ... on AutomaticBaseChangeSucceededEvent { createdAt oldBase }
                ... on HeadRefForcePushedEvent { createdAt }
                ... on ReopenedEvent { createdAt }
              }
            }
            """;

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
        if (time <= findOmittedUntil()) {
            return "";
        }
        return streamEvents()
                .filter(event -> event.has("oldBase") && getTime(event) >= time)
                .findFirst()
                .map(event ->
                        getTime(event) == time ? "" : event.path("oldBase").asText())
                .orElse(pull.path("baseRefName").asText());
    }

    PullRequest.HeadHistory computeHistory() {
        long rewriteTime = streamEvents()
                .filter(event -> REWRITE_TYPES.contains(event.path("__typename").asText()))
                .mapToLong(GitHubTimeline::getTime)
                .max()
                .orElse(0);
        return new PullRequest.HeadHistory(
                rewriteTime,
                Math.max(Math.max(rewriteTime, getTime(pull)), findOmittedUntil()),
                pull.path("state").asText().equals("OPEN") ? Long.MAX_VALUE : parseTime(pull.path("closedAt")));
    }

    /** Returns the latest possible time of an event that was not read, or 0. */
    private long findOmittedUntil() {
        return pull.at("/timelineItems/pageInfo/hasPreviousPage").asBoolean()
                ? getTime(pull.at("/timelineItems/nodes/0"))
                : 0;
    }

    private Stream<JsonNode> streamEvents() {
        return Json.streamElements(pull.at("/timelineItems/nodes"));
    }

    private static long getTime(JsonNode node) {
        return parseTime(node.path("createdAt"));
    }
}
