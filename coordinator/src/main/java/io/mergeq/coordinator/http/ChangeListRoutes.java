package io.mergeq.coordinator.http;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import io.mergeq.api.ApiException;
import io.mergeq.api.ApiJson;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.ChangeFilter;
import io.mergeq.api.ChangePage;
import io.mergeq.api.ChangeState;
import io.mergeq.api.ChangeSummary;
import io.mergeq.api.QueueNames;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.reporting.ChangeMapper;
import io.mergeq.coordinator.storage.FinalChangeSummary;
import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.coordinator.storage.QueueLifetime;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists the pending changes in queue order, followed by the final ones, newest first. Of several queues, the pending ones are merged by age. */
record ChangeListRoutes(QueueService service, QueueAccess access) {
    private static final int DEFAULT_PAGE_SIZE = 100;

    /** A page ends early after this much work on the dependencies of its changes, because all queues share the thread that reads them. */
    private static final long MAX_PAGE_STEP_COUNT = 20_000_000;

    void registerRoutes(ApiRouter router) {
        router.addRead("/v1/changes", this::listChanges, "queue", "state", "author", "target", "cursor", "limit");
    }

    /** {@code finalCounts} are the queues' numbers of final changes when {@code pending} was read, so that a page shows one instant. */
    private record QueueRead(ChangePage pending, Map<QueueName, Long> finalCounts) {}

    /** The final changes of one page. A null author stands for all. */
    private record FinalSelection(
            @Nullable FinalState state,
            List<@Nullable String> authors,
            @Nullable Long cursor,
            int limit) {}

    private ChangePage listChanges(ApiCall call) {
        ChangeFilter filter = parseFilter(call);
        ChangeCursor cursor = ChangeCursor.parse(call.findParameter("cursor"));
        int limit = call.getPageSize(DEFAULT_PAGE_SIZE, ApiLimits.MAX_CHANGE_PAGE_SIZE);

        QueueSelection selection = access.selectQueues(call, QueueNames.DEFAULT);
        List<String> authors = filter.author() == null ? null : findAuthors(selection, filter.author());
        QueueRead read = service.readCopy((queue, submissions) -> new QueueRead(
                        listPendingChanges(
                                selection.streamQueues(queue.getCluster()).toList(), filter, authors, cursor, limit),
                        selection
                                .streamQueues(queue.getCluster())
                                .filter(each -> countFinalChanges(each) > 0)
                                .collect(Collectors.toMap(QueueView::getName, ChangeListRoutes::countFinalChanges))))
                .join();
        List<ChangeSummary> pending = read.pending().changes();
        if (read.pending().nextCursor() != null || filter.state() == ChangeState.PENDING) {
            return read.pending();
        } else if (pending.size() == limit) {
            return new ChangePage(pending, ChangeCursor.HISTORY_START.toString());
        }
        FinalSelection finalChanges = new FinalSelection(
                filter.state() == null
                        ? null
                        : FinalState.valueOf(filter.state().name()),
                authors == null ? Collections.singletonList(null) : authors,
                cursor.inHistory() ? cursor.position() : null,
                limit - pending.size());
        NavigableMap<Long, FinalChangeSummary> changesByIndex = new TreeMap<>();
        addChangesOfQueues(finalChanges, read.finalCounts(), changesByIndex);
        addChangesOfRemovedQueues(finalChanges, access.listRemovedQueues(call, selection), changesByIndex);
        return createPage(pending, List.copyOf(changesByIndex.descendingMap().values()), finalChanges.limit());
    }

