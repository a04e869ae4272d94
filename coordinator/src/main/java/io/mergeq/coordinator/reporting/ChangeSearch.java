package io.mergeq.coordinator.reporting;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.mergeq.api.ChangeFlag;
import io.mergeq.api.ChangeSearchPage;
import io.mergeq.api.ChangeState;
import io.mergeq.api.ChangeSummary;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.storage.FinalChangeSummary;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.state.PendingChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Searches the pending changes and the latest final ones. An open page repeats its search, so each filter remembers its
 * matches and tests only newer changes. One thread at a time may call it.
 */
public final class ChangeSearch {
    private static final int MAX_CACHED_FILTERS = 10_000;
    /** Bounds a filter's memory. All queues share the sequences, so those of a small queue are far apart. */
    private static final int MAX_CACHED_SEQUENCES = 1 << 18;

    /** Moves the range of the cached sequences along with the queue. */
    private static final Duration MAX_FILTER_AGE = Duration.ofHours(1);

    private final QueueService service;
    private final RecentOutcomes outcomes;
    private final int maxCachedSequences;
    private final LoadingCache<Filter, Matches> matchesByFilter = CacheBuilder.newBuilder()
            .maximumSize(MAX_CACHED_FILTERS)
            .expireAfterWrite(MAX_FILTER_AGE)
            .build(CacheLoader.from(Matches::new));

    /** Selects the changes that contain {@code text} in any case and, unless it is null, affect {@code target}. */
    public record Filter(String text, @Nullable String target) {}

    /** One page of a search. */
    public record Request(
            Filter filter,
            @Nullable ChangeState state,
            @Nullable ChangeFlag flag,
            long offset,
            int limit) {}

    private record Selection(int matchCount, List<ChangeId> ids) {}

    public ChangeSearch(QueueService service, RecentOutcomes outcomes) {
        this(service, outcomes, MAX_CACHED_SEQUENCES);
    }

    ChangeSearch(QueueService service, RecentOutcomes outcomes, int maxCachedSequences) {
        this.maxCachedSequences = maxCachedSequences;
        this.service = service;
        this.outcomes = outcomes;
    }

    public Map<Request, ChangeSearchPage> searchChanges(Set<Request> requests, long nowMs) {
        record PendingEntries(List<SearchEntry> entries, long firstSequence, long nextSequence) {}
        PendingEntries pending = service.readCopy((queue, submissions) -> new PendingEntries(
                        queue.getPendingAndHeldChanges().stream()
                                .map(change -> SearchEntry.of(
                                        Objects.requireNonNull(submissions.findSubmission(change.getId())), change))
                                .toList(),
                        queue.getFirstSequence(),
                        queue.getNextSequence()))
                .join();
        // A change that becomes final between the two reads is in both.
        List<OutcomeDigest> digests = Lists.reverse(outcomes.getDigests());
        Map<ChangeId, OutcomeDigest> digestsById =
                Maps.uniqueIndex(digests, digest -> digest.summary().id());
        List<SearchEntry> entries = Stream.concat(
                        pending.entries().stream().filter(entry -> !digestsById.containsKey(entry.id())),
                        digests.stream().map(OutcomeDigest::searchEntry))
                // A later change would make a filter skip those that were accepted before it and are still pending.
                .filter(entry -> entry.sequence() < pending.nextSequence())
                .toList();
        Map<Request, Selection> selections =
                Maps.toMap(requests, request -> selectChanges(request, entries, pending.firstSequence()));
        Map<ChangeId, ChangeSummary> summaries = readSummaries(
                selections.values().stream()
                        .flatMap(selection -> selection.ids().stream())
                        .collect(Collectors.toSet()),
                digestsById);
        return Map.copyOf(Maps.transformValues(
                selections,
                selection -> new ChangeSearchPage(
                        nowMs,
                        selection.matchCount(),
                        selection.ids().stream().map(summaries::get).toList())));
    }

