package io.mergeq.codehost.gitea;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import io.mergeq.codehost.Json;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the open pull requests of one repository by their head. Gitea has no such filter, so this follows the updated ones. A rename
 * of a branch is no update, so the index only selects candidates, by name or by commit, and each is read again. Thread-safe.
 */
final class GiteaHeadIndex {
    private final GiteaApi api;
    private final String repositoryPath;
    private final Map<Long, Head> headsByNumber = new HashMap<>();

    /** On Gitea's clock. */
    private Instant indexedUntil = Instant.EPOCH;

    private record Head(long repositoryId, String branch, String commit, String baseBranch, String version) {
        static Head parsePull(JsonNode pull) {
            return new Head(
                    Json.requireValue(pull, "/head/repo_id").asLong(),
                    pull.at("/head/ref").asText(),
                    pull.at("/head/sha").asText(),
                    pull.at("/base/ref").asText(),
                    pull.path("updated_at").asText());
        }
    }

    GiteaHeadIndex(GiteaApi api, String repositoryName) {
        this.api = api;
        this.repositoryPath = "/repos/" + repositoryName;
    }

    /** Returns the base, by number, of each open pull request whose head is {@code branch}, which is at {@code commit} in repository {@code repositoryId}. */
    synchronized Map<Long, String> listOpenBases(long repositoryId, String branch, String commit) {
        if (indexedUntil.equals(Instant.EPOCH)) {
            readOpenPulls();
        }
        readUpdates();
        List.copyOf(Maps.filterValues(
                                headsByNumber,
                                head -> head.branch().equals(branch)
                                        || head.commit().equals(commit))
                        .keySet())
                .forEach(this::readPull);
        return Map.copyOf(Maps.transformValues(
                Maps.filterValues(
                        headsByNumber,
                        head -> head.repositoryId() == repositoryId
                                && head.branch().equals(branch)),
                Head::baseBranch));
    }

    /** An update moves the later elements toward the first page, so reading from the last page skips only updated ones. */
    private void readOpenPulls() {
        int count = Json.requireValue(api.server.getJson(repositoryPath), "/open_pr_counter")
                .asInt();
        Instant startTime = api.server.getLatestResponseTime();
        String path = repositoryPath + "/pulls?state=open&sort=leastupdate&limit=" + api.getPageSize() + "&page=";
        int lastPage = count / api.getPageSize() + 1;
        while (!api.server.listElements(path + (lastPage + 1)).isEmpty()) {
            lastPage++;
        }
        for (int page = lastPage; page > 0; page--) {
            api.server.listElements(path + page).forEach(this::recordPull);
        }
        indexedUntil = startTime;
    }

    private void readUpdates() {
        Instant startTime = api.server.getLatestResponseTime();
        String path = repositoryPath + "/issues?type=pulls&state=all&since="
                + indexedUntil.minus(GiteaLabelIndex.MAX_TRANSACTION_TIME);
        for (JsonNode issue : api.listPages(api.server, path, "")) {
            long number = issue.path("number").asLong();
            Head head = headsByNumber.get(number);
            if (issue.path("state").asText().equals("closed")) {
                headsByNumber.remove(number);
            } else if (head == null
                    || !head.version().equals(issue.path("updated_at").asText())) {
                readPull(number);
            }
        }
        indexedUntil = startTime;
    }

    private void readPull(long number) {
        api.server
                .findJsonTwice(repositoryPath + "/pulls/" + number)
                .ifPresentOrElse(this::recordPull, () -> headsByNumber.remove(number));
    }

    private void recordPull(JsonNode pull) {
        boolean open = Json.requireValue(pull, "/state").asText().equals("open");
        headsByNumber.compute(pull.path("number").asLong(), (number, previous) -> open ? Head.parsePull(pull) : null);
    }
}
