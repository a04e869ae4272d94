package io.mergeq.core.attribution;

import io.mergeq.core.Internal;
import io.mergeq.core.QueueState;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.ledger.CancelReason;
import io.mergeq.core.ledger.WorkerSession;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.TargetSet;
import io.mergeq.core.queue.VerdictManager;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Records the results and direct pushes that {@link FailureConfirmation} and the leader read. It takes no action itself. */
@Internal
public final class EvidenceRecorder implements Attributor {
    /** The limit on the passed checks and on the failed ones. A failure whose check has been dropped gets another. */
    private static final int MAX_FINISHED_CHECKS = 64;

    /** The most passed checks that are kept although newer ones are dropped. */
    private static final int MAX_RESERVED_CHECKS = 32;

    private static final int MAX_DIRECT_PUSHES = 16;

    private final QueueState state;
    private final AttributionState attribution;
    private final VerdictManager verdicts;

    public EvidenceRecorder(QueueState state, VerdictManager verdicts) {
        this.state = state;
        this.attribution = state.attribution;
        this.verdicts = verdicts;
    }

    @Override
    public void recordResult(Build build, boolean isWorkerError) {
        AttributionCheck check = attribution.runningChecks.remove(build.getId());
        if (build.getRecord().result() == BuildResult.PASSED) {
            recordPass(build);
            if (check != null) {
                recordPassedCheck(
                        state.rulesVersion >= RulesVersion.V4 ? check.withPass(build.getSpec(), state.timeMs) : check);
                attribution.failedChecks.removeIf(failure -> failure.isSupersededBy(check));
            }
        } else if (check != null
                && check.purpose() != AttributionCheck.Purpose.WORKER_TEST
                && build.getRecord().cancelReason() != CancelReason.INVALIDATED
                && (isWorkerError || BuildFailure.hasFailedCommand(build))) {
            recordFailedCheck(build, check);
        }
    }

    /** Forgets a worker without a session. Its name may never return, and a restart may be its repair. */
    @Override
    public void recordSessionClosed(String workerName) {
        if (state.ledger.getSessions().stream()
                .noneMatch(session -> session.workerName().equals(workerName))) {
            forgetWorker(workerName);
            state.ledger
                    .getJobs()
                    .getRequiredJobs()
                    .forEach(job -> forgetWorker(WorkerSession.createWorkerKey(workerName, job.name())));
        }
    }

    /** A push joins the previous one unless a running check builds that one alone. */
    @Override
    public void recordDirectPush(List<String> targets) {
        if (targets.isEmpty()) {
            return;
        }
        attribution.recordModifiedTargets(targets);
        state.mainline.unverifiedTargets.addAll(targets);
        List<DirectPush> pushes = attribution.directPushes;
        TargetSet pushedTargets = TargetSet.of(targets);
        long nextSequence = state.nextSequence;
        if (pushes.size() >= MAX_DIRECT_PUSHES
                || (!pushes.isEmpty()
                        && attribution.runningChecks.values().stream()
                                .noneMatch(
                                        check -> pushes.get(pushes.size() - 1).isBuiltBy(check, state.rulesVersion)))) {
            DirectPush previous = pushes.remove(pushes.size() - 1);
            pushedTargets.addAll(previous.targets());
            nextSequence = previous.nextSequence();
        }
        pushes.add(new DirectPush(pushedTargets.toList(), new BuildId(state.nextBuildId), nextSequence));
    }

    @Override
    public void recordLanding(PendingChange change) {
        attribution.recordModifiedTargets(change.getSpec().targets());
    }

    @Override
    public void completeTransition() {
        verdicts.evaluateScheduledChanges();
    }

    private void forgetWorker(String workerKey) {
        AttributionManager.reinstateWorker(state, workerKey);
        attribution.workers.remove(workerKey);
    }

    private void recordPass(Build pass) {
        attribution.recordPassTiming(pass.getRecord());
        pass.getHead().deferredFailure = null;
        attribution.recordWorkerPass(pass.getSpec().getWorkerKey(), pass.getId());
    }

    private void recordFailedCheck(Build build, AttributionCheck check) {
        List<String> namedTargets = build.getRecord().failedTargets().stream()
                .filter(check::coversTarget)
                .toList();
        boolean isTimeout = state.rulesVersion >= RulesVersion.V4
                && namedTargets.isEmpty()
                && build.getRecord().isTimeout();
        if (isTimeout && mayBeTooLarge(check)) {
            return;
        }
        FailedCheck failure = new FailedCheck(
                check.withWorkerOf(build.getSpec()),
                TargetSet.of(namedTargets).toList(),
                build.getSpec().mainlineCommit(),
                isTimeout && check.coversTarget(ChangeSpec.ALL_TARGETS));
        if (attribution.passedChecks.stream().noneMatch(failure::isSupersededBy)) {
            attribution.failedChecks.addLast(failure);
            if (attribution.failedChecks.size() > MAX_FINISHED_CHECKS) {
                attribution.failedChecks.removeFirst();
            }
        }
    }

    /**
     * A timeout proves nothing about targets that can be checked in parts. A check of all targets cannot be split, so its timeout
     * counts if a change needs the same build.
     */
    private static boolean mayBeTooLarge(AttributionCheck check) {
        return check.targets().size() > 1
                || (check.purpose() == AttributionCheck.Purpose.DIRECT_PUSH
                        && check.coversTarget(ChangeSpec.ALL_TARGETS));
    }

    /** Beyond the limit, drops the oldest check that is not the first to cover a deferred failure, whose confirming build may be long. */
    private void recordPassedCheck(AttributionCheck check) {
        attribution.passedChecks.addLast(check);
        if (attribution.passedChecks.size() <= MAX_FINISHED_CHECKS) {
            return;
        }
        List<BuildFailure> uncoveredFailures = new ArrayList<>();
        for (PendingChange change : state.graph.getChanges()) {
            if (change.isFailureDeferred()) {
                uncoveredFailures.addAll(BuildFailure.listFailures(change));
            }
        }
        Iterator<AttributionCheck> checks = attribution.passedChecks.iterator();
        for (int keptCount = 0; ; keptCount++) {
            AttributionCheck candidate = checks.next();
            if (keptCount == MAX_RESERVED_CHECKS
                    || !uncoveredFailures.removeIf(failure -> failure.isCoveredBy(candidate))) {
                checks.remove();
                return;
            }
        }
    }
}
