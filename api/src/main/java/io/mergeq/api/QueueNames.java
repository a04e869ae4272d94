package io.mergeq.api;

/** The values of the query parameter {@code queue} that are no ordinary names. */
public final class QueueNames {
    /** What an absent parameter means. */
    public static final String DEFAULT = "default";

    /** Every queue that the user may read. */
    public static final String ALL = "*";

    public static final int MAX_LENGTH = 1_000;

    private QueueNames() {}
}
