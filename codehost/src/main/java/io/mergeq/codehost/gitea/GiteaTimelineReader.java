package io.mergeq.codehost.gitea;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.Json;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Reads all events of the pull request {@code pull}. Gitea removes code comments and inaccessible references after it has selected a
 * page, and its total counts only that page. So neither a short nor an empty page marks the end. See journal/bugs/pulls-paged-timeline.md.
 */
record GiteaTimelineReader(GiteaApi api, JsonNode pull) {
    private static final int MAX_PAGE_COUNT = 200;

    GiteaTimeline readTimeline() {
        // A server that pages only on request ignores the limit, and returns the whole timeline.
        List<JsonNode> events = api.repository.listElements(formatPath("limit=1"));
        return new GiteaTimeline(List.copyOf((events.size() > 1 ? indexEvents(events) : readPages()).values()));
    }

    private NavigableMap<Long, JsonNode> readPages() {
        int pageSize = api.getPageSize();
        // The additional page covers the comments of pending reviews and the references, which no request counts.
        int maxOmittedCount = countCodeComments() + pageSize;
        Instant updateTime = OffsetDateTime.parse(
                        Json.requireValue(pull, "/updated_at").asText())
                .toInstant();
        // Each event updates the pull request, so the pages must reach these.
        NavigableMap<Long, JsonNode> latestEvents = readPage(1, pageSize, "&since=" + updateTime.minusSeconds(1));
        NavigableMap<Long, JsonNode> events = new TreeMap<>();
        for (int page = 1; page <= MAX_PAGE_COUNT; page++) {
            NavigableMap<Long, JsonNode> pageEvents = readPage(page, pageSize, "");
            events.putAll(pageEvents);
            if (pageEvents.isEmpty()
                    && page * pageSize - events.size() > maxOmittedCount
                    && events.keySet().containsAll(latestEvents.keySet())) {
                return events;
            }
        }
        throw new CodeHostException("the timeline of pull request " + pull.path("number") + " does not end within "
                + MAX_PAGE_COUNT + " pages");
    }

    private int countCodeComments() {
        return api.listPages("/pulls/" + pull.path("number") + "/reviews").stream()
                .mapToInt(review -> review.path("comments_count").asInt())
                .sum();
    }

    private NavigableMap<Long, JsonNode> readPage(int page, int pageSize, String filter) {
        return indexEvents(api.repository.listElements(formatPath("limit=" + pageSize + "&page=" + page + filter)));
    }

    private String formatPath(String query) {
        return "/issues/" + pull.path("number") + "/timeline?" + query;
    }

    private static NavigableMap<Long, JsonNode> indexEvents(List<JsonNode> events) {
        NavigableMap<Long, JsonNode> eventsById = new TreeMap<>();
        events.forEach(event -> eventsById.put(event.path("id").asLong(), event));
        return eventsById;
    }
}
