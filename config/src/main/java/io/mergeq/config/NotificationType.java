package io.mergeq.config;

import java.util.Locale;

/** What a receiver can subscribe to. */
public enum NotificationType {
    CHANGE_FAILED,
    CHANGE_HELD,
    MAINLINE_BROKEN,
    MAINLINE_RECOVERED,
    PROBLEM_BEGAN;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
