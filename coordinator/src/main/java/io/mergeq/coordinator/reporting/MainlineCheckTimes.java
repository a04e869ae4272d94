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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Sums the slot time of the checks of the mainline. They belong to no change, so only the event log holds them. It is thread-safe. */
public final class MainlineCheckTimes {
    private static final int BLOCK_SIZE = 256;

    /** Of a range with more blocks of events, only an evenly spaced sample is read. */
    private static final int MAX_BLOCK_COUNT = 1_024;

    /** Each queue's sum in the complete blocks, by their first sequence. All queues share it, so each block is read once. */
    private final Cache<Long, Map<QueueName, Long>> timesMsByBlock =
            CacheBuilder.newBuilder().maximumSize(16L * MAX_BLOCK_COUNT).build();

    /** Returns the time of the checks of {@code queue} that ended in {@code range}, as far as their events are retained. */
    long computeTimeMs(HistoryReader history, QueueName queue, TimeRange range) {
        TimeRange.Indexes sequences = range.selectIndexes(
                new TimeRange.Indexes(
                        Math.max(
                                history.getFirstEventSequence(),
                                history.getQueueStart(queue).eventSequence()),
                        history.getLastEventSequence() + 1),
                sequence -> readEvents(history, sequence, sequence + 1).stream()
                        .mapToLong(LoggedEvent::timeMs)
                        .findFirst()
                        .orElse(0));
        // With a power of two, a range that moves keeps most of its cached blocks.
        long stride = BLOCK_SIZE;
        while (sequences.end() - sequences.start() > stride * MAX_BLOCK_COUNT) {
            stride *= 2;
        }
        long timeMs = 0;
        for (long blockStart = sequences.start() / stride * stride;
                blockStart < sequences.end();
                blockStart += stride) {
            long start = Math.max(blockStart, sequences.start());
            long end = Math.min(blockStart + BLOCK_SIZE, sequences.end());
            Map<QueueName, Long> timesMs = end - start == BLOCK_SIZE
                    ? timesMsByBlock.asMap().computeIfAbsent(start, unused -> sumTimesMs(history, start, end))
                    : sumTimesMs(history, start, end);
            timeMs += timesMs.getOrDefault(queue, 0L);
        }
        return timeMs * (stride / BLOCK_SIZE);
    }

    private static Map<QueueName, Long> sumTimesMs(HistoryReader history, long startSequence, long endSequence) {
        Map<QueueName, Long> timesMs = new HashMap<>();
        for (LoggedEvent logged : readEvents(history, startSequence, endSequence)) {
            findReleasedSlot(logged.event())
                    .filter(run -> run.kind() == BuildKind.MAINLINE_CHECK)
                    .ifPresent(run -> timesMs.merge(logged.queue(), logged.timeMs() - run.startedAtMs(), Long::sum));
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
