package io.mergeq.api;

import org.jspecify.annotations.Nullable;

/** The {@code POST} route of each operator control, and its request body. */
public enum ControlEndpoint {
    PAUSE("/v1/queue/pause", "pauseLanding", "Pause landing", PauseRequest.class),
    RESUME("/v1/queue/resume", "resumeLanding", "Resume landing", null),
    BUDGET("/v1/queue/budget", "setBudget", "Set the budget", BudgetRequest.class),
    DRAIN("/v1/workers/{name}/drain", "drainWorker", "Give a worker no new builds", null),
    UNDRAIN("/v1/workers/{name}/undrain", "undrainWorker", "Give a worker builds again", null),
    URGENCY("/v1/changes/{id}/urgency", "setUrgency", "Set a change's urgency", UrgencyRequest.class);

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

    /** A new bound on running plus cancelling builds. {@code budget} is boxed so that its absence is not read as 0. */
    public record BudgetRequest(Integer budget) {
        public BudgetRequest {
            if (budget == null || budget < 0) {
                throw ApiException.forField(
                        "budget", budget == null ? "is required" : "must be at least 0, got " + budget);
            }
        }
    }

    /** Whether a pending change, and the changes that block it, are funded first. */
    public record UrgencyRequest(Boolean urgent) {
        public UrgencyRequest {
            if (urgent == null) {
                throw ApiException.forField("urgent", "is required");
            }
        }
    }

    public final String path;
    public final String operationId;
    public final String summary;
    public final @Nullable Class<?> requestType;

    ControlEndpoint(String path, String operationId, String summary, @Nullable Class<?> requestType) {
        this.path = path;
        this.operationId = operationId;
        this.summary = summary;
        this.requestType = requestType;
    }
}
