package io.mergeq.core.attribution;

import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.DirectPush;
import io.mergeq.core.model.FailedCheck;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.TargetSet;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.AttributionState;
import io.mergeq.core.state.AttributionView;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import io.mergeq.core.verdicts.VerdictManager;
import java.util.List;

/** Records the results and direct pushes that the leader reads. It takes no action itself. */
@Internal
public final class EvidenceRecorder implements Attributor {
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
                        state.getRules().evidenceRules().recordsCheckExecutor()
                                ? check.withPass(build.getSpec(), state.getTimeMs())
                                : check);
                attribution.failedChecks.removeIf(failure -> failure.isSupersededBy(check));
            }
        } else if (check != null
                && check.purpose() != AttributionCheck.Purpose.WORKER_TEST
                && check.purpose() != AttributionCheck.Purpose.CI_TEST
                && build.getRecord().cancelReason() != CancelReason.INVALIDATED
                && (isWorkerError || BuildFailure.hasFailedCommand(build))) {
            recordFailedCheck(build, check);
        }
    }

    @Override
    public void forgetWorker(String workerName) {
        forgetWorkerKey(workerName);
        state.ledger
                .getJobs()
                .getRequiredJobs()
                .forEach(job -> forgetWorkerKey(WorkerSession.createWorkerKey(workerName, job.name())));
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
                                .noneMatch(check -> state.getRules()
                                        .evidenceRules()
                                        .buildsPush(check, pushes.get(pushes.size() - 1))))) {
            DirectPush previous = pushes.remove(pushes.size() - 1);
            pushedTargets.addAll(previous.targets());
            nextSequence = previous.nextSequence();
        }
        pushes.add(new DirectPush(pushedTargets.toList(), new BuildId(state.cluster.nextBuildId), nextSequence));
    }

    @Override
    public void recordLanding(PendingChange change) {
        attribution.recordModifiedTargets(change.getSpec().targets());
    }

    @Override
    public void completeTransition() {
        verdicts.evaluateScheduledChanges();
    }

    private void forgetWorkerKey(String workerKey) {
        AttributionManager.reinstateWorker(state, workerKey);
        attribution.workers.remove(workerKey);
    }

    private void recordPass(Build pass) {
        verdicts.getFailureRules().recordPass(pass.getRecord());
        pass.getMembers().forEach(member -> member.deferredFailure = null);
        if (state.getRules().evidenceRules().provesWorker(pass)) {
            attribution.recordWorkerPass(pass.getSpec().getWorkerKey(), pass.getId());
        }
    }

    private void recordFailedCheck(Build build, AttributionCheck check) {
        List<String> namedTargets = build.getRecord().failedTargets().stream()
                .filter(check::coversTarget)
                .toList();
        boolean isTimeout = state.getRules().evidenceRules().distinguishesTimeouts()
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
            if (attribution.failedChecks.size() > AttributionView.MAX_FINISHED_CHECKS) {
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

    private void recordPassedCheck(AttributionCheck check) {
        attribution.passedChecks.addLast(check);
        if (attribution.passedChecks.size() > AttributionView.MAX_FINISHED_CHECKS) {
            verdicts.getFailureRules().dropPassedCheck();
        }
    }
}
