package io.mergeq.api;

import org.jspecify.annotations.Nullable;

/**
 * A request that nothing lands. Every user can read {@code reason}.
 *
 * @param allowUrgent whether urgent changes and their stack ancestors still land; false if absent
 */
public record PauseRequest(String reason, @Nullable Boolean allowUrgent) {
    public PauseRequest {
        TextChecks.checkName("reason", reason, ApiLimits.MAX_TITLE_LENGTH);
    }
}
