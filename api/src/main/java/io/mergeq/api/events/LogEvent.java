package io.mergeq.api.events;

import static io.mergeq.api.simulation.FieldChecks.requirePresent;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import io.mergeq.api.PassReuseMode;
import io.mergeq.api.ReusedPass;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** An event as the log stores it. Enumerated values are the lower-case names of the core's enum constants. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type", defaultImpl = LogEvent.Unknown.class)
@JsonInclude(JsonInclude.Include.NON_NULL)
public sealed interface LogEvent {
    /** Returns the id of the change that the event is about, which for a build is its head, if the event has one. */
    default @Nullable String findChangeId() {
        if (this instanceof ChangeEvent event) {
            return event.change();
        }
        return this instanceof BuildEvent event ? event.head() : null;
    }

    /** Returns this event with {@code mapper} applied to every change id. */
    default LogEvent mapChangeIds(UnaryOperator<String> mapper) {
        return LogEntry.mapChangeIds(this, mapper);
    }

    @JsonTypeName("change_accepted")
    record ChangeAccepted(
            String change,
            @Nullable String author,
            @Nullable List<String> targets,
            @Nullable String parent,
            @Nullable String submitter,
            @Nullable String priority)
            implements LogEvent, ChangeEvent {
        /** Creates the event of a change of normal priority, which has no {@code priority}. */
        public ChangeAccepted(
                String change,
                @Nullable String author,
                @Nullable List<String> targets,
                @Nullable String parent,
                @Nullable String submitter) {
            this(change, author, targets, parent, submitter, null);
        }

        public ChangeAccepted {
            requirePresent("change", change);
        }
    }

    @JsonTypeName("change_landed")
    record ChangeLanded(
            String change, String build, @Nullable Long mainlineIndex) implements LogEvent, ChangeEvent {
        public ChangeLanded {
            requirePresent("change", change);
            requirePresent("build", build);
        }
    }

    @JsonTypeName("change_failed")
    record ChangeFailed(
            String change,
            String reason,
            @Nullable String message,
            @Nullable String build,
            @Nullable String target,
            @Nullable String conflictsWith,
            @Nullable List<String> conflictCandidates)
            implements LogEvent, ChangeEvent {
        public ChangeFailed {
            requirePresent("change", change);
            requirePresent("reason", reason);
        }
    }

    @JsonTypeName("change_cancelled")
    record ChangeCancelled(String change, @Nullable String actor) implements LogEvent, ChangeEvent {
        public ChangeCancelled {
            requirePresent("change", change);
        }
    }

    /** Every change that is pending now is held until a {@link ChangesConfirmed} names it. */
    @JsonTypeName("confirmation_required")
    record ConfirmationRequired(String actor) implements LogEvent {}

    @JsonTypeName("changes_confirmed")
    record ChangesConfirmed(List<String> changes, String actor) implements LogEvent {}

    @JsonTypeName("urgency_changed")
    record UrgencyChanged(String change, boolean urgent, String actor) implements LogEvent, ChangeEvent {}

    /** The change now directly precedes {@code before}, or without it is last. */
    @JsonTypeName("change_moved")
    record ChangeMoved(String change, @Nullable String before) implements LogEvent, ChangeEvent {
        public ChangeMoved {
            requirePresent("change", change);
        }
    }

    @JsonTypeName("build_funded")
    record BuildFunded(
            String build,
            String head,
            String kind,
            List<String> assumesLanded,
            List<String> assumesNotLanded,
            @Nullable String session,
            @Nullable String worker,
            @Nullable List<String> targets,
            @Nullable List<String> members,
            @Nullable List<String> reusedTargets,
            @Nullable List<ReusedPass> reusedPasses)
            implements LogEvent, BuildEvent {
        /** Creates the event of a build of one change. Only a check of the mainline lists {@code targets}, and only a group {@code members}. */
        public BuildFunded(
                String build,
                String head,
                String kind,
                List<String> assumesLanded,
                List<String> assumesNotLanded,
                @Nullable String session,
                @Nullable String worker) {
            this(build, head, kind, assumesLanded, assumesNotLanded, session, worker, null, null, null, null);
        }

        public BuildFunded {
            requirePresent("build", build);
            requirePresent("head", head);
            requirePresent("kind", kind);
            assumesLanded = List.copyOf(requirePresent("assumes_landed", assumesLanded));
            assumesNotLanded = List.copyOf(requirePresent("assumes_not_landed", assumesNotLanded));
        }
    }

