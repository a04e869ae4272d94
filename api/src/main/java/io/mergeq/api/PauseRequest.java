package io.mergeq.api;

/** A request that nothing lands. Every user can read {@code reason}. */
public record PauseRequest(String reason) {
    public PauseRequest {
        TextChecks.checkName("reason", reason, ApiLimits.MAX_TITLE_LENGTH);
    }
}
