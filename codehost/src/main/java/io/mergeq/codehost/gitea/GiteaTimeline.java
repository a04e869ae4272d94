package io.mergeq.codehost.gitea;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import io.mergeq.codehost.PullRequest;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The events of one pull request. Gitea numbers the events of all issues in order, so their ids serve as times. */
record GiteaTimeline(List<JsonNode> events) {
    /** The last commit in the event of a push is the new head. */
    private static final Pattern PUSHED_HEAD = Pattern.compile("\"(\\w+)\"]");

    private static final Pattern PUSHED_COMMIT = Pattern.compile("\"([0-9a-f]{40})\"");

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

    /** Returns the current state of the issues on which the pull request depends, and of those that depend on it. */
    List<JsonNode> listLinkedIssues() {
        Map<Long, JsonNode> eventsByIssue = new HashMap<>();
        streamEvents("add_dependency", "remove_dependency")
                .forEachOrdered(event ->
                        eventsByIssue.put(event.at("/dependent_issue/id").asLong(), event));
        return eventsByIssue.values().stream()
                .filter(event -> event.path("type").asText().equals("add_dependency"))
                .map(event -> event.path("dependent_issue"))
                .toList();
    }

    /** Returns whether a review by {@code user} was requested, and that request was not removed by hand. */
    boolean hasRequestedReview(String user) {
        return Streams.findLast(streamEvents("review_request")
                        .filter(event -> event.at("/assignee/login").asText().equals(user)))
                .filter(event -> !event.path("removed_assignee").asBoolean())
                .isPresent();
    }

    boolean hasRequestedReviewAfter(String user, long time) {
        return streamEvents("review_request")
                .anyMatch(event -> getTime(event) > time
                        && event.at("/assignee/login").asText().equals(user));
    }

    boolean hasEverHadReview() {
        return streamEvents("review").findAny().isPresent();
    }

    /** Returns when the event at {@code time} happened, or the epoch if there is none. */
    Instant findWallTime(long time) {
        return events.stream()
                .filter(event -> getTime(event) == time)
                .findFirst()
                .map(GiteaTimeline::parseCreationTime)
                .orElse(Instant.EPOCH);
    }

    /**
     * Returns whether a user other than {@code botName} has changed the base or reopened the pull request since {@code time}. Gitea
     * records no rename, so the name of the former base may then belong to another branch.
     */
    boolean hasReplacedBase(long time, String botName) {
        return streamEvents("change_target_branch", "reopen")
                .anyMatch(event -> getTime(event) > time
                        && !event.at("/user/login").asText().equals(botName));
    }

    /** Returns the base that a user other than {@code botName} first replaced after {@code time}. The deletion of a base does that too. */
    Optional<String> findReplacedBase(long time, String botName) {
        return streamEvents("change_target_branch")
                .filter(event -> getTime(event) > time
                        && !event.at("/user/login").asText().equals(botName))
                .map(event -> event.path("old_ref").asText())
                .findFirst();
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
        long recordedRewriteTime = findLatestTime(Streams.concat(
                streamEvents("reopen"),
                streamEvents("pull_push")
                        .filter(event -> !event.path("body").asText().contains("\"is_force_push\":false"))));
        long rewriteTime = Math.max(
                recordedRewriteTime,
                findLatestTime(streamEvents("change_target_branch")
                        .filter(event -> !event.at("/user/login").asText().equals(botName))));
        long closingTime = open ? Long.MAX_VALUE : findLatestTime(streamEvents("close", "merge_pull"));
        long retargetTime = findLatestTime(streamEvents("change_target_branch"));
        // A pull request that was opened without commits has no record of where its branch was until the first push.
        long recordTime = retargetTime > 0
                ? retargetTime
                : streamEvents("pull_push")
                        .mapToLong(GiteaTimeline::getTime)
                        .min()
                        .orElse(Long.MAX_VALUE);
        NavigableMap<Long, String> commitsByTime = new TreeMap<>();
        streamEvents("pull_push")
                .forEach(event -> PUSHED_HEAD
                        .matcher(event.path("body").asText())
                        .results()
                        .forEach(match -> commitsByTime.put(getTime(event), match.group(1))));
        return new PullRequest.HeadHistory(
                rewriteTime,
                recordedRewriteTime,
                Math.max(rewriteTime, recordTime),
                // Gitea records a push after it has moved the head.
                headCommit.equals(commitsByTime.get(findLatestTime(streamEvents("pull_push")))) ? closingTime : 0,
                commitsByTime,
                rewriteTime > 0 ? Set.of() : listPushedCommits());
    }

    private Set<String> listPushedCommits() {
        return streamEvents("pull_push")
                .flatMap(event ->
                        PUSHED_COMMIT.matcher(event.path("body").asText()).results())
                .map(match -> match.group(1))
                .collect(Collectors.toSet());
    }

    private Stream<JsonNode> streamEvents(String... types) {
        return events.stream()
                .filter(event -> List.of(types).contains(event.path("type").asText()));
    }

    private static long findLatestTime(Stream<JsonNode> selection) {
        return selection.mapToLong(GiteaTimeline::getTime).max().orElse(0);
    }

    /** Returns when an event or a pull request was created, on the host's clock. */
    static Instant parseCreationTime(JsonNode node) {
        return OffsetDateTime.parse(node.path("created_at").asText()).toInstant();
    }

    private static long getTime(JsonNode event) {
        return event.path("id").asLong();
    }
}
