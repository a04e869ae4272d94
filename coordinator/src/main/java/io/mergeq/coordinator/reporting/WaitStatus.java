package io.mergeq.coordinator.reporting;

import io.mergeq.api.ChangeExplanation.WaitReason;
import io.mergeq.api.HoldText;
import io.mergeq.coordinator.BuildRequestLimit;
import io.mergeq.core.PendingChange;
import io.mergeq.core.QueueView;
import io.mergeq.core.SlotLedger;
import io.mergeq.core.VerdictRules;
import io.mergeq.core.mainline.HoldReason;
import io.mergeq.core.queue.LandingPause;

/** What a pending or held change waits for. */
record WaitStatus(WaitReason reason, String summary) {
    static final WaitStatus OVERSIZED_BUILDS = new WaitStatus(
            WaitReason.DEPENDENCIES,
            "Its builds cannot start until more of its dependencies are final: their payloads exceed "
                    + BuildRequestLimit.MAX_DEPENDENCY_PAYLOAD_BYTES + " bytes.");

    /** Classifies {@code change}, on the thread that owns {@code queue}. */
    static WaitStatus of(QueueView queue, PendingChange change) {
        HoldReason hold = change.getHoldReason();
        LandingPause pause = queue.getLandingPause();
        String remoteError = queue.getMainline().getRemoteError();
        if (hold != null) {
            return new WaitStatus(
                    WaitReason.HELD,
                    "Held because " + HoldText.describeHold(hold)
                            + ". On release it re-enters at the end of the queue and needs new builds.");
        } else if (remoteError != null) {
            return new WaitStatus(WaitReason.REMOTE_ERROR, "Nothing lands while the git remote fails: " + remoteError);
        } else if (queue.getMainline().isLanding(change.getId())) {
            return new WaitStatus(WaitReason.LANDING, "It is being pushed to the mainline.");
        } else if (pause != null && queue.isLandingPausedFor(change)) {
            return new WaitStatus(
                    WaitReason.PAUSED, "Builds continue, but " + pause.actor() + " paused landing: " + pause.reason());
        }
        return classifyBuilds(queue.getLedger(), change);
    }

    /** Returns whether the wait ends without the action of a person. */
    boolean isPredictable() {
        return switch (reason) {
            case HELD, PAUSED, REMOTE_ERROR, NO_CAPACITY -> false;
            case LANDING, DEPENDENCIES, BUILDING, BUDGET -> true;
        };
    }

    private static WaitStatus classifyBuilds(SlotLedger ledger, PendingChange change) {
        int dependencyCount = change.countDependencies();
        String dependencies = dependencyCount + " unresolved " + (dependencyCount == 1 ? "dependency" : "dependencies");
        String suffix = dependencyCount == 0 ? "" : " It has " + dependencies + ".";
        int runningCount = change.getRunningBuilds().size();
        if (VerdictRules.findEligiblePass(change) != null) {
            return dependencyCount == 0
                    ? new WaitStatus(WaitReason.LANDING, "A build passed. It lands with the next push.")
                    : new WaitStatus(WaitReason.DEPENDENCIES, "A build passed. It waits for " + dependencies + ".");
        } else if (runningCount > 0) {
            return new WaitStatus(
                    WaitReason.BUILDING,
                    runningCount + (runningCount == 1 ? " build is" : " builds are") + " running." + suffix);
        } else if (ledger.getBudget() == 0) {
            return new WaitStatus(WaitReason.NO_CAPACITY, "No build can start: the budget is 0.");
        } else if (ledger.getFreeSlotCount() == 0 && ledger.getChargedBuilds().isEmpty()) {
            return new WaitStatus(WaitReason.NO_CAPACITY, "No build can start: no worker accepts builds.");
        }
        return new WaitStatus(WaitReason.BUDGET, "It waits for a build slot." + suffix);
    }
}
