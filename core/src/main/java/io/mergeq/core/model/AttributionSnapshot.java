package io.mergeq.core.model;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An immutable copy of what the queue knows about the causes of failures. {@code AttributionState} documents the fields. */
public record AttributionSnapshot(
        List<Change> changes,
        List<ChangeId> uncheckedChanges,
        List<ChangeId> unconfirmedChanges,
        List<AttributionCheck> runningChecks,
        List<AttributionCheck> passedChecks,
        List<Long> passFundingTimesMs,
        Map<String, WorkerHealth> workers,
        List<Fault> quarantines,
        @Nullable Fault mainlineFault,
        @Nullable MainlineBreakage breakage,
        @Nullable Outage outage,
        FailureStreak farmStreak,
        long failedCheckDurationMs,
        long meanPassDurationMs,
        long nextBaselineAtMs,
        List<FailedCheck> failedChecks,
        List<DirectPush> directPushes,
        List<JobPasses> jobPasses,
        boolean isFullBuildTimeout,
        List<String> separatelyFailedTargets,
        List<PassedBuild> recentPasses) {
    /** The state of a new queue, and of every queue under rules version 1. */
    public static final AttributionSnapshot EMPTY = new AttributionSnapshot(
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            Map.of(),
            List.of(),
            null,
            null,
            null,
            FailureStreak.EMPTY,
            0,
            0,
            0,
            List.of(),
            List.of(),
            List.of(),
            false,
            List.of(),
            List.of());

    /** A pending change that needs several passes, or has a deferred failure or retained checks. */
    public record Change(
            ChangeId id,
            int requiredPassCount,
            @Nullable DeferredFailure deferredFailure,
            List<AttributionCheck> retainedChecks) {}

    public record JobPasses(String job, List<Long> fundingTimesMs) {}
}
