package io.mergeq.coordinator.whatif;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.math.LongMath;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.reporting.SlotTimeSums;
import io.mergeq.coordinator.reporting.TimeRange;
import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.coordinator.storage.LoggedEvent;
import io.mergeq.coordinator.storage.Page;
import io.mergeq.coordinator.storage.QueueLifetime;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.ClusterView;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.Policy;
import io.mergeq.simulator.whatif.HistoryReplay.RefusalException;
import io.mergeq.simulator.whatif.RecordedChange;
import io.mergeq.simulator.whatif.RecordedCluster;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The part of the history that a replay needs: the changes of a period in every queue, and those around it. It reads them on demand. */
final class HistorySlice {
    /** A week at 1,200 changes an hour has 201,600. */
    static final int MAX_CHANGE_COUNT = 250_000;

    /** The changes of this time before and after the period compete for its slots, and the earlier ones train the planner. */
    private static final long MARGIN_MS = Duration.ofHours(3).toMillis();

    private static final int CONTROL_PAGE_SIZE = 1_000;

    private final HistoryReader history;
    private final TimeRange range;
    private final TimeRange widenedRange;
    private final StateCopy state;
    private final Multimap<QueueName, TimeRange.Indexes> indexesByQueue = LinkedHashMultimap.create();

    /** Of the queues with one name, it has the latest. */
    private final Map<QueueName, QueueSettings> settingsByQueue = new LinkedHashMap<>();

    private record PendingCopy(QueueName queue, ChangeSpec spec, long sequence, long acceptedAtMs) {}

    private record StateCopy(
            long timeMs,
            int budget,
            List<Integer> workerSlotCounts,
            Map<QueueName, QueueSettings> settings,
            List<PendingCopy> pending) {
        static StateCopy of(ClusterView cluster) {
            Map<QueueName, QueueSettings> settings = new LinkedHashMap<>();
            List<PendingCopy> pending = new ArrayList<>();
            for (QueueView queue : cluster.getQueues()) {
                settings.put(queue.getName(), queue.getSettings());
                queue.getPendingAndHeldChanges()
                        .forEach(change -> pending.add(new PendingCopy(
                                queue.getName(), change.getSpec(), change.getSequence(), change.getAcceptedAtMs())));
            }
            return new StateCopy(
                    cluster.getTimeMs(),
                    cluster.getLedger().getBudget(),
                    cluster.getLedger()
                            .streamActiveSessions()
                            .map(WorkerSession::slotCount)
                            .toList(),
                    settings,
                    pending);
        }
    }

    /** Throws a {@link RefusalException} if {@code range} has no changes or too many. */
    HistorySlice(QueueService service, TimeRange range) {
        this.history = service.getHistory();
        this.range = range;
        widenedRange = new TimeRange(range.sinceMs() - MARGIN_MS, LongMath.saturatedAdd(range.untilMs(), MARGIN_MS));
        state = service.readCopy((queue, submissions) -> StateCopy.of(queue.getCluster()))
                .join();
        for (QueueLifetime removed : history.listRemovedQueues()) {
            TimeRange.Indexes indexes = widenedRange.selectChanges(history, removed);
            if (indexes.start() < indexes.end()) {
                indexesByQueue.put(removed.name(), indexes);
                settingsByQueue.put(removed.name(), removed.settings());
            }
        }
        settingsByQueue.putAll(state.settings());
        state.settings()
                .keySet()
                .forEach(queue -> indexesByQueue.put(queue, widenedRange.selectChanges(history, queue)));
        long changeCount = indexesByQueue.values().stream()
                .mapToLong(indexes -> indexes.end() - indexes.start())
                .sum();
        if (changeCount == 0) {
            throw new RefusalException("no change became final in the period; choose a longer one");
        }
        if (changeCount > MAX_CHANGE_COUNT) {
            throw new RefusalException("a replay takes at most " + MAX_CHANGE_COUNT + " changes, and the period has "
                    + changeCount + " with the hours around it; choose a shorter period");
        }
    }

