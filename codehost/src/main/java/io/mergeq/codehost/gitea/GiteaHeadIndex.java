package io.mergeq.codehost.gitea;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.HashMap;
import java.util.Map;

/** Finds the open pull requests of a head branch. Gitea has no such filter, so this follows the updated ones. Thread-safe. */
final class GiteaHeadIndex {
    private static final int PAGE_SIZE = 10;

    private final GiteaApi api;
    private final Map<Long, String> branchesByNumber = new HashMap<>();
    private Instant indexedUntil = Instant.MIN;

    GiteaHeadIndex(GiteaApi api) {
        this.api = api;
    }

    /** Returns whether {@code branch} is the head of an open pull request other than {@code number}. */
    synchronized boolean hasOtherPullRequest(long number, String branch) {
        readUpdates();
        branchesByNumber.remove(number);
        return branchesByNumber.entrySet().stream()
                .filter(entry -> entry.getValue().equals(branch))
                .anyMatch(entry -> api.repository
                        .findJson("/pulls/" + entry.getKey())
                        .filter(pull -> pull.path("state").asText().equals("open"))
                        .isPresent());
    }

    private void readUpdates() {
        Instant latest = indexedUntil;
        // The first scan omits the closed ones. Later scans need them, to remove their entries.
        String path = "/pulls?sort=recentupdate&limit=" + PAGE_SIZE + "&state="
                + (indexedUntil.equals(Instant.MIN) ? "open" : "all");
        boolean complete = false;
        for (int page = 1; !complete; page++) {
            JsonNode pulls = api.repository.getJson(path + "&page=" + page);
            complete = pulls.isEmpty();
            for (JsonNode pull : pulls) {
                Instant updatedAt =
                        OffsetDateTime.parse(pull.path("updated_at").asText()).toInstant();
                latest = updatedAt.isAfter(latest) ? updatedAt : latest;
                complete |= updatedAt.isBefore(indexedUntil);
                branchesByNumber.compute(
                        pull.path("number").asLong(),
                        (number, previous) ->
                                pull.path("state").asText().equals("open") ? GiteaReader.findHeadBranch(pull) : null);
            }
        }
        indexedUntil = latest;
    }
}
