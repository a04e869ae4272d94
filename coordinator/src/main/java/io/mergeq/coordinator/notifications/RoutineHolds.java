package io.mergeq.coordinator.notifications;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.storage.LoggedEvent;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.HoldReason;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Recognizes the holds that are steps of ordinary scheduling, and so can affect every change. Thread-safe. */
final class RoutineHolds {
    private static final int MAX_ANCESTOR_EVENT_COUNT = 100;
    private static final int MAX_CACHED_RESULT_COUNT = 10_000;

    private final QueueService service;
    private final Function<ChangeId, @Nullable ChangeId> parentsById;

    /** A parent's hold precedes that of its child, so this keeps the reads for a stack linear in its depth. */
    private final Cache<Long, Boolean> resultsBySequence =
            CacheBuilder.newBuilder().maximumSize(MAX_CACHED_RESULT_COUNT).build();

    RoutineHolds(QueueService service, Function<ChangeId, @Nullable ChangeId> parentsById) {
        this.service = service;
        this.parentsById = parentsById;
    }

    /** A hold for a stack parent is routine if the parent's was. It is not if that event can no longer be found. */
    boolean isRoutine(LoggedEvent logged) {
        boolean result = computeResult(logged);
        resultsBySequence.put(logged.sequence(), result);
        return result;
    }

    private boolean computeResult(LoggedEvent logged) {
        LoggedEvent cause = logged;
        while (cause != null && cause.event() instanceof MainlineEvent.ChangeHeld held) {
            if (held.reason() != HoldReason.PARENT_HELD) {
                return held.reason().isPlannerHold() || held.reason() == HoldReason.GRAPH_EXTENDED;
            }
            Boolean cached = resultsBySequence.getIfPresent(cause.sequence());
            if (cached != null) {
                return cached;
            }
            ChangeId parent = parentsById.apply(held.change());
            cause = parent == null ? null : findHoldBefore(parent, cause.sequence());
        }
        return false;
    }

    private @Nullable LoggedEvent findHoldBefore(ChangeId id, long sequence) {
        return service.getHistory().listChangeEvents(id, MAX_ANCESTOR_EVENT_COUNT).stream()
                .filter(logged -> logged.sequence() < sequence && logged.event() instanceof MainlineEvent.ChangeHeld)
                .findFirst()
                .orElse(null);
    }
}
