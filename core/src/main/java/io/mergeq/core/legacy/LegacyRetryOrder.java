package io.mergeq.core.legacy;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.FailedCheck;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.TargetSet;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.VerdictRules;
import io.mergeq.core.verdicts.VerdictManager;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Under rules version 4, keeps a retried change from landing ahead of the changes that were accepted before it. Its pass shows either that it is the fix
 * of the mainline, or that something else has repaired the mainline. Only a later check tells which. If that fails, the change
 * lands. If it passes, all changes return in the order of their acceptance.
 */
final class LegacyRetryOrder {
    private final QueueState state;
    private final VerdictManager verdicts;

    LegacyRetryOrder(QueueState state, VerdictManager verdicts) {
        this.state = state;
        this.verdicts = verdicts;
    }

    /** Returns the workers whose failed check of {@code job} shows that {@code change}, which has a pass, is the fix. */
    private static Predicate<String> findCheckingWorkers(QueueView queue, PendingChange change, @Nullable String job) {
        BuildId pass =
                Objects.requireNonNull(VerdictRules.findEligiblePass(change)).getId();
        Predicate<String> hasPassed = name ->
                !pass.isAfter(queue.getAttribution().getLastPassedBuild(WorkerSession.createWorkerKey(name, job)));
        return queue.getLedger().hasActiveWorker(job, hasPassed) ? hasPassed : name -> true;
    }

    /** Returns whether {@code change}, which has just been released, must not land without a check. */
    static boolean mustAwaitCheck(QueueState state, PendingChange change) {
        boolean isRetry = change.getHoldHistory().retryCount() > 0
                || (change.pendingParent != null
                        && change.pendingParent.getHoldHistory().awaitsCheck());
        return isRetry
                && state.attribution.hasMainlineFaultOn(change.listInputTargets())
                && state.getPendingAndHeldChanges().stream().anyMatch(other -> isConflictingPredecessor(other, change));
    }

    /** Returns whether {@code change} awaits a check, and had passed before {@code failure} began on the same mainline. */
    private static boolean isFixShownBy(QueueView queue, PendingChange change, FailedCheck failure) {
        return VerdictRules.isCheckDue(change)
                && TargetSet.intersectsSorted(failure.getTargets(), change.listInputTargets())
                && findCheckingWorkers(queue, change, failure.check().job())
                        .test(failure.check().workerName())
                && computeReadyAtMs(queue, change) <= failure.check().fundedAtMs();
    }

    /** Lets the changes land that {@code failure} shows to be fixes. */
    void admitFixes(FailedCheck failure) {
        for (PendingChange change : listAwaitingChanges()) {
            if (isFixShownBy(state, change, failure)) {
                endWait(change);
            }
        }
    }

    /** Ends the waits on repaired targets. Returns whether it held a change again, which the caller must release. */
    boolean holdOvertakingChanges() {
        boolean hasHeld = false;
        for (PendingChange change : listAwaitingChanges()) {
            if (change.holdReason != null || state.attribution.hasMainlineFaultOn(change.listInputTargets())) {
                continue;
            }
            if (change.isAwaitingCheck() && !state.mainline.isLanding(change.getId()) && isOvertaking(change)) {
                verdicts.getHolds().holdChange(change, HoldReason.MAINLINE_BROKEN);
                hasHeld = true;
            } else {
                endWait(change);
            }
        }
        return hasHeld;
    }

    private boolean isOvertaking(PendingChange change) {
        return Stream.concat(state.mainline.heldChanges.getChanges().stream(), change.getDependents().stream())
                .anyMatch(other -> isConflictingPredecessor(other, change));
    }

    /** Returns when the pass of {@code change} had ended and its assumptions had come true. */
    private static long computeReadyAtMs(QueueView queue, PendingChange change) {
        BuildRecord pass =
                Objects.requireNonNull(VerdictRules.findEligiblePass(change)).getRecord();
        return pass.spec().assumesLanded().listIds(queue).stream()
                .mapToLong(id -> queue.getResolvedAtMs(id) + 1)
                .reduce(pass.spec().fundedAtMs() + pass.getDurationMs(), Math::max);
    }

    private void endWait(PendingChange change) {
        change.holdHistory = change.getHoldHistory().withAwaitsCheck(false);
        verdicts.scheduleEvaluation(change);
    }

    private List<PendingChange> listAwaitingChanges() {
        return state.getPendingChanges().stream()
                .filter(change -> change.holdHistory != null && change.holdHistory.awaitsCheck())
                .sorted(PendingChange.ACCEPTANCE_ORDER)
                .toList();
    }

    private static boolean isConflictingPredecessor(PendingChange other, PendingChange change) {
        return PendingChange.ACCEPTANCE_ORDER.compare(other, change) < 0
                && !change.getSpec().getSharedTargets(other.getSpec()).isEmpty();
    }
}
