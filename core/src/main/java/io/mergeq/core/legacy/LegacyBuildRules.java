package io.mergeq.core.legacy;

import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeList;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.BuildRules;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.SlotLedger;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The rules of earlier releases about builds and sessions. */
final class LegacyBuildRules extends BuildRules {
    private final int version;

    LegacyBuildRules(int version) {
        this.version = version;
    }

    @Override
    public int getMaxHedgeCount() {
        return version >= RulesVersion.V2 ? super.getMaxHedgeCount() : 1;
    }

    @Override
    public ChangeList createChangeList(List<PendingChange> changes) {
        return version >= RulesVersion.V2
                ? super.createChangeList(changes)
                : new ChangeList.Ids(changes.stream().map(PendingChange::getId).toList());
    }

    @Override
    public void addAvoidedWorkers(SlotLedger ledger, PendingChange head, Set<String> workerNames) {
        if (version >= RulesVersion.V4) {
            super.addAvoidedWorkers(ledger, head, workerNames);
            return;
        }
        workerNames.addAll(getLosingWorkers(ledger, head));
        for (Build build : head.conclusiveBuilds) {
            if (version >= RulesVersion.V2 && BuildFailure.hasFailedCommand(build)) {
                workerNames.add(build.getSpec().workerName());
            }
        }
    }

    @Override
    public boolean spreadsBuilds(SlotLedger ledger) {
        return version >= RulesVersion.V6 && super.spreadsBuilds(ledger);
    }

    @Override
    public boolean isAttributableLoss(long startedAtMs, long lastConclusiveResultAtMs) {
        return version >= RulesVersion.V4 || lastConclusiveResultAtMs > startedAtMs;
    }

    @Override
    public boolean refutesProbes() {
        return version >= RulesVersion.V2;
    }

    @Override
    public boolean logsCheckTargets() {
        return version >= RulesVersion.V2;
    }

    @Override
    public boolean preemptsChecks() {
        return version >= RulesVersion.V3;
    }

    @Override
    public boolean recordsLandedReferrers() {
        return version >= RulesVersion.V2;
    }

    @Override
    public boolean reusesPasses() {
        return version >= RulesVersion.V5;
    }

    @Override
    public boolean prefersClaimedSessions() {
        return version >= RulesVersion.V4;
    }

    @Override
    public boolean isWorkerError(BuildReport report) {
        return version >= RulesVersion.V4 ? super.isWorkerError(report) : report.result() == BuildResult.LOST;
    }

    /** Once every worker of a job has lost a build of {@code head}, omits those that the limit on losses still needs. */
    private Set<String> getLosingWorkers(SlotLedger ledger, PendingChange head) {
        Set<String> losingWorkers = new HashSet<>();
        Set<String> countedWorkers = new HashSet<>();
        String latestJob = null;
        for (Build build : head.inconclusiveBuilds) {
            if (build.getRecord().result() == BuildResult.LOST) {
                losingWorkers.add(build.getSpec().workerName());
                latestJob = build.getSpec().job();
            }
            if (BuildFailure.isAttributableLoss(build)) {
                countedWorkers.add(build.getSpec().workerName());
            }
        }
        return version < RulesVersion.V3
                        || countedWorkers.isEmpty()
                        || ledger.hasActiveWorker(latestJob, name -> !losingWorkers.contains(name))
                ? losingWorkers
                : countedWorkers;
    }
}
