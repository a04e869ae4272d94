package io.mergeq.api;

/** Whether a pending change, and the changes that block it, are funded first. */
public record UrgencyRequest(Boolean urgent) {
    public UrgencyRequest {
        if (urgent == null) {
            throw ApiException.forField("urgent", "is required");
        }
    }
}
