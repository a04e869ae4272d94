package io.mergeq.api;

import io.mergeq.core.model.FailedTest;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@code POST} route of each operator control, and its request body. */
public enum ControlEndpoint {
    PAUSE("/v1/queue/pause", "pauseLanding", "Pause landing", PauseRequest.class),
    RESUME("/v1/queue/resume", "resumeLanding", "Resume landing", null),
    SET_FREEZE_WINDOW(
            "/v1/queue/freeze-window", "setFreezeWindow", "Add or replace a freeze window", FreezeWindowRequest.class),
    REMOVE_FREEZE_WINDOW(
            "/v1/queue/remove-freeze-window",
            "removeFreezeWindow",
            "Remove a freeze window",
            RemoveFreezeWindowRequest.class),
    LIFT_FREEZE(
            "/v1/queue/lift-freeze",
            "liftFreeze",
            "Let changes land during the current freeze",
            LiftFreezeRequest.class),
    BUDGET("/v1/queue/budget", "setBudget", "Set the budget", BudgetRequest.class),
    ROLLBACK("/v1/queue/rollback", "resolveRollback", "Resolve a rollback of the git remote", RollbackRequest.class),
    QUARANTINE("/v1/queue/quarantine", "quarantineTest", "Quarantine a test", QuarantineRequest.class),
    END_QUARANTINE("/v1/queue/end-quarantine", "endQuarantine", "End a test's quarantine", EndQuarantineRequest.class),
    DRAIN("/v1/workers/{name}/drain", "drainWorker", "Give a worker no new builds", null),
    UNDRAIN("/v1/workers/{name}/undrain", "undrainWorker", "Give a worker builds again", null),
    URGENCY("/v1/changes/{id}/urgency", "setUrgency", "Set a change's urgency", UrgencyRequest.class);

    /**
     * A request that nothing lands. Every user can read {@code reason}.
     *
     * @param allowUrgent whether urgent changes and their stack ancestors still land; false if absent
     * @param untilMs when the pause ends; if absent, it lasts until landing is resumed
     */
    public record PauseRequest(
            String reason,
            @Nullable Boolean allowUrgent,
            @Nullable Long untilMs) {
        public PauseRequest {
            TextChecks.checkName("reason", reason, ApiLimits.MAX_TITLE_LENGTH);
            if (untilMs != null) {
                checkEndTime(untilMs);
            }
        }
    }

    /**
     * A pause of landing that recurs every week. It replaces the window of the same {@code name}.
     *
     * @param from a local time after optional days, such as {@code 22:00}, {@code Fri 16:00} or {@code Mon-Fri 09:00}
     * @param to the next local time of day, such as {@code 06:00}, or if {@code from} names one day also {@code Mon 08:00}
     * @param zone a name of the time zone database, such as {@code Europe/Berlin}
     * @param allowUrgent whether urgent changes and their stack ancestors still land; false if absent
     */
    public record FreezeWindowRequest(
            String name,
            String from,
            String to,
            String zone,
            @Nullable String reason,
            @Nullable Boolean allowUrgent) {
        public FreezeWindowRequest {
            TextChecks.checkId("name", name);
            TextChecks.checkId("from", from);
            TextChecks.checkId("to", to);
            TextChecks.checkId("zone", zone);
            if (reason != null) {
                TextChecks.checkText("reason", reason, ApiLimits.MAX_TITLE_LENGTH);
            }
        }
    }

    public record RemoveFreezeWindowRequest(String name) {
        public RemoveFreezeWindowRequest {
            TextChecks.checkId("name", name);
        }
    }

    /** An exception from the current freeze, for all changes or with {@code onlyUrgent} for urgent ones and their stack ancestors. */
    public record LiftFreezeRequest(@Nullable Boolean onlyUrgent) {}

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

    /** A decision on the rollback to {@code remoteCommit}, which {@link MainlineStatus.Rollback} names. */
    public record RollbackRequest(
            String remoteCommit,
            MainlineStatus.RollbackAction action,
            @Nullable String mainlineCommit) {
        public RollbackRequest {
            if (mainlineCommit != null) {
                TextChecks.checkId("mainline_commit", mainlineCommit);
            }
            TextChecks.checkId("remote_commit", remoteCommit);
            if (action == null) {
                throw ApiException.forField("action", "is required");
            }
        }
    }

    /** A request that the commands of the builds which are funded before {@code untilMs} ignore the failures of {@code test}. */
    /** Without {@code targets}, the test is quarantined where it is known to have failed. The target {@code *} means all. */
    public record QuarantineRequest(
            String test,
            Long untilMs,
            @Nullable String reason,
            @Nullable List<String> targets) {
        public QuarantineRequest {
            if (targets != null) {
                targets.forEach(target -> TextChecks.checkName("targets", target, ApiLimits.MAX_TARGET_LENGTH));
                targets = List.copyOf(targets);
            }
            checkTestName(test);
            checkEndTime(untilMs);
            if (reason != null) {
                TextChecks.checkText("reason", reason, ApiLimits.MAX_TITLE_LENGTH);
            }
        }
    }

    public record EndQuarantineRequest(String test) {
        public EndQuarantineRequest {
            checkTestName(test);
        }
    }

    private static final long MAX_TIME_MS =
            Instant.parse("9999-12-31T23:59:59Z").toEpochMilli();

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

    /** Returns whether the query parameter {@code queue} selects what the control applies to. */
    public boolean hasQueueParameter() {
        return this != BUDGET && this != DRAIN && this != UNDRAIN && this != URGENCY;
    }

    private static void checkEndTime(@Nullable Long untilMs) {
        if (untilMs == null || untilMs > MAX_TIME_MS) {
            throw ApiException.forField(
                    "until_ms", untilMs == null ? "is required" : "must be before the year 10000, got " + untilMs);
        }
    }

    /** No report yields another name, and a line break would add a further name to a build's list. */
    private static void checkTestName(String test) {
        TextChecks.checkLine("test", test, FailedTest.MAX_NAME_LENGTH);
        if (test.startsWith(" ") || test.endsWith(" ")) {
            throw ApiException.forField("test", "must not start or end with a space");
        }
    }
}
