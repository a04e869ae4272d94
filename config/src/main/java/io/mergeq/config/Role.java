package io.mergeq.config;

import java.util.Arrays;
import java.util.Locale;

/** What a user may do. */
public enum Role {
    /** Reads the queue, submits changes and cancels its own changes. */
    SUBMITTER,
    /** Also cancels any change and operates the queue. */
    ADMINISTRATOR;

    public static Role parse(String text) {
        return Arrays.stream(values())
                .filter(role -> role.toString().equals(text))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "must be one of " + Arrays.toString(values()) + ", but was '" + text + "'"));
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
