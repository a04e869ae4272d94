package io.mergeq.config;

import java.util.Locale;

/** What a user may do. */
public enum Role {
    /** Reads the queue, submits changes and cancels its own changes. */
    SUBMITTER,
    /** Also cancels any change and operates the queue. */
    ADMINISTRATOR,
    /** Only uploads test reports for runs on the team's CI. Submitted code can read its token. */
    REPORTER;

    public static Role parse(String text) {
        return Values.parseChoice(text, values());
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
