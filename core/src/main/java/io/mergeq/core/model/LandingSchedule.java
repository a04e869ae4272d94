package io.mergeq.core.model;

import org.jspecify.annotations.Nullable;

/** When the manual {@code pauses} and the freeze windows of a queue let changes land, unless an operator intervenes. */
public record LandingSchedule(LandingPauses pauses, FreezeCalendar calendar) {
    /** Returns the first time from {@code timeMs} on at which a change may land, or null if that needs an operator. */
    public @Nullable Long findOpenTimeMs(long timeMs, boolean isUrgent) {
        long endMs = pauses.streamManualPauses()
                .filter(pause -> pause.stopsChange(isUrgent))
                .mapToLong(LandingPause::getEndMs)
                .reduce(timeMs, Math::max);
        return endMs == Long.MAX_VALUE ? null : calendar.findOpenTimeMs(endMs, isUrgent);
    }
}
