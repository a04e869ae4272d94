package io.mergeq.codehost.gitea;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.JsonClient;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The update times of the open, labelled pull requests. Each poll lists those that were updated since the previous one.
 * A full scan finds the others, such as those whose label a restore of Gitea has brought back with an old time. Unlike
 * {@code /pulls}, {@code /issues} runs no git command. Thread-safe.
 */
final class GiteaLabelIndex {
    /** Full scans add one request to this many polls, however many pull requests are labelled. */
    static final int POLLS_PER_SCANNED_PAGE = 6;

    private static final Duration MAX_FULL_SCAN_INTERVAL = Duration.ofHours(1);

    /** Gitea takes the time of an update before it commits that transaction. */
    static final Duration MAX_TRANSACTION_TIME = Duration.ofSeconds(20);

    private final GiteaApi api;
    private final String label;
    private final Map<Long, String> versionsByNumber = new ConcurrentHashMap<>();

    /** Both times are on Gitea's clock. */
    private Instant indexedUntil = Instant.EPOCH;

    private Instant fullScanTime = Instant.EPOCH;
    private int pollsUntilFullScan;

    GiteaLabelIndex(GiteaApi api, String label) {
        this.api = api;
        this.label = label;
    }

    synchronized Map<Long, String> listVersions() {
        if (fullScanTime.equals(Instant.EPOCH)) {
            // Only a response tells Gitea's time.
            api.readDefaultBranch();
        }
        Instant startTime = api.repository.getLatestResponseTime();
        if (!indexedUntil.equals(Instant.EPOCH)) {
            api.listPages("/issues?type=pulls&state=all&since=" + indexedUntil.minus(MAX_TRANSACTION_TIME))
                    .forEach(this::recordIssue);
        }
        if (--pollsUntilFullScan <= 0
                || Duration.between(fullScanTime, startTime).abs().compareTo(MAX_FULL_SCAN_INTERVAL) > 0) {
            List<JsonNode> issues =
                    api.listPages("/issues?type=pulls&state=open&labels=" + JsonClient.encodeText(label));
            // A full scan removes nothing, because it skips an element whenever an earlier page shrinks.
            issues.forEach(this::recordIssue);
            fullScanTime = startTime;
            pollsUntilFullScan = POLLS_PER_SCANNED_PAGE * (1 + issues.size() / api.getPageSize());
        }
        indexedUntil = startTime;
        return Map.copyOf(versionsByNumber);
    }

    /** Forgets a pull request that was read without the label. Deleting it or the label leaves no update to list. */
    void removeNumber(long number) {
        versionsByNumber.remove(number);
    }

    /** Gitea ignores the filter by label if that label does not exist. */
    private void recordIssue(JsonNode issue) {
        boolean labelled =
                issue.path("state").asText().equals("open") && Json.containsName(issue.path("labels"), label);
        versionsByNumber.compute(
                issue.path("number").asLong(),
                (number, previous) -> labelled ? issue.path("updated_at").asText() : null);
    }
}
