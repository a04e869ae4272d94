package io.mergeq.codehost.gitea;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.PullRequest;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The events of one pull request. Gitea numbers the events of all issues in order, so their ids serve as times. */
record GiteaTimeline(List<JsonNode> events) {
    static GiteaTimeline readTimeline(GiteaApi api, long number) {
        // Without a page number, Gitea returns the whole timeline.
        return new GiteaTimeline(Json.streamElements(api.repository.getJson("/issues/" + number + "/timeline"))
                .sorted(Comparator.comparingLong(GiteaTimeline::getTime))
                .toList());
    }

    /** Returns the latest addition of {@code label}. The body of such an event is "1". */
    Optional<JsonNode> findLabelEvent(String label) {
        return Streams.findLast(streamEvents("label")
                .filter(event -> event.at("/label/name").asText().equals(label)
                        && event.path("body").asText().equals("1")));
    }

    /** Returns whether {@code event} is certain to be later than the request that created the pull request. */
    boolean followsCreation(JsonNode event) {
        return streamEvents("pull_push", "review", "comment").anyMatch(other -> getTime(other) < getTime(event));
    }

    boolean hasEverHadDependency() {
        return streamEvents("add_dependency").findAny().isPresent();
    }

    /** Returns the time of the review {@code id}, or 0 if its event is missing. */
    long findReviewTime(long id) {
        return streamEvents("review")
                .filter(event -> event.path("review_id").asLong() == id)
                .mapToLong(GiteaTimeline::getTime)
                .findFirst()
                .orElse(0);
    }

    /** Returns the branch that the pull request targeted at {@code time}. */
    String findBaseBranch(long time, String currentBranch) {
        return streamEvents("change_target_branch")
                .filter(event -> getTime(event) > time)
                .map(event -> event.path("old_ref").asText())
                .findFirst()
                .orElse(currentBranch);
    }

    /**
     * Gitea records no push to a closed pull request, and deletes the recorded ones when the base changes. mergeq reads them
     * before {@code botName} does that.
     */
    PullRequest.HeadHistory computeHistory(boolean open, String headCommit, String botName) {
        long rewriteTime = findLatestTime(Streams.concat(
                streamEvents("reopen"),
                streamEvents("pull_push")
                        .filter(event -> !event.path("body").asText().contains("\"is_force_push\":false")),
                streamEvents("change_target_branch")
                        .filter(event -> !event.at("/user/login").asText().equals(botName))));
        long closingTime = open ? Long.MAX_VALUE : findLatestTime(streamEvents("close", "merge_pull"));
        long creationTime = events.isEmpty() ? Long.MAX_VALUE : getTime(events.get(0));
        return new PullRequest.HeadHistory(
                rewriteTime,
                Math.max(Math.max(rewriteTime, creationTime), findLatestTime(streamEvents("change_target_branch"))),
                hasRecordedHead(headCommit) ? closingTime : 0);
    }

    /** Gitea records a push after it has moved the head. The last commit in that event is the new head. */
    private boolean hasRecordedHead(String headCommit) {
        return Streams.findLast(streamEvents("pull_push"))
                .filter(event -> event.path("body").asText().contains(headCommit + "\"]"))
                .isPresent();
    }

    private Stream<JsonNode> streamEvents(String... types) {
        return events.stream()
                .filter(event -> List.of(types).contains(event.path("type").asText()));
    }

    private static long findLatestTime(Stream<JsonNode> selection) {
        return selection.mapToLong(GiteaTimeline::getTime).max().orElse(0);
    }

    private static long getTime(JsonNode event) {
        return event.path("id").asLong();
    }
}
