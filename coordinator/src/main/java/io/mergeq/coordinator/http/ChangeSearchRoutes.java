package io.mergeq.coordinator.http;

import io.mergeq.api.ApiLimits;
import io.mergeq.api.ChangeSearchPage;
import io.mergeq.api.ChangeState;
import io.mergeq.api.ChangeSummary;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.reporting.RecentOutcomes;
import io.mergeq.coordinator.storage.FinalChangeSummary;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.FinalChange;
import java.time.Clock;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Searches the pending changes and the latest final ones, outside the state thread. */
record ChangeSearchRoutes(QueueService service, RecentOutcomes outcomes, Clock clock) {
    private static final int DEFAULT_PAGE_SIZE = 100;

    private record Candidate(ChangeSummary summary, List<String> targets) {
        boolean matchesText(Predicate<String> filter) {
            return filter.test(summary.id())
                    || filter.test(summary.title())
                    || filter.test(summary.author())
                    || targets.stream().anyMatch(filter);
        }
    }

    void registerRoutes(ApiRouter router) {
        router.addGet("/v1/change-search", this::searchChanges);
    }

    private ChangeSearchPage searchChanges(ApiCall call) {
        call.checkParameters("query", "state", "offset", "limit");
        String query = Objects.requireNonNullElse(call.findParameter("query"), "");
        ChangeState state = call.findEnumParameter("state", ChangeState.class);
        long offset = call.getLongParameter("offset", 0, 0, Integer.MAX_VALUE);
        int limit = call.getPageSize(DEFAULT_PAGE_SIZE, ApiLimits.MAX_CHANGE_PAGE_SIZE);
        Predicate<String> filter = Pattern.compile(
                        query, Pattern.LITERAL | Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE)
                .asPredicate();
        List<ChangeSummary> matches = listCandidates(query).stream()
                .filter(candidate ->
                        (state == null || candidate.summary().state() == state) && candidate.matchesText(filter))
                .map(Candidate::summary)
                .toList();
        return new ChangeSearchPage(
                clock.millis(),
                matches.size(),
                matches.stream().skip(offset).limit(limit).toList());
    }

    /** Returns the pending changes, the latest final ones, and a final change of any age whose id is {@code query}. */
    private Collection<Candidate> listCandidates(String query) {
        // A change that becomes final between two reads is in both, so the later one replaces the earlier.
        Map<String, Candidate> candidates = new LinkedHashMap<>();
        service.readState(queue -> queue.getPendingAndHeldChanges().stream()
                        .map(change -> new Candidate(
                                ChangeMapper.toSummary(change), change.getSpec().targets()))
                        .toList())
                .join()
                .forEach(candidate -> candidates.put(candidate.summary().id(), candidate));
        for (FinalChangeSummary change : outcomes.listChanges()) {
            candidates.remove(change.id().value());
            candidates.put(change.id().value(), new Candidate(ChangeMapper.toSummary(change), List.of()));
        }
        FinalChange exactMatch = query.isEmpty() ? null : service.getHistory().findChange(new ChangeId(query));
        if (exactMatch != null) {
            FinalChangeSummary change =
                    FinalChangeSummary.fromOutcome(exactMatch.outcome(), FinalChangeSummary.UNKNOWN_INDEX);
            candidates.put(query, new Candidate(ChangeMapper.toSummary(change), List.of()));
        }
        return candidates.values();
    }
}
