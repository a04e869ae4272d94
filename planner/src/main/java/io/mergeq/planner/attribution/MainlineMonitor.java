package io.mergeq.planner.attribution;

import io.mergeq.core.QueueView;
import io.mergeq.core.attribution.AttributionCheck;
import io.mergeq.core.attribution.AttributionCheck.Purpose;
import io.mergeq.core.attribution.AttributionView;
import io.mergeq.core.attribution.BuildFailure;
import io.mergeq.core.attribution.FailedCheck;
import io.mergeq.core.attribution.Fault;
import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.event.AttributionEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.WorkerSession;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.TargetSet;
import io.mergeq.core.queue.VerdictRules;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the health of the mainline. A failed check opens a fault. Further failures confirm it as a breakage, whose changes
 * are held so that the others and a fix can land. A later check that passes ends it, and the failures that it caused are
 * discarded.
 */
final class MainlineMonitor implements Monitor {
    /** One failed check is a breakage if the builds of this many changes name its failed targets too. */
    private static final int CORROBORATING_CHANGE_COUNT = 3;

    /** A change with one failure may be the fix, with a flake. */
    private static final int FAILURES_PER_HOLD = 2;

    private final QueueView queue;
    private final AttributionView attribution;
    private final FailureIndex failures;
    private final OutageMonitor outages;
    private boolean mayHold = true;

    MainlineMonitor(QueueView queue, FailureIndex failures, OutageMonitor outages) {
        this.queue = queue;
        this.attribution = queue.getAttribution();
        this.failures = failures;
        this.outages = outages;
    }

    @Override
    public void observeResult(Build build, @Nullable BuildFailure failure) {
        mayHold |= failure != null;
    }

    @Override
    public void observeEvent(QueueEvent event) {
        mayHold |= event instanceof AttributionEvent.FailureDeferred;
    }

    @Override
    public void proposeCommands(Round round) {
        for (FailedCheck failure : attribution.getFailedChecks()) {
            if (isEvidence(failure)) {
                round.commands.add(new AttributionCommand.DeclareMainlineFault(
                        failure.check().build(), isBreakage(failure)));
                mayHold = true;
                return;
            }
        }
        Fault fault = attribution.getMainlineFault();
        if ((fault == null && attribution.getDirectPushes().isEmpty()) || verifyMainline(round, fault)) {
            return;
        }
        if (mayHold && fault != null) {
            mayHold = attribution.hasBreakageOn(fault.targets()) && holdChanges(round, fault);
        }
    }

    /** A check in advance has so many targets that a flake or timeout which names none would defer most verdicts. */
    private boolean isEvidence(FailedCheck failure) {
        AttributionCheck check = failure.check();
        return (check.purpose() != Purpose.PERIODIC || !failure.namedTargets().isEmpty())
                && !attribution
                        .getQuarantines()
                        .containsKey(WorkerSession.createWorkerKey(check.workerName(), check.job()));
    }

    private boolean isBreakage(FailedCheck failure) {
        return !hasLaterPush(failure.check().build(), failure.getTargets())
                && (attribution.hasMainlineFaultOn(failure.getTargets())
                        || failures.streamFailures()
                                        .filter(other -> TargetSet.intersectsSorted(
                                                failure.namedTargets(), other.namedTargets()))
                                        .map(other -> other.build().getHead())
                                        .distinct()
                                        .count()
                                >= CORROBORATING_CHANGE_COUNT);
    }

    /** Returns whether a direct push after {@code check} may have repaired {@code targets}. */
    private boolean hasLaterPush(BuildId check, List<String> targets) {
        return attribution.getDirectPushes().stream()
                .anyMatch(push ->
                        push.firstBuild().isAfter(check) && TargetSet.intersectsSorted(push.targets(), targets));
    }

    /** The discards precede the verification, because the fault is what keeps those failures from failing a change. */
    private boolean verifyMainline(Round round, @Nullable Fault fault) {
        for (AttributionCheck check : attribution.getPassedChecks()) {
            boolean clearsFault = fault != null && fault.isClearedBy(check);
            if (clearsFault) {
                discardBuildsBefore(round, check);
            }
            if (clearsFault || attribution.getDirectPushes().stream().anyMatch(push -> push.isIncludedIn(check))) {
                round.commands.add(new AttributionCommand.VerifyMainline(check.build()));
                return true;
            }
        }
        return false;
    }

    private void discardBuildsBefore(Round round, AttributionCheck check) {
        Stream<Build> failedBuilds = failures.streamFailures()
                .filter(failure -> attribution.hasMainlineFaultOn(failure.getTargets()))
                .map(BuildFailure::build);
        Stream<Build> runningBuilds = FailureIndex.streamRunningBuilds(queue)
                .filter(build ->
                        attribution.hasBreakageOn(build.getHead().getSpec().targets()));
        FailureIndex.discardBuilds(
                round,
                Stream.concat(failedBuilds, runningBuilds)
                        .filter(build -> check.build().isAfter(build.getId())));
    }

    /** In an outage a hold helps no change. Returns whether there is a change to hold. */
    private boolean holdChanges(Round round, Fault fault) {
        if (outages.explainsFailure(fault.build()) || hasLaterPush(fault.build(), fault.targets())) {
            return false;
        }
        Set<PendingChange> changes = new TreeSet<>(PendingChange.QUEUE_ORDER);
        failures.streamFailures()
                .filter(failure -> attribution.hasBreakageOn(failure.getTargets()))
                .collect(Collectors.groupingBy(failure -> failure.build().getHead()))
                .forEach((change, ownFailures) -> {
                    if (change.isFailureDeferred() || isRuledOutAsFix(ownFailures)) {
                        changes.add(change);
                    }
                });
        changes.addAll(listChangesBeforePush(fault));
        changes.removeIf(change -> change.getHoldReason() != null || VerdictRules.findEligiblePass(change) != null);
        changes.stream()
                .filter(change -> change.getPendingAncestors().stream().noneMatch(changes::contains))
                .forEach(change -> round.commands.add(new AttributionCommand.HoldForMainline(change.getId())));
        return !changes.isEmpty();
    }

    /** The fix also fails in a tree that has a defective dependency, and nothing would release it from a hold. */
    private static boolean isRuledOutAsFix(List<BuildFailure> failures) {
        return failures.size() >= FAILURES_PER_HOLD
                && failures.stream()
                        .anyMatch(failure -> !failure.build().getRecord().isContradicted()
                                && FailureSuspects.listSuspects(failure).size() == 1);
    }

    /** A change that was accepted before the push that broke the mainline is not its fix, so it needs no failure to be held. */
    private List<PendingChange> listChangesBeforePush(Fault fault) {
        return attribution.getDirectPushes().stream()
                .filter(push -> TargetSet.intersectsSorted(push.targets(), fault.targets()))
                .limit(1)
                .flatMap(push ->
                        queue.getPendingChanges().stream().filter(change -> change.getSequence() < push.nextSequence()))
                .filter(change -> attribution.hasBreakageOn(change.getSpec().targets()))
                .toList();
    }
}
