package io.mergeq.planner.attribution;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.AttributionEvent;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.AttributionCheck.Purpose;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.DirectPush;
import io.mergeq.core.model.Fault;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.TargetSet;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.AttributionView;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.VerdictRules;
import io.mergeq.planner.verdict.FixEvidence;
import io.mergeq.planner.verdict.PassHistory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Funds the checks that end a fault of the mainline, an outage or a quarantine, and those that verify direct pushes. */
final class RecoveryChecks implements Monitor {
    private static final int CONCURRENT_CHECKS_PER_FAILURE = 2;
    private static final long MAX_FULL_CHECK_DELAY_MS = 24 * 3_600_000;

    private final QueueView queue;
    private final PassHistory passes;
    private final AttributionView attribution;
    private final OutageMonitor outages;
    private final CheckFunder checks;
    private final FlakeHistory flakes;
    private final OvertakingMonitor overtaking;

    /** When the latest test of each quarantined worker ended. */
    private final Map<String, Long> testEndTimesMs = new HashMap<>();

    /** The workers on which a check of the fault has failed. The next one avoids them, because they may be the cause. */
    private final Set<String> failedWorkers = new HashSet<>();

    /** A target that has passed in a build of fewer than all. Its check ends an {@linkplain Fault#isObsolete obsolete} fault. */
    private @Nullable String passedTarget;

    private long checkFailedAtMs = Long.MIN_VALUE;

    /** The index among the fault's targets at which the next check starts, if it cannot build all of them. */
    private int firstTargetIndex;

    /** Until this time, the slot of a check that did not pass is left to the changes. */
    private long pausedUntilMs = Long.MIN_VALUE;

    /** A check of all targets cannot be split, so the delay before the next one doubles with each timeout. */
    private long fullCheckDelayMs;

    private long nextFullCheckAtMs = Long.MIN_VALUE;

    /** The last build that was funded before the targets of the fault were last modified, or a test was quarantined. */
    private long lastOutdatedBuildId;

    RecoveryChecks(
            QueueView queue,
            OutageMonitor outages,
            CheckFunder checks,
            FlakeHistory flakes,
            OvertakingMonitor overtaking,
            PassHistory passes) {
        this.queue = queue;
        this.passes = passes;
        this.attribution = queue.getAttribution();
        this.outages = outages;
        this.checks = checks;
        this.flakes = flakes;
        this.overtaking = overtaking;
    }

    @Override
    public void observeResult(Build build, @Nullable BuildFailure failure) {

        if (build.getRecord().result() == BuildResult.PASSED
                && !build.affectsAllTargets()
                && !build.getSpec().skipsTargets()) {
            passedTarget = build.getTargets().get(0);
        }
        if (build.getKind() != BuildKind.MAINLINE_CHECK) {
            return;
        }
        String workerKey = build.getSpec().getWorkerKey();
        if (attribution.getQuarantines().containsKey(workerKey)) {
            testEndTimesMs.put(workerKey, queue.getTimeMs());
        } else if (failure != null) {
            checkFailedAtMs = queue.getTimeMs();
            failedWorkers.add(build.getSpec().workerName());
            firstTargetIndex += build.getTargets().size();
        }
        if (build.affectsAllTargets() && build.getRecord().isTimeout()) {
            fullCheckDelayMs = Math.min(
                    MAX_FULL_CHECK_DELAY_MS,
                    Math.max(2 * fullCheckDelayMs, build.getRecord().getDurationMs()));
            nextFullCheckAtMs = queue.getTimeMs() + fullCheckDelayMs;
        } else if (build.affectsAllTargets() && build.getRecord().result() == BuildResult.PASSED) {
            fullCheckDelayMs = 0;
        }
        if (failure != null) {
            pausedUntilMs = queue.getTimeMs() + CheckFunder.MIN_BACKOFF_MS;
        }
    }

    @Override
    public void observeEvent(QueueEvent event) {
        if (event instanceof AttributionEvent.WorkerReinstated reinstated) {
            testEndTimesMs.remove(reinstated.workerName());
        } else if (attribution.hasMainlineFaultOn(listModifiedTargets(event))
                || (event instanceof QueueEvent.ControlApplied applied
                        && applied.control() instanceof Control.QuarantineTest)) {
            lastOutdatedBuildId = queue.getLastBuildId();
            checkFailedAtMs = Long.MIN_VALUE;
        }
    }

    /** Returns the targets that {@code event} modifies on the mainline. */
    static List<String> listModifiedTargets(QueueEvent event) {
        if (event instanceof MainlineEvent.MainlineUpdated updated) {
            return updated.update().targets();
        }
        return event instanceof QueueEvent.ChangeResolved resolved
                        && resolved.outcome().isLanded()
                ? resolved.outcome().spec().targets()
                : List.of();
    }

    @Override
    public void proposeCommands(Round round) {
        Fault fault = attribution.getMainlineFault();
        if (fault == null) {
            fault = outages.findFault();
        }
        if (fault == null) {
            failedWorkers.clear();
        }
        // These checks repeat without limit, and would otherwise pass the last slot from one to the next.
        if (queue.getLedger().getFreeSlotCount() <= 1
                && !queue.getLedger().isFundingPaused()
                && !round.isDue(pausedUntilMs)) {
            return;
        }
        if (fault != null && (needsConcurrentCheck(fault) || isRecoveryCheckDue(round, fault))) {
            checkFault(round, fault);
        }
        if (!attribution.getDirectPushes().isEmpty()) {
            checkDirectPushes(round);
        }
        if (!attribution.getQuarantines().isEmpty() && checks.isBelowLimit(Purpose.WORKER_TEST)) {
            testWorker(round);
        }
    }

