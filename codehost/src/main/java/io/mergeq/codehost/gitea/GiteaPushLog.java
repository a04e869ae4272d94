package io.mergeq.codehost.gitea;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import io.mergeq.codehost.CodeHostException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Finds the former tips of branches in the repository's activity feed, which lists the newest action first. */
record GiteaPushLog(GiteaApi api) {
    /** Gitea records a push asynchronously, so its action can precede or follow the merge by this much. */
    private static final Duration MAX_RECORD_DELAY = Duration.ofSeconds(10);

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);
    private static final int MAX_ATTEMPT_COUNT = 20;
    private static final int MAX_PAGE_COUNT = 20;

    /** Returns the tip from which the merge of {@code pull} moved its base branch, or empty if the feed lacks that push. */
    Optional<String> findFormerTip(JsonNode pull) {
        if (!pull.path("merged_at").isTextual()) {
            return Optional.empty();
        }
        Instant mergeTime = parseTime(pull.path("merged_at"));
        for (int attempt = 1; ; attempt++) {
            Optional<String> tip = searchFeed(pull, mergeTime.minus(MAX_RECORD_DELAY));
            if (tip.isPresent()
                    || attempt == MAX_ATTEMPT_COUNT
                    || api.repository.getLatestResponseTime().isAfter(mergeTime.plus(MAX_RECORD_DELAY))) {
                return tip;
            }
            Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
        }
    }

    private Optional<String> searchFeed(JsonNode pull, Instant startTime) {
        String ref = "refs/heads/" + pull.at("/base/ref").asText();
        Pattern range = Pattern.compile("\"CompareURL\":\"[^\"]*/([0-9a-f]{40})\\.\\.\\."
                + Pattern.quote(pull.path("merge_commit_sha").asText()));
        for (int page = 1; page <= MAX_PAGE_COUNT; page++) {
            List<JsonNode> actions = readActions(page);
            Optional<String> tip = actions.stream()
                    .filter(action -> action.path("op_type").asText().equals("commit_repo")
                            && action.path("ref_name").asText().equals(ref))
                    .flatMap(action ->
                            range.matcher(action.path("content").asText()).results())
                    .map(match -> match.group(1))
                    .findFirst();
            if (tip.isPresent()
                    || actions.isEmpty()
                    || parseTime(actions.get(actions.size() - 1).path("created"))
                            .isBefore(startTime)) {
                return tip;
            }
        }
        return Optional.empty();
    }

    /** Returns none if the server lacks the route, or a proxy denies it. */
    private List<JsonNode> readActions(int page) {
        try {
            return api.repository.listElements("/activities/feeds?limit=" + api.getPageSize() + "&page=" + page);
        } catch (CodeHostException e) {
            if (!e.isRefusal()) {
                throw e;
            }
            return List.of();
        }
    }

    private static Instant parseTime(JsonNode text) {
        return OffsetDateTime.parse(text.asText()).toInstant();
    }
}
