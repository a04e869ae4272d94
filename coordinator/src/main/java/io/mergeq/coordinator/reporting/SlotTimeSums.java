package io.mergeq.coordinator.reporting;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.mergeq.coordinator.storage.CursorExpiredException;
import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.coordinator.storage.LoggedEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.RunSpec;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Sums slot time from the event log. Final changes lack the checks of the mainline, the failed groups and the time that a cancelled build took to
 * stop. It is thread-safe.
 */
public final class SlotTimeSums {
    private static final int BLOCK_SIZE = 256;

    /** Of a range with more blocks of events, only an evenly spaced sample is read. */
    private static final int MAX_BLOCK_COUNT = 1_024;

    /** The sums of the complete blocks, by their first sequence. All queues share it, so each block is read once. */
    private final Cache<Long, Map<Account, Long>> timesMsByBlock = CacheBuilder.newBuilder()
            .maximumWeight(256L * MAX_BLOCK_COUNT)
            .weigher((Long start, Map<Account, Long> sums) -> 16 + sums.size())
            .build();

    private record Account(QueueName queue, BuildKind kind) {}

    /** Returns the time of the runs of all queues that ended in {@code range}, as far as their events are retained. */
    public long computeTotalMs(HistoryReader history, TimeRange range) {
        return computeTimesMs(history, 0, queue -> true, range).values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    /** Like {@link #computeTotalMs}, for each kind of build of {@code queue}. */
    Map<BuildKind, Long> computeTimesMs(HistoryReader history, QueueName queue, TimeRange range) {
        return computeTimesMs(history, history.getQueueStart(queue).eventSequence(), queue::equals, range);
    }

    private Map<BuildKind, Long> computeTimesMs(
            HistoryReader history, long firstSequence, Predicate<QueueName> queues, TimeRange range) {
        TimeRange.Indexes sequences = range.selectIndexes(
                new TimeRange.Indexes(
                        Math.max(history.getFirstEventSequence(), firstSequence), history.getLastEventSequence() + 1),
                sequence -> readEvents(history, sequence, sequence + 1).stream()
                        .mapToLong(LoggedEvent::timeMs)
                        .findFirst()
                        .orElse(0));
        // With a power of two, a range that moves keeps most of its cached blocks.
        long stride = BLOCK_SIZE;
        while (sequences.end() - sequences.start() > stride * MAX_BLOCK_COUNT) {
            stride *= 2;
        }
        long scale = stride / BLOCK_SIZE;
        Map<BuildKind, Long> totalsMs = new EnumMap<>(BuildKind.class);
        for (long blockStart = sequences.start() / stride * stride;
                blockStart < sequences.end();
                blockStart += stride) {
            long start = Math.max(blockStart, sequences.start());
            long end = Math.min(blockStart + BLOCK_SIZE, sequences.end());
            Map<Account, Long> timesMs = end - start == BLOCK_SIZE
                    ? timesMsByBlock.asMap().computeIfAbsent(start, unused -> sumTimesMs(history, start, end))
                    : sumTimesMs(history, start, end);
            timesMs.forEach((account, timeMs) -> {
                if (queues.test(account.queue())) {
                    totalsMs.merge(account.kind(), scale * timeMs, Long::sum);
                }
            });
        }
        return totalsMs;
    }

    private static Map<Account, Long> sumTimesMs(HistoryReader history, long startSequence, long endSequence) {
        Map<Account, Long> timesMs = new HashMap<>();
        for (LoggedEvent logged : readEvents(history, startSequence, endSequence)) {
            findReleasedSlot(logged.event())
                    .ifPresent(run -> timesMs.merge(
                            new Account(logged.queue(), run.kind()), logged.timeMs() - run.startedAtMs(), Long::sum));
        }
        return Map.copyOf(timesMs);
    }

    /** Returns the run whose slot {@code event} releases. */
    private static Optional<RunSpec> findReleasedSlot(QueueEvent event) {
        if (event instanceof QueueEvent.JobUpdated update && update.run().result() != null) {
            return Optional.of(update.run().spec());
        }
        return event instanceof QueueEvent.BuildFinished finished
                ? Optional.ofNullable(finished.build().findCommandRun())
                : Optional.empty();
    }

    private static List<LoggedEvent> readEvents(HistoryReader history, long startSequence, long endSequence) {
        List<LoggedEvent> events = new ArrayList<>();
        try {
            for (long next = startSequence; next < endSequence; next = startSequence + events.size()) {
                events.addAll(history.readEvents(next - 1, (int) (endSequence - next)));
            }
            return events;
        } catch (CursorExpiredException e) {
            return List.of();
        }
    }
}
