package io.mergeq.api;

/** The limits of the HTTP API that cannot be configured. Lengths are in UTF-16 code units. */
public final class ApiLimits {
    public static final int MAX_JSON_DEPTH = 16;
    public static final int MAX_ID_LENGTH = 200;
    public static final int MAX_AUTHOR_LENGTH = 320;
    public static final int MAX_TITLE_LENGTH = 1_000;
    public static final int MAX_TARGET_LENGTH = 1_000;
    public static final int MAX_DEFECT_COUNT = 2_000;
    public static final int MAX_BATCH_SIZE = 1_000;
    public static final int MAX_REQUESTS_IN_FLIGHT = 256;
    public static final int MAX_READS_IN_FLIGHT = 40_000;
    public static final int MAX_LONG_POLLS = 20_000;
    public static final int MAX_LOG_READS_IN_FLIGHT = 5_000;
    public static final int MAX_EVENT_STREAMS = 2_000;
    public static final int MAX_CHANGE_PAGE_SIZE = 1_000;
    public static final int MAX_EVENT_PAGE_SIZE = 10_000;
    public static final int MAX_WAIT_MS = 25_000;

    /** How long one request waits for a branch submission before it ends with {@link ErrorCode#IN_PROGRESS}. */
    public static final int BRANCH_SUBMISSION_WAIT_MS = 2_000;

    /** How long a receiver may take to answer a notification. */
    public static final long NOTIFICATION_TIMEOUT_MS = 10_000;

    private ApiLimits() {}
}