    @JsonTypeName("build_cancel_requested")
    record BuildCancelRequested(
            String build, @Nullable String head, @Nullable String reason) implements LogEvent, BuildEvent {
        public BuildCancelRequested {
            requirePresent("build", build);
        }
    }

    /** A running build has reported a failure. {@code target} is empty if the report names none. */
    @JsonTypeName("target_failed")
    record TargetFailed(
            String build,
            @Nullable String head,
            String target,
            @Nullable List<String> tests) implements LogEvent, BuildEvent {
        public TargetFailed {
            requirePresent("build", build);
            requirePresent("target", target);
        }
    }

    /** {@code passedTargets} are those that a later build may skip. A build with jobs has them in {@link JobFinished}. */
    @JsonTypeName("build_finished")
    record BuildFinished(
            String build,
            @Nullable String head,
            String result,
            @Nullable List<String> failedTargets,
            @Nullable List<String> hintedChanges,
            @Nullable String message,
            @Nullable List<String> passedTargets)
            implements LogEvent, BuildEvent {
        public BuildFinished {
            requirePresent("build", build);
            requirePresent("result", result);
        }
    }

    /** The builds that are funded from now on consist of those of {@code jobs} that apply to their targets. */
    @JsonTypeName("jobs_required")
    record JobsRequired(List<Job> jobs) implements LogEvent {
        public JobsRequired {
            requirePresent("jobs", jobs);
        }

        /** Only a job of the team's CI has {@code checks}. */
        public record Job(
                String name,
                String command,
                List<String> labels,
                List<String> targets,
                @Nullable List<String> checks) {
            public Job {
                requirePresent("name", name);
                requirePresent("labels", labels);
                requirePresent("targets", targets);
            }
        }
    }

    /** A job of {@code build} took a slot. Workers and logs know it by the build id {@code run}. */
    @JsonTypeName("job_started")
    record JobStarted(String run, String job, String build, String head, String session, String worker)
            implements LogEvent, BuildEvent {
        public JobStarted {
            requirePresent("run", run);
            requirePresent("job", job);
            requirePresent("build", build);
        }
    }

    /** {@code branch} was found on the team's CI after a restore. It holds a slot as {@code run}, also beyond the budget, until it ends. */
    @JsonTypeName("run_adopted")
    record RunAdopted(String run, String branch) implements LogEvent {
        public RunAdopted {
            requirePresent("run", run);
            requirePresent("branch", branch);
        }
    }

    @JsonTypeName("job_cancel_requested")
    record JobCancelRequested(String run, String job, String build, String head, String reason)
            implements LogEvent, BuildEvent {
        public JobCancelRequested {
            requirePresent("run", run);
        }
    }

    @JsonTypeName("job_finished")
    record JobFinished(
            String run,
            String job,
            String build,
            String head,
            String result,
            @Nullable List<String> passedTargets) implements LogEvent, BuildEvent {
        public JobFinished {
            requirePresent("run", run);
            requirePresent("result", result);
        }
    }

    @JsonTypeName("queue_initialized")
    record QueueInitialized(int budget) implements LogEvent {}

    @JsonTypeName("budget_changed")
    record BudgetChanged(int budget, @Nullable String actor) implements LogEvent {}

    @JsonTypeName("session_opened")
    record SessionOpened(String session, String worker, int slotCount) implements LogEvent {}

    @JsonTypeName("session_suspicion_changed")
    record SessionSuspicionChanged(String session, String worker, boolean suspected) implements LogEvent {}

    @JsonTypeName("session_closed")
    record SessionClosed(String session, String worker) implements LogEvent {}

    /** {@code allowUrgent} is true or absent. {@code untilMs} is absent for a pause without an end time. */
    @JsonTypeName("landing_paused")
    record LandingPaused(
            String reason,
            String actor,
            @Nullable Boolean allowUrgent,
            @Nullable Long untilMs) implements LogEvent {}

    @JsonTypeName("freeze_window_set")
    record FreezeWindowSet(
            String name, String from, String to, String zone, String reason, boolean allowUrgent, String actor)
            implements LogEvent {}

    @JsonTypeName("freeze_window_removed")
    record FreezeWindowRemoved(String name, String actor) implements LogEvent {}

    @JsonTypeName("freeze_lifted")
    record FreezeLifted(boolean onlyUrgent, String actor) implements LogEvent {}

    @JsonTypeName("landing_resumed")
    record LandingResumed(String actor) implements LogEvent {}

    @JsonTypeName("rollback_decided")
    record RollbackDecided(String remoteCommit, String action, String actor) implements LogEvent {}