    private void checkFault(Round round, Fault fault) {
        failedWorkers.add(fault.workerName());
        if (!queue.getLedger().hasActiveWorker(fault.job(), name -> !failedWorkers.contains(name))) {
            failedWorkers.retainAll(Set.of(fault.workerName()));
        }
        if (passedTarget != null && queue.isMainlineFaultObsolete()) {
            checks.fundCheck(round, Purpose.RECOVERY, List.of(passedTarget), fault.trigger(), null, Set.of());
            return;
        }
        List<String> targets = new ArrayList<>(fault.targets());
        Collections.rotate(targets, -firstTargetIndex);
        Set<String> avoidedWorkers = failedWorkers;
        for (PendingChange change : queue.getPendingChanges()) {
            if (VerdictRules.isCheckDue(change)) {
                List<String> inputTargets = change.listInputTargets();
                if (TargetSet.intersectsSorted(inputTargets, targets)) {
                    targets.removeIf(target -> !TargetSet.intersectsSorted(inputTargets, List.of(target)));
                }
                avoidedWorkers = queue.getLedger()
                        .streamActiveSessions()
                        .map(WorkerSession::workerName)
                        .filter(FixEvidence.findCheckingWorkers(queue, change, fault.job())
                                .negate())
                        .collect(Collectors.toSet());
                break;
            }
        }
        checks.fundCheck(round, Purpose.RECOVERY, targets, fault.trigger(), fault.job(), avoidedWorkers);
    }

    /** While changes are held, the checks overlap, so that one starts soon after the recovery. The backoff is minimal while a pass awaits one. */
    private boolean isRecoveryCheckDue(Round round, Fault fault) {
        long backoffStartMs = overtaking.isCheckAwaited() ? checkFailedAtMs : fault.sinceMs();
        if (!checks.isBelowLimit(Purpose.RECOVERY)
                || (checkFailedAtMs >= fault.sinceMs()
                        && !round.isDue(CheckFunder.computeRetryAtMs(backoffStartMs, checkFailedAtMs)))) {
            return false;
        }
        long intervalMs = passes.getMeanDurationMs() / checks.getLimit(Purpose.RECOVERY);
        return checks.listRunningChecks(Purpose.RECOVERY).stream()
                .filter(check -> queue.getRules().evidenceRules().reducesFault(check, fault, queue)
                        && check.build().value() > lastOutdatedBuildId)
                .reduce((earlier, later) -> later)
                .map(check -> round.isDue(check.fundedAtMs() + intervalMs)
                        && !queue.getMainline().getHeldChanges().isEmpty())
                .orElse(true);
    }

    /**
     * The checks that tell a breakage from flakes run concurrently, so that a long series takes few build durations. Their number grows
     * with the series, because most series on a flaky target end soon.
     */
    private boolean needsConcurrentCheck(Fault fault) {
        if (queue.getMainline().getBreakage() != null
                || attribution.getOutage() != null
                || queue.getLedger().getFreeSlotCount() <= 1) {
            return false;
        }
        int checkCount = Math.min(
                CONCURRENT_CHECKS_PER_FAILURE * flakes.countFailedChecks(fault.targets()),
                flakes.countMissingChecks(fault.targets(), /* isNamed= */ false));
        return checkCount > 1 && checks.listRunningChecks(Purpose.RECOVERY).size() < checkCount;
    }

    /** The targets of a fault wait until it is cleared. */
    private void checkDirectPushes(Round round) {
        if (!checks.listRunningChecks(Purpose.DIRECT_PUSH).isEmpty()) {
            return;
        }
        TargetSet targets = new TargetSet();
        for (DirectPush push : attribution.getDirectPushes()) {

            targets.addAll(push.targets().stream()
                    .filter(target -> !attribution.hasMainlineFaultOn(List.of(target))
                            && (!target.equals(ChangeSpec.ALL_TARGETS) || round.isDue(nextFullCheckAtMs)))
                    .toList());
        }
        if (!targets.isEmpty()) {
            checks.fundCheck(round, Purpose.DIRECT_PUSH, targets.toList(), ChangeId.MAINLINE, null, Set.of());
        }
    }

    /** Tests the worker that has waited longest. */
    private void testWorker(Round round) {
        Set<String> testedWorkers = checks.listRunningChecks(Purpose.WORKER_TEST).stream()
                .map(AttributionCheck::workerName)
                .collect(Collectors.toSet());
        List<Fault> dueFaults = attribution.getQuarantines().values().stream()
                .filter(fault -> !testedWorkers.contains(fault.workerName()) && round.isDue(computeTestAtMs(fault)))
                .sorted(Comparator.comparingLong(this::computeTestAtMs))
                .toList();
        for (Fault fault : dueFaults) {
            SessionId session = round.reserveTestSlot(fault);
            if (session != null) {
                round.commands.add(new AttributionCommand.FundCheck(
                        Purpose.WORKER_TEST,
                        checks.selectTargets(fault.targets(), fault.job()),
                        fault.trigger(),
                        session,
                        fault.job()));
                return;
            }
        }
    }

    private long computeTestAtMs(Fault fault) {
        return CheckFunder.computeRetryAtMs(
                fault.sinceMs(), testEndTimesMs.getOrDefault(fault.getWorkerKey(), fault.sinceMs()));
    }
}