    /** A change that has become final since the copy of the state counts as pending. */
    void forEachChange(Consumer<RecordedChange> action) {
        Set<ChangeId> pendingIds = new HashSet<>();
        for (PendingCopy change : state.pending()) {
            pendingIds.add(change.spec().id());
            if (change.acceptedAtMs() < widenedRange.untilMs()) {
                action.accept(RecordedChange.createPending(
                        change.queue(), change.spec(), change.sequence(), change.acceptedAtMs()));
            }
        }
        indexesByQueue.forEach((queue, indexes) -> {
            for (long index = indexes.start(); index < indexes.end(); index++) {
                ChangeId id = history.getSummary(queue, index).id();
                if (!pendingIds.contains(id)) {
                    ChangeOutcome outcome =
                            Objects.requireNonNull(history.findChange(id)).outcome();
                    action.accept(RecordedChange.of(queue, outcome, range.contains(outcome.resolvedAtMs())));
                }
            }
        });
    }

    /** {@code initialBudget} is the budget before the first use of that control. */
    RecordedCluster readCluster(Policy policy, int initialBudget) {
        NavigableMap<Long, Integer> budgetsByTimeMs = new TreeMap<>();
        Deque<RecordedCluster.TimedControl> controls = new ArrayDeque<>();
        Long cursor = null;
        do {
            Page<LoggedEvent> page = history.listControlEvents(cursor, CONTROL_PAGE_SIZE);
            for (LoggedEvent logged : page.items()) {
                Control control = ((QueueEvent.ControlApplied) logged.event()).control();
                if (control instanceof Control.SetBudget set) {
                    budgetsByTimeMs.putIfAbsent(logged.timeMs(), set.budget());
                } else if (logged.timeMs() < widenedRange.untilMs()) {
                    convertControl(logged, control).ifPresent(controls::addFirst);
                }
            }
            cursor = page.nextCursor();
        } while (cursor != null);
        budgetsByTimeMs.putIfAbsent(0L, budgetsByTimeMs.isEmpty() ? state.budget() : initialBudget);
        long endMs = Math.min(
                widenedRange.untilMs(),
                Math.max(
                        state.timeMs(),
                        controls.isEmpty() ? 0 : controls.getLast().timeMs()));
        Map<String, RecordedCluster.QueueLimits> limits = new HashMap<>();
        settingsByQueue.forEach((queue, settings) -> {
            limits.put(queue.value(), RecordedCluster.QueueLimits.of(settings));
            // A pause that is still in effect would never let the replay finish.
            controls.addLast(new RecordedCluster.TimedControl(endMs, queue.value(), "resume", null));
        });
        EventSample times = EventSample.readSample(history, range.untilMs());
        return new RecordedCluster(
                policy,
                state.workerSlotCounts(),
                new SlotTimeSums().computeTotalMs(history, range),
                times.cancelDelayMs(),
                times.mainlineCheckMs(),
                budgetsByTimeMs,
                limits,
                List.copyOf(controls));
    }

    /** The latest pause or resume event of a queue states its effective pause, whichever control or schedule caused it. */
    private static Optional<RecordedCluster.TimedControl> convertControl(LoggedEvent logged, Control control) {
        String type;
        String change = null;
        if (control instanceof Control.PauseLanding pause) {
            type = pause.allowUrgent() ? "pause_allow_urgent" : "pause";
        } else if (control instanceof Control.ResumeLanding || control instanceof Control.RemoveQueue) {
            type = "resume";
        } else if (control instanceof Control.SetChangeUrgent urgency) {
            type = urgency.urgent() ? "urgent" : "clear_urgent";
            change = urgency.change().value();
        } else {
            return Optional.empty();
        }
        // A removal ends the pause, which a later queue of that name does not have.
        QueueName queue = Objects.requireNonNull(logged.findSubjectQueue());
        return Optional.of(new RecordedCluster.TimedControl(logged.timeMs(), queue.value(), type, change));
    }
}
