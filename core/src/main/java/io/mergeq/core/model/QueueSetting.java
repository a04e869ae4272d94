package io.mergeq.core.model;

/** A value of {@link QueueSettings} that an operator can change. Each has the name of its field in the API. */
public enum QueueSetting {
    WEIGHT,
    MAX_SLOTS,
    MAX_GROUP_SIZE,
    MERGE_METHOD,
    TARGET_COMMAND,
    BUILD_COMMAND,
    BUILD_TIMEOUT_MS,
    LOW_PRIORITY_AUTHORS,
    MAX_PENDING_PER_AUTHOR,
    PASS_REUSE
}