    private static long countFinalChanges(QueueView queue) {
        return Stream.of(FinalState.values()).mapToLong(queue::getFinalCount).sum();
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
    private List<String> findAuthors(QueueSelection selection, String text) {
        HistoryReader history = service.getHistory();
        if (selection.queues().stream()
                .anyMatch(queue -> !history.listChanges(
                                new io.mergeq.coordinator.storage.ChangeFilter(null, text, queue), null, 1)
                        .items()
                        .isEmpty())) {
            return List.of(text);
        }
        Set<String> authors = service.readCopy((view, submissions) -> selection
                        .streamQueues(view.getCluster())
                        .flatMap(queue -> queue.getPendingAndHeldChanges().stream())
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
            List<QueueView> queues,
            ChangeFilter filter,
            @Nullable List<String> authors,
            ChangeCursor cursor,
            int limit) {
        if (cursor.inHistory() || (filter.state() != null && filter.state().isFinal())) {
            return new ChangePage(List.of(), null);
        }
        SortedMap<Long, Boolean> listedBySequence = new TreeMap<>();
        List<ChangeSummary> page = new ArrayList<>();
        List<Iterable<Map.Entry<QueueName, PendingChange>>> lists = queues.stream()
                .<Iterable<Map.Entry<QueueName, PendingChange>>>map(queue -> selectChanges(queue, filter, authors)
                        .map(change -> Map.entry(queue.getName(), change))
                        .toList())
                .toList();
        Map<QueueName, QueueView> queuesByName = Maps.uniqueIndex(queues, QueueView::getName);
        long stepCount = 0;
        for (var entry : Iterables.mergeSorted(
                lists, Comparator.comparingLong(each -> each.getValue().getSequence()))) {
            PendingChange change = entry.getValue();
            long sequence = change.getHoldHistory().firstSequence();
            boolean isListed = cursor.isListed(sequence);
            if (!isListed && page.size() < limit && stepCount < MAX_PAGE_STEP_COUNT) {
                QueueView queue = Objects.requireNonNull(queuesByName.get(entry.getKey()));
                stepCount -= queue.getGraphStepCount();
                page.add(ChangeMapper.toSummary(change, entry.getKey()));
                stepCount += queue.getGraphStepCount();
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

    /** Adds up to one change more than the page holds. */
    private void addChangesOfQueues(
            FinalSelection selection, Map<QueueName, Long> finalCounts, Map<Long, FinalChangeSummary> changesByIndex) {
        HistoryReader history = service.getHistory();
        List<Iterator<FinalChangeSummary>> lists = new ArrayList<>();
        // With many lists, each starts with a small page, because few of them contribute.
        int firstPageSize = Math.max(1, (selection.limit() + 1) / Math.max(1, finalCounts.size()));
        finalCounts.forEach((queue, count) -> {
            long endQueueIndex = history.getQueueStart(queue).queueIndex() + count;
            for (String author : selection.authors()) {
                lists.add(Iterators.filter(
                        history.iterateChanges(
                                new io.mergeq.coordinator.storage.ChangeFilter(selection.state(), author, queue),
                                selection.cursor(),
                                firstPageSize),
                        change -> change.queueIndex() < endQueueIndex));
            }
        });
        Iterators.limit(
                        Iterators.mergeSorted(
                                lists,
                                Comparator.comparingLong(FinalChangeSummary::index)
                                        .reversed()),
                        selection.limit() + 1)
                .forEachRemaining(change -> changesByIndex.put(change.index(), change));
    }

    /** Removed queues accumulate, so this reads only those whose last change is recent enough for the page. */
    private void addChangesOfRemovedQueues(
            FinalSelection selection,
            List<QueueLifetime> queues,
            NavigableMap<Long, FinalChangeSummary> changesByIndex) {
        List<QueueLifetime> newestFirst = queues.stream()
                .filter(queue -> queue.getEnd().index() > 0)
                .sorted(Comparator.comparingLong(queue -> -queue.getEnd().index()))
                .toList();
        for (QueueLifetime queue : newestFirst) {
            if (changesByIndex.size() > selection.limit() && queue.getEnd().index() <= changesByIndex.firstKey()) {
                break;
            }
            for (String author : selection.authors()) {
                var filter =
                        new io.mergeq.coordinator.storage.ChangeFilter(selection.state(), author, queue.name(), queue);
                service.getHistory()
                        .listChanges(filter, selection.cursor(), selection.limit() + 1)
                        .items()
                        .forEach(change -> changesByIndex.put(change.index(), change));
            }
            while (changesByIndex.size() > selection.limit() + 1) {
                changesByIndex.pollFirstEntry();
            }
        }
    }

    private static ChangePage createPage(
            List<ChangeSummary> pending, List<FinalChangeSummary> resolved, int finalLimit) {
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
