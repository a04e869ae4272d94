package io.mergeq.core.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The freeze windows of one queue, and the exceptions from them.
 *
 * @param windows those that were set on this queue, by name. It also has those of its pattern
 * @param nextUpdateMs when {@link LandingPauses#freeze} can next change; null without a window
 */
public record Freezes(
        List<FreezeWindow> windows,
        List<Lift> lifts,
        @Nullable Long nextUpdateMs) {
    public static final int MAX_WINDOW_COUNT = 20;
    public static final Freezes NONE = new Freezes(List.of(), List.of(), null);

    /** An exception from the occurrences of {@code window} that end by {@code untilMs}, for all changes or only for urgent ones. */
    public record Lift(String window, long untilMs, boolean onlyUrgent) {
        public Lift withWindow(String name) {
            return new Lift(name, untilMs, onlyUrgent);
        }
    }

    public Freezes {
        windows = List.copyOf(windows);
        lifts = List.copyOf(lifts);
    }

    public boolean hasWindow(String name) {
        return windows.stream().anyMatch(window -> window.name().equals(name));
    }

    public boolean isUpdateDue(long timeMs) {
        return nextUpdateMs != null && nextUpdateMs <= timeMs;
    }

    public Freezes withWindows(List<FreezeWindow> newWindows) {
        return new Freezes(newWindows, lifts, nextUpdateMs);
    }

    public Freezes withLifts(List<Lift> newLifts) {
        return new Freezes(windows, newLifts, nextUpdateMs);
    }

    public Freezes withNextUpdateMs(@Nullable Long timeMs) {
        return new Freezes(windows, lifts, timeMs);
    }
}
