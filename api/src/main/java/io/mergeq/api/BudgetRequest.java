package io.mergeq.api;

/** A new bound on running plus cancelling builds. {@code budget} is boxed so that its absence is not read as 0. */
public record BudgetRequest(Integer budget) {
    public BudgetRequest {
        if (budget == null || budget < 0) {
            throw ApiException.forField("budget", budget == null ? "is required" : "must be at least 0, got " + budget);
        }
    }
}
