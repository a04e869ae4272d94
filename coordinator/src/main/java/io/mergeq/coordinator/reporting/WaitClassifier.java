package io.mergeq.coordinator.reporting;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.mergeq.api.ChangeExplanation.WaitReason;
import io.mergeq.api.Hold;
import io.mergeq.api.mapping.StatusMapper;
import io.mergeq.coordinator.BuildRequestLimit;
import io.mergeq.core.QueueView;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.SlotLedger;
import io.mergeq.core.mainline.HoldReason;
import io.mergeq.core.queue.LandingPause;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.SubmissionView;
import io.mergeq.core.queue.VerdictRules;
import java.util.List;
import java.util.Objects;

/** Finds out what a change waits for. It runs on the thread that owns the queue. */
final class WaitClassifier {
    private static final int MAX_CACHED_SIZE_CHECKS = 20_000;

    /** Whether every one of some running builds is too large to dispatch. The check reads all their dependencies. */
    private final Cache<List<BuildId>, Boolean> oversizedByBuilds =
            CacheBuilder.newBuilder().maximumSize(MAX_CACHED_SIZE_CHECKS).build();

    WaitStatus classifyChange(QueueView queue, SubmissionView submissions, PendingChange change) {
        HoldReason hold = change.getHoldReason();
        LandingPause pause = queue.getLandingPause();
        String remoteError = queue.getMainline().getRemoteError();
        if (hold != null) {
            return new WaitStatus(
                    WaitReason.HELD,
                    "Held because " + StatusMapper.convertEnum(hold, Hold.class).getDescription()
                            + ". On release it re-enters at the end of the queue and needs new builds.");
        } else if (remoteError != null) {
            return new WaitStatus(WaitReason.REMOTE_ERROR, "Nothing lands while the git remote fails: " + remoteError);
        } else if (queue.getMainline().isLanding(change.getId())) {
            return new WaitStatus(WaitReason.LANDING, "It is being pushed to the mainline.");
        } else if (pause != null && queue.isLandingPausedFor(change)) {
            return new WaitStatus(
                    WaitReason.PAUSED, "Builds continue, but " + pause.actor() + " paused landing: " + pause.reason());
        }
        return classifyBuilds(queue.getLedger(), submissions, change);
    }

    private WaitStatus classifyBuilds(SlotLedger ledger, SubmissionView submissions, PendingChange change) {
        int dependencyCount = change.countDependencies();
        String dependencies = dependencyCount + " unresolved " + (dependencyCount == 1 ? "dependency" : "dependencies");
        String suffix = dependencyCount == 0 ? "" : " It has " + dependencies + ".";
        int runningCount = change.getRunningBuilds().size();
        if (VerdictRules.findLandingBuild(change) != null) {
            return new WaitStatus(WaitReason.LANDING, "A build passed. It lands with the next push.");
        } else if (dependencyCount > 0 && VerdictRules.findEligiblePass(change) != null) {
            return new WaitStatus(WaitReason.DEPENDENCIES, "A build passed. It waits for " + dependencies + ".");
        } else if (runningCount > 0
                && change.getRunningBuilds().stream().allMatch(build -> isUnclaimed(ledger, build))) {
            return new WaitStatus(WaitReason.BUILDING, "It waits for a CI job to start." + suffix);
        } else if (runningCount > 0) {
            return hasOnlyOversizedBuilds(submissions, change)
                    ? new WaitStatus(
                            WaitReason.DEPENDENCIES,
                            "Its builds cannot start until more of its dependencies are final: their payloads exceed "
                                    + BuildRequestLimit.MAX_DEPENDENCY_PAYLOAD_BYTES + " bytes.")
                    : new WaitStatus(
                            WaitReason.BUILDING,
                            runningCount + (runningCount == 1 ? " build is" : " builds are") + " running." + suffix);
        } else if (ledger.getBudget() == 0) {
            return new WaitStatus(WaitReason.NO_CAPACITY, "No build can start: the budget is 0.");
        } else if (ledger.isFundingPaused()) {
            return new WaitStatus(
                    WaitReason.NO_CAPACITY, "No build can start: all builds fail, even without any change.");
        } else if (ledger.streamActiveSessions().findAny().isEmpty()) {
            return new WaitStatus(WaitReason.NO_CAPACITY, "No build can start: no worker accepts builds.");
        } else if (change.isFailureDeferred()) {
            return new WaitStatus(
                    WaitReason.BUILDING,
                    "Its builds failed. A build of the mainline alone will show whether the change is at fault.");
        } else if (ledger.getFreeSlotCount() == 0) {
            return new WaitStatus(WaitReason.BUDGET, "It waits for a build slot." + suffix);
        } else if (dependencyCount > 0) {
            return new WaitStatus(
                    WaitReason.DEPENDENCIES,
                    "It waits for " + dependencies
                            + ". Slots are free, but a build is unlikely to count before a dependency has its verdict.");
        }
        return new WaitStatus(
                WaitReason.PLANNING, "Slots are free. It waits for the planner to start a build or to give a verdict.");
    }

    private static boolean isUnclaimed(SlotLedger ledger, Build build) {
        return Objects.requireNonNull(ledger.findSession(build.getSpec().session()))
                .isUnclaimed();
    }

    private boolean hasOnlyOversizedBuilds(SubmissionView submissions, PendingChange change) {
        return oversizedByBuilds
                .asMap()
                .computeIfAbsent(
                        change.getRunningBuilds().stream().map(Build::getId).toList(),
                        builds -> submissions
                                .streamBuildRequests(change.getId())
                                .allMatch(request ->
                                        BuildRequestLimit.reduceRequest(request).isEmpty()));
    }
}
