package io.mergeq.coordinator.landing;

import com.google.common.collect.EvictingQueue;
import io.mergeq.core.model.FreezeCalendar;
import io.mergeq.core.model.LandingPause;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;

/**
 * Starts no push that could end inside a freeze window. The state machine knows only the cluster's time and a fixed margin, but that time
 * lags after a suspension or a correction of the clocks, and a remote's hooks can take longer than that margin.
 */
final class FreezeGuard {
    private static final int RECORDED_PUSH_COUNT = 16;
    private static final int MARGIN_FACTOR = 2;
    private static final Duration MAX_MARGIN = Duration.ofMinutes(10);

    /** Otherwise a margin that is longer than the gaps between the windows would prevent the pushes that replace it. */
    private static final Duration MAX_PUSH_AGE = Duration.ofDays(1);

    /** A smaller difference between the clocks delays a landing without a report. */
    private static final long MAX_CLOCK_DIFFERENCE_MS = 10_000;

    private final LandingQueue queue;
    private final Queue<Push> pushes = EvictingQueue.create(RECORDED_PUSH_COUNT);

    private record Push(Instant startedAt, Instant endedAt) {}

    FreezeGuard(LandingQueue queue) {
        this.queue = queue;
    }

    void recordPush(Instant startedAt, Instant endedAt) {
        pushes.add(new Push(startedAt, endedAt));
    }

    /** Returns the longest prefix of {@code units} that no window stops from the wall time {@code now} until a slow push would end. */
    List<LandingUnit> selectUnits(FreezeCalendar calendar, List<LandingUnit> units, Instant now) {
        long nowMs = now.toEpochMilli();
        long endMs = nowMs + computeMarginMs(now);
        List<LandingPause> pauses = calendar.windows().stream()
                .map(window -> calendar.findNextPause(window, nowMs))
                .filter(pause -> pause.hasTakenEffect(nowMs) || pause.pausedAtMs() <= endMs)
                .toList();
        if (pauses.isEmpty()) {
            return units;
        }
        return queue.readState((view, submissions) -> units.stream()
                .takeWhile(unit -> unit.listChangeIds().stream()
                        .map(view::findPendingChange)
                        .allMatch(change -> change != null
                                && pauses.stream().noneMatch(pause -> pause.stopsChange(change.isPrioritized()))))
                .toList());
    }

    /** Describes a window that is in effect at the wall time {@code now}, although the state machine lets changes land. */
    static Optional<String> describeClockProblem(FreezeCalendar calendar, Instant now) {
        long nowMs = now.toEpochMilli();
        return Optional.ofNullable(calendar.findPause(nowMs))
                .filter(pause -> pause.pausedAtMs() + MAX_CLOCK_DIFFERENCE_MS < nowMs
                        && nowMs < pause.getEndMs() - MAX_CLOCK_DIFFERENCE_MS)
                .map(pause -> "the leader's clock is inside freeze window " + pause.freezeWindow()
                        + ", but the cluster's time is not, so nothing is pushed;"
                        + " correct the coordinators' clocks, and restart them");
    }

    private long computeMarginMs(Instant now) {
        Duration slowest = pushes.stream()
                .filter(push -> push.endedAt().plus(MAX_PUSH_AGE).isAfter(now))
                .map(push -> Duration.between(push.startedAt(), push.endedAt()))
                .max(Comparator.naturalOrder())
                .orElse(Duration.ZERO);
        return Math.min(slowest.multipliedBy(MARGIN_FACTOR).toMillis(), MAX_MARGIN.toMillis());
    }
}
