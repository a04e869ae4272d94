package io.mergeq.core.model;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes the pauses that the {@code windows} of a queue cause. All results are functions of the time that is passed in. */
public record FreezeCalendar(List<FreezeWindow> windows, List<Freezes.Lift> lifts) {
    /** Windows that cover three consecutive weeks have no gap, whatever the offsets of their zones are. */
    private static final long MAX_FREEZE_MS = 21 * 24 * 3_600_000L;

    public FreezeCalendar {
        windows = List.copyOf(windows);
        lifts = List.copyOf(lifts);
    }

    /** Returns the pause of the first occurrence of {@code window} that ends after {@code timeMs} and is not lifted. */
    public LandingPause findNextPause(FreezeWindow window, long timeMs) {
        FreezeWindow.Occurrence occurrence = window.findOccurrence(timeMs);
        Freezes.Lift lift = lifts.stream()
                .filter(entry -> entry.window().equals(window.name()) && occurrence.endMs() <= entry.untilMs())
                .findFirst()
                .orElse(null);
        return lift != null && !lift.onlyUrgent()
                ? findNextPause(window, lift.untilMs())
                : new LandingPause(
                        LandingPause.SCHEDULE_ACTOR,
                        "freeze window " + window.name() + (window.reason().isEmpty() ? "" : ": " + window.reason()),
                        occurrence.startMs(),
                        window.allowUrgent() || lift != null,
                        occurrence.endMs(),
                        window.name());
    }

    /** Returns the strictest pause that a window causes at {@code timeMs}. */
    public @Nullable LandingPause findPause(long timeMs) {
        return streamPauses(timeMs).min(LandingPause.STRICTEST_FIRST).orElse(null);
    }

    /** Returns the first time after {@code timeMs} at which an occurrence takes effect or ends, or null without a window. */
    public @Nullable Long findNextUpdateMs(long timeMs) {
        return windows.stream()
                .map(window -> window.findOccurrence(timeMs))
                .map(next -> next.getEffectiveStartMs() > timeMs ? next.getEffectiveStartMs() : next.endMs())
                .min(Comparator.naturalOrder())
                .orElse(null);
    }

    /** Returns the first time from {@code timeMs} on at which no window stops a change, or null if the windows have no gap. */
    public @Nullable Long findOpenTimeMs(long timeMs, boolean isUrgent) {
        long openMs = skipPauses(timeMs, pause -> pause.stopsChange(isUrgent));
        return openMs - timeMs > MAX_FREEZE_MS ? null : openMs;
    }

    /** Returns an exception from each window that is in effect at {@code timeMs}, until its next gap. */
    public List<Freezes.Lift> createLifts(long timeMs, boolean onlyUrgent) {
        return windows.stream()
                .map(window -> new Freezes.Lift(
                        window.name(),
                        new FreezeCalendar(List.of(window), List.of()).skipPauses(timeMs, pause -> true),
                        onlyUrgent))
                .filter(lift -> lift.untilMs() > timeMs)
                .toList();
    }

    private long skipPauses(long fromMs, Predicate<LandingPause> filter) {
        long timeMs = fromMs;
        while (timeMs - fromMs <= MAX_FREEZE_MS) {
            LandingPause pause = streamPauses(timeMs).filter(filter).findFirst().orElse(null);
            if (pause == null) {
                break;
            }
            timeMs = Objects.requireNonNull(pause.untilMs());
        }
        return timeMs;
    }

    private Stream<LandingPause> streamPauses(long timeMs) {
        return windows.stream()
                .map(window -> findNextPause(window, timeMs))
                .filter(pause -> pause.hasTakenEffect(timeMs));
    }
}
