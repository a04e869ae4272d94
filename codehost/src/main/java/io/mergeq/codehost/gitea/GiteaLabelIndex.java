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
 * The update times of the open, labelled pull requests. It lists all of them once an hour, and otherwise only those that were
 * updated since its previous request. Unlike {@code /pulls}, {@code /issues} runs no git command. Thread-safe.
 */
final class GiteaLabelIndex {
    private static final Duration FULL_SCAN_INTERVAL = Duration.ofHours(1);

    /** Gitea takes the time of an update before it commits that transaction. */
    static final Duration MAX_TRANSACTION_TIME = Duration.ofSeconds(20);

    private final GiteaApi api;
    private final String label;
    private final Map<Long, String> versionsByNumber = new ConcurrentHashMap<>();

    /** Both times are on Gitea's clock. */
    private Instant indexedUntil = Instant.EPOCH;

    private Instant fullScanTime = Instant.EPOCH;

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
        boolean full = fullScanTime.equals(Instant.EPOCH)
                || Duration.between(fullScanTime, startTime).abs().compareTo(FULL_SCAN_INTERVAL) > 0;
        List<JsonNode> issues = api.listPages("/issues?type=pulls&"
                + (full
                        ? "state=open&labels=" + JsonClient.encodeText(label)
                        : "state=all&since=" + indexedUntil.minus(MAX_TRANSACTION_TIME)));
        // A full scan removes nothing, because it skips an element whenever an earlier page shrinks.
        issues.forEach(this::recordIssue);
        indexedUntil = startTime;
        if (full) {
            fullScanTime = startTime;
        }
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
