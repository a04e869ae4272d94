package io.mergeq.coordinator.http;

import io.mergeq.api.ApiException;
import io.mergeq.api.ApiJson;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.ChangeFilter;
import io.mergeq.api.ChangePage;
import io.mergeq.api.ChangeState;
import io.mergeq.api.ChangeSummary;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.storage.FinalChangeSummary;
import io.mergeq.coordinator.storage.Page;
import io.mergeq.core.PendingChange;
import io.mergeq.core.QueueView;
import io.mergeq.core.queue.FinalState;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists the pending changes in queue order, followed by the final ones, newest first. */
record ChangeListRoutes(QueueService service) {
    private static final int DEFAULT_PAGE_SIZE = 100;

    void registerRoutes(ApiRouter router) {
        router.addGet("/v1/changes", this::listChanges);
    }

    /** {@code finalCount} is the history's length when {@code pending} was read, so that a page shows one instant. */
    private record QueueRead(List<RankedChange> pending, long finalCount) {}

    private record RankedChange(long rank, ChangeSummary summary) {}

    private ChangePage listChanges(ApiCall call) {
        call.checkParameters("state", "author", "target", "cursor", "limit");
        ChangeFilter filter = parseFilter(call);
        ChangeCursor cursor = ChangeCursor.parse(call.findParameter("cursor"));
        int limit = call.getPageSize(DEFAULT_PAGE_SIZE, ApiLimits.MAX_CHANGE_PAGE_SIZE);

        // This read also makes the history query linearizable.
        QueueRead read = service.readState(queue -> new QueueRead(
                        listPendingChanges(queue, filter, cursor, limit + 1),
                        Stream.of(FinalState.values())
                                .mapToLong(queue::getFinalCount)
                                .sum()))
                .join();
        List<ChangeSummary> pending =
                read.pending().stream().map(RankedChange::summary).toList();
        if (pending.size() > limit) {
            return new ChangePage(
                    pending.subList(0, limit),
                    new ChangeCursor(false, read.pending().get(limit).rank()).toString());
        } else if (filter.state() == ChangeState.PENDING) {
            return new ChangePage(pending, null);
        } else if (pending.size() == limit) {
            return new ChangePage(pending, ChangeCursor.HISTORY_START.toString());
        }
        return appendFinalChanges(
                pending, filter, cursor.inHistory() ? cursor.position() : Long.valueOf(read.finalCount()), limit);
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

    private static List<RankedChange> listPendingChanges(
            QueueView queue, ChangeFilter filter, ChangeCursor cursor, int limit) {
        if (cursor.inHistory() || (filter.state() != null && filter.state().isFinal())) {
            return List.of();
        }
        long firstRank = Objects.requireNonNullElse(cursor.position(), Long.MIN_VALUE);
        return selectChanges(queue, filter)
                .filter(change -> change.getRank() >= firstRank)
                .limit(limit)
                .map(change -> new RankedChange(change.getRank(), ChangeMapper.toSummary(change)))
                .toList();
    }

    private static Stream<PendingChange> selectChanges(QueueView queue, ChangeFilter filter) {
        String target = filter.target();
        if (filter.author() != null) {
            return queue.listChangesByAuthor(filter.author()).stream()
                    .filter(change -> target == null || change.getSpec().affectsTarget(target));
        }
        return (target == null ? queue.getPendingAndHeldChanges() : queue.listChangesByTarget(target)).stream();
    }

    private ChangePage appendFinalChanges(
            List<ChangeSummary> pending, ChangeFilter filter, @Nullable Long historyCursor, int limit) {
        FinalState state = filter.state() == null
                ? null
                : FinalState.valueOf(filter.state().name());
        Page<FinalChangeSummary> page = service.getHistory()
                .listChanges(
                        new io.mergeq.coordinator.storage.ChangeFilter(state, filter.author()),
                        historyCursor,
                        limit - pending.size());
        List<ChangeSummary> resolved =
                page.items().stream().map(ChangeMapper::toSummary).toList();
        return new ChangePage(
                Stream.concat(pending.stream(), resolved.stream()).toList(),
                page.nextCursor() == null ? null : new ChangeCursor(true, page.nextCursor()).toString());
    }
}
