package io.mergeq.planner.attribution;

import io.mergeq.core.QueueView;
import io.mergeq.core.attribution.AttributionCheck;
import io.mergeq.core.attribution.AttributionCheck.Purpose;
import io.mergeq.core.attribution.AttributionView;
import io.mergeq.core.attribution.BuildFailure;
import io.mergeq.core.attribution.DirectPush;
import io.mergeq.core.attribution.Fault;
import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.event.AttributionEvent;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.SessionId;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.TargetSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Funds the checks that end a fault of the mainline, an outage or a quarantine, and those that verify direct pushes. */
final class RecoveryChecks implements Monitor {
    private final QueueView queue;
    private final AttributionView attribution;
    private final OutageMonitor outages;
    private final CheckFunder checks;

    /** When the latest test of each quarantined worker ended. */
    private final Map<String, Long> testEndTimesMs = new HashMap<>();

    private long checkFailedAtMs = Long.MIN_VALUE;

    /** The last build that was funded before the targets of the fault were last modified. */
    private long lastOutdatedBuildId;

    RecoveryChecks(QueueView queue, OutageMonitor outages, CheckFunder checks) {
        this.queue = queue;
        this.attribution = queue.getAttribution();
        this.outages = outages;
        this.checks = checks;
    }

    @Override
    public void observeResult(Build build, @Nullable BuildFailure failure) {
        if (build.getKind() != BuildKind.MAINLINE_CHECK) {
            return;
        }
        String workerKey = build.getSpec().getWorkerKey();
        if (attribution.getQuarantines().containsKey(workerKey)) {
            testEndTimesMs.put(workerKey, queue.getTimeMs());
        } else if (failure != null) {
            checkFailedAtMs = queue.getTimeMs();
        }
    }

    @Override
    public void observeEvent(QueueEvent event) {
        if (event instanceof AttributionEvent.WorkerReinstated reinstated) {
            testEndTimesMs.remove(reinstated.workerName());
        } else if (event instanceof MainlineEvent.MainlineUpdated updated) {
            observeModification(updated.update().targets());
        } else if (event instanceof QueueEvent.ChangeResolved resolved
                && resolved.outcome().isLanded()) {
            observeModification(resolved.outcome().spec().targets());
        }
    }

    @Override
    public void proposeCommands(Round round) {
        Fault fault = attribution.getMainlineFault();
        if (fault == null) {
            fault = outages.findFault();
        }
        if (fault != null && isRecoveryCheckDue(round, fault)) {
            checks.fundCheck(
                    round, Purpose.RECOVERY, fault.targets(), fault.trigger(), fault.job(), Set.of(fault.workerName()));
        }
        if (!attribution.getDirectPushes().isEmpty()) {
            checkDirectPushes(round);
        }
        if (!attribution.getQuarantines().isEmpty() && checks.isBelowLimit(Purpose.WORKER_TEST)) {
            testWorker(round);
        }
    }

    private void observeModification(List<String> targets) {
        if (attribution.hasMainlineFaultOn(targets)) {
            lastOutdatedBuildId = queue.getLastBuildId();
            checkFailedAtMs = Long.MIN_VALUE;
        }
    }

    /** While changes are held, the checks overlap, so that one starts soon after the recovery. */
    private boolean isRecoveryCheckDue(Round round, Fault fault) {
        if (!checks.isBelowLimit(Purpose.RECOVERY)
                || (checkFailedAtMs >= fault.sinceMs()
                        && !round.isDue(CheckFunder.computeRetryAtMs(fault.sinceMs(), checkFailedAtMs)))) {
            return false;
        }
        long intervalMs = attribution.getMeanPassDurationMs() / checks.getLimit(Purpose.RECOVERY);
        return checks.listRunningChecks(Purpose.RECOVERY).stream()
                .filter(check -> fault.isClearedBy(check) && check.build().value() > lastOutdatedBuildId)
                .reduce((earlier, later) -> later)
                .map(check -> round.isDue(check.fundedAtMs() + intervalMs)
                        && !queue.getMainline().getHeldChanges().isEmpty())
                .orElse(true);
    }

    /** A push on the targets of a fault waits until the fault is cleared. */
    private void checkDirectPushes(Round round) {
        if (!checks.listRunningChecks(Purpose.DIRECT_PUSH).isEmpty()) {
            return;
        }
        TargetSet targets = new TargetSet();
        for (DirectPush push : attribution.getDirectPushes()) {
            if (!attribution.hasMainlineFaultOn(push.targets())) {
                targets.addAll(push.targets());
            }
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
                        Purpose.WORKER_TEST, fault.targets(), fault.trigger(), session, fault.job()));
                return;
            }
        }
    }

    private long computeTestAtMs(Fault fault) {
        return CheckFunder.computeRetryAtMs(
                fault.sinceMs(), testEndTimesMs.getOrDefault(fault.getWorkerKey(), fault.sinceMs()));
    }
}
