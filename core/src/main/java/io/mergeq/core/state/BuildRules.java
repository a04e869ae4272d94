package io.mergeq.core.state;

import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeList;
import io.mergeq.core.model.StopReason;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** The current {@link Rules} about builds and sessions. */
public class BuildRules {
    private static final int MIN_SPREAD_SESSION_COUNT = 32;

    /** Returns the number of hedges that may run on one path. */
    public int getMaxHedgeCount() {
        return BuildKind.MAX_HEDGES;
    }

    /** Returns the stored form of the dependencies of a build. */
    public ChangeList createChangeList(List<PendingChange> changes) {
        return ChangeList.ofSequences(
                changes.stream().mapToLong(PendingChange::getSequence).toArray());
    }

    /**
     * Adds to {@code workerNames} those on which a build of {@code head} was lost or has failed. It leaves out the one whose failure or loss
     * is the oldest if no other remains, so that repeated builds visit every worker.
     */
    public void addAvoidedWorkers(SlotLedger ledger, PendingChange head, Set<String> workerNames) {
        List<BuildSpec> failures = head.getBuilds().stream()
                .filter(build -> build.getRecord().result() == BuildResult.LOST || BuildFailure.hasFailedCommand(build))
                .map(Build::getSpec)
                .sorted(Comparator.comparingLong(build -> -build.id().value()))
                .toList();
        for (BuildSpec failure : failures) {
            if (workerNames.add(failure.workerName())
                    && !ledger.hasActiveWorker(failure.job(), name -> !workerNames.contains(name))) {
                workerNames.remove(failure.workerName());
            }
        }
    }

    /**
     * Returns whether the default queue chooses among equally free workers by a hash of their names, as the other queues do. Workers
     * with similar names often break together, and in a large farm the failures of one change must be independent.
     */
    public boolean spreadsBuilds(SlotLedger ledger) {
        return ledger.getCluster().countSessions() >= MIN_SPREAD_SESSION_COUNT;
    }

    /** Returns whether a loss that the build may have caused counts against its change. */
    public boolean isAttributableLoss(long startedAtMs, long lastConclusiveResultAtMs) {
        return true;
    }

    /** Returns whether a probe is cancelled when a change in its tree does not land. */
    public boolean refutesProbes() {
        return true;
    }

    /** Returns whether the event of a funded check lists its targets. */
    public boolean logsCheckTargets() {
        return true;
    }

    /** Returns whether the planner may preempt a check of the mainline. */
    public boolean preemptsChecks() {
        return true;
    }

    /** Returns whether a request lists the landed changes whose payloads name a change of its tree. */
    public boolean recordsLandedReferrers() {
        return true;
    }

    /** Returns whether a build may skip the targets that have passed in an earlier one. */
    public boolean reusesPasses() {
        return true;
    }

    /** Returns whether a claimed session of a CI job gets builds before the unclaimed ones. */
    public boolean prefersClaimedSessions() {
        return true;
    }

    /** Returns whether {@code report} says that the worker, and not its session, has lost the build. */
    public boolean isWorkerError(BuildReport report) {
        return report.result() == BuildResult.LOST && report.stopReason() != StopReason.SESSION_END;
    }
}