    private Selection selectChanges(Request request, List<SearchEntry> entries, long firstQueueSequence) {
        Matches matches = matchesByFilter.getUnchecked(request.filter());
        List<SearchEntry> selected = matches.selectEntries(entries);
        ChangeId exactId = new ChangeId(request.filter().text());
        FinalChange old = service.getHistory().findChange(exactId);
        if (old != null
                && old.queue().equals(service.getQueueName())
                && old.outcome().sequence() >= firstQueueSequence
                && selected.stream().noneMatch(entry -> entry.id().equals(exactId))) {
            Optional.of(SearchEntry.of(old)).filter(matches::testEntry).ifPresent(selected::add);
        }
        selected.removeIf(entry -> request.state() != null && entry.state() != request.state());
        selected.removeIf(entry -> request.flag() != null && !entry.flags().contains(request.flag()));
        return new Selection(
                selected.size(),
                selected.stream()
                        .skip(request.offset())
                        .limit(request.limit())
                        .map(SearchEntry::id)
                        .toList());
    }

    private Map<ChangeId, ChangeSummary> readSummaries(Set<ChangeId> ids, Map<ChangeId, OutcomeDigest> digestsById) {
        Map<ChangeId, ChangeSummary> pending = service.readCopy((queue, submissions) -> ids.stream()
                        .flatMap(id -> Stream.ofNullable(queue.findUndecidedChange(id)))
                        .collect(Collectors.toMap(
                                PendingChange::getId, change -> ChangeMapper.toSummary(change, queue.getName()))))
                .join();
        return Maps.toMap(
                ids,
                id -> Objects.requireNonNullElseGet(
                        pending.get(id), () -> summarizeFinalChange(id, digestsById.get(id))));
    }

    private ChangeSummary summarizeFinalChange(ChangeId id, @Nullable OutcomeDigest digest) {
        return ChangeMapper.toSummary(
                digest != null ? digest.summary() : FinalChangeSummary.fromChange(readChange(id)));
    }

    private FinalChange readChange(ChangeId id) {
        return Objects.requireNonNull(service.getHistory().findChange(id));
    }

    /** The changes that match one filter. A change keeps its sequence and its text when it becomes final. */
    private final class Matches {
        private final Matcher textMatcher;
        private final @Nullable String target;
        /** The matching sequences, less {@link #firstSequence}. */
        private final BitSet offsets = new BitSet();

        private long firstSequence;
        private long nextSequence;

        Matches(Filter filter) {
            textMatcher = Pattern.compile(
                            filter.text(), Pattern.LITERAL | Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE)
                    .matcher("");
            target = filter.target();
        }

        List<SearchEntry> selectEntries(List<SearchEntry> entries) {
            if (nextSequence == 0) {
                LongSummaryStatistics sequences =
                        entries.stream().mapToLong(SearchEntry::sequence).summaryStatistics();
                firstSequence = entries.isEmpty()
                        ? 0
                        : Math.max(sequences.getMin(), sequences.getMax() - maxCachedSequences / 2);
            }
            long firstUntestedSequence = nextSequence;
            List<SearchEntry> selected = new ArrayList<>();
            for (SearchEntry entry : entries) {
                long offset = entry.sequence() - firstSequence;
                boolean isCached = offset >= 0 && offset < maxCachedSequences;
                if (isCached && entry.sequence() >= firstUntestedSequence) {
                    offsets.set((int) offset, testEntry(entry));
                    nextSequence = Math.max(nextSequence, entry.sequence() + 1);
                }
                if (isCached ? offsets.get((int) offset) : testEntry(entry)) {
                    selected.add(entry);
                }
            }
            return selected;
        }

        boolean testEntry(SearchEntry entry) {
            return (target == null
                            || listTargets(entry).contains(target)
                            || entry.targets().contains(ChangeSpec.ALL_TARGETS))
                    && (containsText(entry.texts()) || containsText(listTargets(entry)));
        }

        private boolean containsText(List<String> values) {
            for (String value : values) {
                if (textMatcher.reset(value).find()) {
                    return true;
                }
            }
            return false;
        }

        private List<String> listTargets(SearchEntry entry) {
            return entry.hasMoreTargets()
                    ? readChange(entry.id()).outcome().spec().targets()
                    : entry.targets();
        }
    }
}
