package io.mergeq.coordinator.http;

import com.google.common.collect.Comparators;
import io.mergeq.api.ApiException;
import io.mergeq.api.ApiJson;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.ChangeFilter;
import io.mergeq.api.ChangePage;
import io.mergeq.api.ChangeState;
import io.mergeq.api.ChangeSummary;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.reporting.ChangeMapper;
import io.mergeq.coordinator.storage.FinalChangeSummary;
import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.core.QueueView;
import io.mergeq.core.queue.FinalState;
import io.mergeq.core.queue.PendingChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists the pending changes in queue order, followed by the final ones, newest first. */
record ChangeListRoutes(QueueService service) {
    private static final int DEFAULT_PAGE_SIZE = 100;

    void registerRoutes(ApiRouter router) {
        router.addRead("/v1/changes", this::listChanges, "state", "author", "target", "cursor", "limit");
    }

    /** {@code finalCount} is the history's length when {@code pending} was read, so that a page shows one instant. */
    private record QueueRead(ChangePage pending, long finalCount) {}

    private ChangePage listChanges(ApiCall call) {
        ChangeFilter filter = parseFilter(call);
        ChangeCursor cursor = ChangeCursor.parse(call.findParameter("cursor"));
        int limit = call.getPageSize(DEFAULT_PAGE_SIZE, ApiLimits.MAX_CHANGE_PAGE_SIZE);

        List<String> authors = filter.author() == null ? null : findAuthors(filter.author());
        QueueRead read = service.readCopy((queue, submissions) -> new QueueRead(
                        listPendingChanges(queue, filter, authors, cursor, limit),
                        Stream.of(FinalState.values())
                                .mapToLong(queue::getFinalCount)
                                .sum()))
                .join();
        List<ChangeSummary> pending = read.pending().changes();
        if (read.pending().nextCursor() != null || filter.state() == ChangeState.PENDING) {
            return read.pending();
        } else if (pending.size() == limit) {
            return new ChangePage(pending, ChangeCursor.HISTORY_START.toString());
        }
        return appendFinalChanges(
                pending,
                filter,
                authors,
                cursor.inHistory() ? cursor.position() : Long.valueOf(read.finalCount()),
                limit);
    }

    private static ChangeFilter parseFilter(ApiCall call) {
        ChangeState state = call.findEnumParameter("state", ChangeState.class);
        String target = call.findParameter("target");
        if (target != null && state != null && state.isFinal()) {
            throw ApiException.forField(
                    "target", "selects only pending changes, but state is " + ApiJson.formatEnum(state));
        }
        return new ChangeFilter(target == null ? state : ChangeState.PENDING, call.findParameter("author"), target);
    }

    /** Returns the author that is exactly {@code text} if there is one, and otherwise those that it abbreviates. */
    private List<String> findAuthors(String text) {
        HistoryReader history = service.getHistory();
        if (!history.listChanges(new io.mergeq.coordinator.storage.ChangeFilter(null, text), null, 1)
                .items()
                .isEmpty()) {
            return List.of(text);
        }
        Set<String> authors = service.readCopy((queue, submissions) -> queue.getPendingAndHeldChanges().stream()
                        .map(change -> change.getSpec().author())
                        .collect(Collectors.toSet()))
                .join();
        return authors.contains(text)
                ? List.of(text)
                : Stream.concat(authors.stream(), history.listAuthors().stream())
                        .filter(new AuthorFilter(text))
                        .distinct()
                        .toList();
    }

    /** The page has a cursor only if further pending changes follow. */
    private static ChangePage listPendingChanges(
            QueueView queue, ChangeFilter filter, @Nullable List<String> authors, ChangeCursor cursor, int limit) {
        if (cursor.inHistory() || (filter.state() != null && filter.state().isFinal())) {
            return new ChangePage(List.of(), null);
        }
        SortedMap<Long, Boolean> listedBySequence = new TreeMap<>();
        List<ChangeSummary> page = new ArrayList<>();
        for (PendingChange change : selectChanges(queue, filter, authors).toList()) {
            long sequence = change.getHoldHistory().firstSequence();
            boolean isListed = cursor.isListed(sequence);
            if (!isListed && page.size() < limit) {
                page.add(ChangeMapper.toSummary(change));
                isListed = true;
            }
            listedBySequence.put(sequence, isListed);
        }
        return new ChangePage(
                page,
                listedBySequence.containsValue(false)
                        ? ChangeCursor.forPendingChanges(listedBySequence).toString()
                        : null);
    }

    private static Stream<PendingChange> selectChanges(
            QueueView queue, ChangeFilter filter, @Nullable List<String> authors) {
        String target = filter.target();
        if (authors != null) {
            return authors.stream()
                    .flatMap(author -> queue.listChangesByAuthor(author).stream())
                    .sorted(PendingChange.QUEUE_ORDER)
                    .filter(change -> target == null || change.getSpec().affectsTarget(target));
        }
        return (target == null ? queue.getPendingAndHeldChanges() : queue.listChangesByTarget(target)).stream();
    }

    private ChangePage appendFinalChanges(
            List<ChangeSummary> pending,
            ChangeFilter filter,
            @Nullable List<String> authors,
            @Nullable Long historyCursor,
            int limit) {
        FinalState state = filter.state() == null
                ? null
                : FinalState.valueOf(filter.state().name());
        int finalLimit = limit - pending.size();
        List<FinalChangeSummary> resolved = (authors == null
                        ? Stream.of(new io.mergeq.coordinator.storage.ChangeFilter(state, null))
                        : authors.stream().map(author -> new io.mergeq.coordinator.storage.ChangeFilter(state, author)))
                .flatMap(each -> service.getHistory().listChanges(each, historyCursor, finalLimit + 1).items().stream())
                .collect(Comparators.greatest(finalLimit + 1, Comparator.comparingLong(FinalChangeSummary::index)));
        return new ChangePage(
                Stream.concat(
                                pending.stream(),
                                resolved.stream().limit(finalLimit).map(ChangeMapper::toSummary))
                        .toList(),
                resolved.size() > finalLimit
                        ? ChangeCursor.forHistory(resolved.get(finalLimit - 1).index())
                                .toString()
                        : null);
    }
}
