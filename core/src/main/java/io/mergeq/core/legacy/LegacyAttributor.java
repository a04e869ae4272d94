package io.mergeq.core.legacy;

import io.mergeq.core.attribution.Attributor;
import io.mergeq.core.builds.BuildManager;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.state.AttributionState;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.FailureConfirmation;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import io.mergeq.core.verdicts.VerdictManager;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells a defective change from a failing worker, an outage and a broken mainline. It passes each result to
 * {@link WorkerQuarantine} and {@link MainlineFaultTracker}, and has {@link CheckScheduler} fund the builds that
 * {@link FailureConfirmation} requires. Only the latter decides verdicts; the others save time and slots. Only {@link MainlineChecker} acts
 * under {@link RulesVersion#V1}.
 */
@Internal
public final class LegacyAttributor implements Attributor {
    /** A failure whose check has been dropped gets another. */
    private static final int MAX_PASSED_CHECKS = 64;

    private final QueueState state;
    private final AttributionState attribution;
    private final VerdictManager verdicts;
    private final CheckScheduler scheduler;
    private final WorkerQuarantine quarantine;
    private final MainlineFaultTracker faults;
    private final MainlineChecker checker;

    public LegacyAttributor(QueueState state, BuildManager builds, VerdictManager verdicts) {
        this.state = state;
        this.attribution = state.attribution;
        this.verdicts = verdicts;
        this.scheduler = new CheckScheduler(state, builds);
        this.quarantine = new WorkerQuarantine(state, builds);
        this.faults = new MainlineFaultTracker(state, builds, verdicts.getHolds());
        this.checker = new MainlineChecker(state, builds, verdicts.getHolds());
    }

    @Override
    public void recordResult(Build build, boolean isWorkerError) {
        if (state.getRulesVersion() < RulesVersion.V2) {
            return;
        }
        AttributionCheck check = attribution.runningChecks.remove(build.getId());
        if (build.getRecord().result() == BuildResult.PASSED) {
            recordPass(build, check);
        } else if (check != null && check.purpose() == AttributionCheck.Purpose.WORKER_TEST) {
            quarantine.scheduleTest(build);
        } else if (isWorkerError || BuildFailure.hasFailedCommand(build)) {
            recordFailure(BuildFailure.of(build), check);
        }
        if (build.getKind() == BuildKind.MAINLINE_CHECK) {
            state.getPendingChanges().forEach(this::scheduleReview);
        } else {
            scheduleReview(build.getHead());
        }
    }

    @Override
    public void forgetWorker(String workerName) {
        quarantine.removeWorker(workerName);
    }

    @Override
    public void recordDirectPush(List<String> targets) {
        checker.recordDirectPush(targets);
    }

    @Override
    public void recordLanding(PendingChange change) {
        checker.recordLanding(change);
    }

    @Override
    public void requestRecheck() {
        if (state.mainline.check == null) {
            checker.requestRecheck();
        }
    }

    @Override
    public void completeTransition() {
        checker.concludeFinishedCheck();
        verdicts.evaluateScheduledChanges();
        checker.fundDueCheck();
        fundDueBuilds();
    }

    /** Funds the checks and confirming builds that are due, and sets the next timer. */
    private void fundDueBuilds() {
        attribution.nextTimerAtMs = Long.MAX_VALUE;
        scheduler.fundDueChecks();
        faults.updateFundingPause();
        Iterator<ChangeId> ids = attribution.unconfirmedChanges.iterator();
        while (ids.hasNext() && state.ledger.getFreeSlotCount() > 0) {
            PendingChange change = state.findPendingChange(ids.next());
            if (change == null || !change.isFailureDeferred()) {
                ids.remove();
            } else if (scheduler.fundConfirmation(change)) {
                ids.remove();
                // The worker of an earlier failure may have become trusted while the change waited.
                verdicts.scheduleEvaluation(change);
            }
        }
        verdicts.evaluateScheduledChanges();
    }

    private void recordPass(Build pass, @Nullable AttributionCheck check) {
        PassSamples.recordPass(attribution, pass.getRecord());
        pass.getMembers().forEach(member -> member.deferredFailure = null);
        quarantine.recordPass(pass);
        faults.recordPass(pass);
        if (check != null) {
            attribution.passedChecks.addLast(check);
            if (attribution.passedChecks.size() > MAX_PASSED_CHECKS) {
                attribution.passedChecks.removeFirst();
            }
            faults.recordPassedCheck(check);
        }
    }

    private void recordFailure(BuildFailure failure, @Nullable AttributionCheck check) {
        if (!attribution.quarantines.containsKey(failure.getWorkerName())) {
            if (check != null) {
                faults.recordFailedCheck(check, failure);
            }
            faults.recordFailure(failure);
        }
        quarantine.recordFailure(
                failure, check == null ? failure.build().getSpec().head() : check.trigger());
        quarantine.reinstateHealthyWorkers();
    }

    private void scheduleReview(PendingChange change) {
        if (!LegacyFailures.listFailures(change).isEmpty()) {
            attribution.uncheckedChanges.add(change.getId());
        }
        if (change.isFailureDeferred()) {
            attribution.unconfirmedChanges.add(change.getId());
            verdicts.scheduleEvaluation(change);
        }
    }
}
