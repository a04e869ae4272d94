package io.mergeq.coordinator.whatif;

import com.google.common.math.Stats;
import io.mergeq.coordinator.storage.CursorExpiredException;
import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.coordinator.storage.LoggedEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The mean times that only the event log holds, from a sample of its events.
 *
 * @param cancelDelayMs from a cancel request to the end of its build; 0 if the sample has none
 * @param mainlineCheckMs the duration of a passed check of the mainline; null if the sample has none
 */
record EventSample(long cancelDelayMs, @Nullable Long mainlineCheckMs) {
    private static final int SAMPLE_EVENT_COUNT = 50_000;
    private static final int EVENTS_PER_READ = 256;

    /** Samples the events before {@code untilMs}, or the oldest retained ones if those have expired. */
    static EventSample readSample(HistoryReader history, long untilMs) {
        Map<BuildId, Long> cancelledAtMs = new HashMap<>();
        List<Long> cancelDelaysMs = new ArrayList<>();
        List<Long> checkDurationsMs = new ArrayList<>();
        try {
            long sequence = Math.max(
                    history.getFirstEventSequence() - 1, history.findLastSequence(untilMs) - SAMPLE_EVENT_COUNT);
            long endSequence = Math.min(history.getLastEventSequence(), sequence + SAMPLE_EVENT_COUNT);
            while (sequence < endSequence) {
                for (LoggedEvent logged : history.readEvents(sequence, EVENTS_PER_READ)) {
                    sequence = logged.sequence();
                    if (logged.event() instanceof QueueEvent.BuildCancelRequested request) {
                        cancelledAtMs.put(request.build().id(), logged.timeMs());
                    } else if (logged.event() instanceof QueueEvent.BuildFinished finished) {
                        Long requestedAtMs =
                                cancelledAtMs.remove(finished.build().id());
                        if (requestedAtMs != null) {
                            cancelDelaysMs.add(logged.timeMs() - requestedAtMs);
                        } else if (finished.build().kind() == BuildKind.MAINLINE_CHECK
                                && finished.report().result() == BuildResult.PASSED) {
                            checkDurationsMs.add(
                                    logged.timeMs() - finished.build().fundedAtMs());
                        }
                    }
                }
            }
        } catch (CursorExpiredException e) {
            // The oldest events expired during the scan, which leaves a smaller sample.
        }
        return new EventSample(
                Objects.requireNonNullElse(computeMean(cancelDelaysMs), 0L), computeMean(checkDurationsMs));
    }

    private static @Nullable Long computeMean(List<Long> values) {
        return values.isEmpty() ? null : Math.round(Stats.meanOf(values));
    }
}