    /** {@code maxSlots} is absent if the queue has no limit. */
    @JsonTypeName("queue_set")
    record QueueSet(
            String name,
            String repository,
            String branch,
            int weight,
            @Nullable Integer maxSlots,
            int maxGroupSize,
            @Nullable PassReuseMode passReuse,
            String actor)
            implements LogEvent {}

    @JsonTypeName("queue_removed")
    record QueueRemoved(String name, String actor) implements LogEvent {}

    @JsonTypeName("test_quarantined")
    record TestQuarantined(String test, long untilMs, String reason, String actor) implements LogEvent {}

    @JsonTypeName("test_quarantine_ended")
    record TestQuarantineEnded(String test, String actor) implements LogEvent {}

    @JsonTypeName("worker_drain_changed")
    record WorkerDrainChanged(String worker, boolean drained, String actor) implements LogEvent {}

    /** Somebody else moved the mainline. {@code landedChanges} are the changes that its new commits already hold. */
    @JsonTypeName("mainline_updated")
    record MainlineUpdated(
            @Nullable String oldCommit,
            String commit,
            boolean rewritten,
            List<String> targets,
            List<String> landedChanges)
            implements LogEvent {}

    @JsonTypeName("mainline_broken")
    record MainlineBroken(@Nullable String commit, String build, List<String> targets) implements LogEvent {}

    /** {@code recovered} is true if the check ended a breakage, and otherwise absent. */
    @JsonTypeName("mainline_verified")
    record MainlineVerified(String build, @Nullable Boolean recovered) implements LogEvent {}

    @JsonTypeName("landing_begun")
    record LandingBegun(String intent, String commit, List<String> changes) implements LogEvent {}

    @JsonTypeName("landing_abandoned")
    record LandingAbandoned(String intent, String reason) implements LogEvent {}

    @JsonTypeName("ci_outage_changed")
    record CiOutageChanged(boolean hasOutage) implements LogEvent {}

    @JsonTypeName("builds_invalidated")
    record BuildsInvalidated(String change) implements LogEvent, ChangeEvent {
        public BuildsInvalidated {
            requirePresent("change", change);
        }
    }

    @JsonTypeName("change_separated")
    record ChangeSeparated(String change, String reason) implements LogEvent, ChangeEvent {
        public ChangeSeparated {
            requirePresent("change", change);
        }
    }

    @JsonTypeName("change_held")
    record ChangeHeld(String change, String reason) implements LogEvent, ChangeEvent {
        public ChangeHeld {
            requirePresent("change", change);
        }
    }

    @JsonTypeName("change_released")
    record ChangeReleased(String change, List<String> targets) implements LogEvent, ChangeEvent {
        public ChangeReleased {
            requirePresent("change", change);
        }
    }

    @JsonTypeName("passes_required")
    record PassesRequired(String change, int passCount) implements LogEvent, ChangeEvent {
        public PassesRequired {
            requirePresent("change", change);
        }
    }

    @JsonTypeName("failure_deferred")
    record FailureDeferred(String change) implements LogEvent, ChangeEvent {}

    /**
     * The evidence for the {@code change_failed} event that follows: failed or lost {@code builds}, and passed {@code checks}.
     *
     * @param matchingOnly true, or absent under the rules of release 0.6, which also accepted a refuted or unchecked second failure
     */
    @JsonTypeName("failure_confirmed")
    record FailureConfirmed(
            String change,
            List<String> builds,
            List<String> checks,
            @Nullable Boolean matchingOnly) implements LogEvent, ChangeEvent {
        public FailureConfirmed {
            requirePresent("change", change);
            builds = List.copyOf(requirePresent("builds", builds));
            checks = List.copyOf(requirePresent("checks", checks));
        }
    }

    @JsonTypeName("failures_discarded")
    record FailuresDiscarded(String change, List<String> builds) implements LogEvent, ChangeEvent {
        public FailuresDiscarded {
            requirePresent("change", change);
            builds = List.copyOf(requirePresent("builds", builds));
        }
    }

    @JsonTypeName("worker_quarantined")
    record WorkerQuarantined(String worker, String build) implements LogEvent {}

    @JsonTypeName("worker_reinstated")
    record WorkerReinstated(String worker) implements LogEvent {}

    @JsonTypeName("outage_began")
    record OutageBegan(String build) implements LogEvent {}

    @JsonTypeName("outage_ended")
    record OutageEnded() implements LogEvent {}

    /** An event of a type that this version does not define. */
    @JsonTypeName("unknown")
    record Unknown() implements LogEvent {}
}
