package io.mergeq.planner.attribution;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.event.AttributionEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.AttributionCheck.Purpose;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailedCheck;
import io.mergeq.core.model.Fault;
import io.mergeq.core.model.TargetSet;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.AttributionView;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.VerdictRules;
import io.mergeq.planner.verdict.CheckReports;
import io.mergeq.planner.verdict.FailureAssessor;
import io.mergeq.planner.verdict.PassHistory;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the health of the mainline. A failed check opens a fault. Further failures confirm it as a breakage, whose changes
 * are held so that the others and a fix can land. A later check that passes ends it, and the failures that it caused are
 * discarded.
 */
final class MainlineMonitor implements Monitor {
    /** One failed check is a breakage if the builds of this many changes name its failed targets too, unless those are flaky. */
    private static final int CORROBORATING_CHANGE_COUNT = 3;

    /** A change with one failure may be the fix, with a flake. */
    private static final int FAILURES_PER_HOLD = 2;

    /** A hold and its return delay a long queue by about this many build durations. */
    private static final int LONG_QUEUE_HOLD_DELAY_BUILDS = 3;

    private final QueueView queue;
    private final AttributionView attribution;
    private final FailureIndex failures;
    private final CheckReports checkReports;
    private final OutageMonitor outages;
    private final TrialMonitor trials;
    private final CheckSizeLimit sizeLimit;
    private final FlakeHistory flakes;
    private final OvertakingMonitor overtaking;
    private final PassHistory passes;
    private boolean mayHold = true;
    private boolean isHoldPostponed;

    /** The check that opened the fault, if this leader declared it. A later push cannot be its cause. */
    private BuildId firstFailedCheck = BuildId.UNKNOWN;

    MainlineMonitor(
            QueueView queue,
            FailureIndex failures,
            OutageMonitor outages,
            TrialMonitor trials,
            CheckSizeLimit sizeLimit,
            FlakeHistory flakes,
            OvertakingMonitor overtaking,
            FailureAssessor assessor) {
        this.queue = queue;
        this.checkReports = assessor.getCheckReports();
        this.attribution = queue.getAttribution();
        this.failures = failures;
        this.outages = outages;
        this.trials = trials;
        this.sizeLimit = sizeLimit;
        this.flakes = flakes;
        this.overtaking = overtaking;
        this.passes = assessor.getPasses();
    }

    @Override
    public void observeResult(Build build, @Nullable BuildFailure failure) {
        mayHold = true;
    }

    @Override
    public void observeEvent(QueueEvent event) {
        // Any event may end a trial.
        mayHold |= event instanceof AttributionEvent.FailureDeferred || isHoldPostponed;
    }

    @Override
    public void proposeCommands(Round round) {
        for (FailedCheck failure : attribution.getFailedChecks()) {
            if (isEvidence(failure) && !isProbableFlake(failure)) {
                Fault previous = attribution.getMainlineFault();
                if (previous == null) {
                    firstFailedCheck = failure.check().build();
                } else {
                    discardBuildsBefore(round, failure.check(), listDroppedTargets(previous, failure));
                }
                overtaking.proposeFixes(round, failure);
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
        if (mayHold && fault != null && isHoldWorthwhile(round, fault)) {
            mayHold = attribution.hasBreakageOn(fault.targets()) && holdChanges(round, fault);
        }
    }

    /** Returns the targets that {@code failure} removes from {@code fault}, which then no longer defers their failures. */
    private List<String> listDroppedTargets(Fault fault, FailedCheck failure) {
        if (failure.isFullBuildTimeout()) {
            return attribution.isFullBuildTimeout() || !fault.targets().contains(ChangeSpec.ALL_TARGETS)
                    ? List.of()
                    : fault.targets();
        }
        return fault.targets().stream()
                .filter(target -> attribution.isCheckedAgainBy(failure.check(), target)
                        && !failure.getTargets().contains(target)
                        && !failure.getTargets().contains(ChangeSpec.ALL_TARGETS))
                .toList();
    }

    /** A check in advance has so many targets that a flake or timeout which names none would defer most verdicts. */
    private boolean isEvidence(FailedCheck failure) {
        AttributionCheck check = failure.check();
        return (check.purpose() != Purpose.PERIODIC || !failure.namedTargets().isEmpty())
                && !attribution
                        .getQuarantines()
                        .containsKey(WorkerSession.createWorkerKey(check.workerName(), check.job()));
    }

    /** The failure or the direct push that called for the check stays unchecked, and so gets another one. */
    private boolean isProbableFlake(FailedCheck failure) {
        return !attribution.hasMainlineFaultOn(failure.getTargets())
                && flakes.isExplainedByFlakyTests(failure.getTargets());
    }

    private boolean isBreakage(FailedCheck failure) {
        TargetSet pushedTargets = findLaterPushedTargets(failure.check().build());
        if (failure.getTargets().stream().allMatch(pushedTargets::coversTarget)) {
            return false;
        }
        return (attribution.hasMainlineFaultOn(failure.getTargets())
                        && flakes.countMissingChecks(
                                        failure.getTargets(),
                                        !failure.namedTargets().isEmpty())
                                == 0)
                || sizeLimit.isRepeatedTimeout(failure.check().build())
                || isCorroborated(failure);
    }

    /** Neither the check's worker nor one defective change may explain the other failures. */
    private boolean isCorroborated(FailedCheck failure) {
        AttributionCheck check = failure.check();
        List<String> targets =
                failure.namedTargets().stream().filter(flakes::isStable).toList();
        boolean hasOtherWorker =
                queue.getLedger().hasActiveWorker(check.job(), Predicate.not(check.workerName()::equals));
        List<BuildFailure> others = failures.streamFailures()
                .filter(other -> TargetSet.intersectsSorted(targets, other.namedTargets()))
                .filter(other -> !hasOtherWorker
                        || check.workerName().isEmpty()
                        || !other.getWorkerName().equals(check.workerName()))
                .toList();
        if (others.stream().map(other -> other.build().getHead()).distinct().count() < CORROBORATING_CHANGE_COUNT) {
            return false;
        }
        Set<ChangeId> commonSuspects = new HashSet<>(FailureSuspects.listSuspects(others.get(0)));
        others.stream()
                .takeWhile(unused -> !commonSuspects.isEmpty())
                .forEach(other -> commonSuspects.retainAll(Set.copyOf(FailureSuspects.listSuspects(other))));
        return commonSuspects.isEmpty();
    }

    /** Returns the targets that a direct push after {@code check} may have repaired. */
    private TargetSet findLaterPushedTargets(BuildId check) {
        TargetSet targets = new TargetSet();
        attribution.getDirectPushes().stream()
                .filter(push -> push.firstBuild().isAfter(check))
                .forEach(push -> targets.addAll(push.targets()));
        return targets;
    }

    /** The discards precede the verification, because the fault is what keeps those failures from failing a change. */
    private boolean verifyMainline(Round round, @Nullable Fault fault) {
        for (AttributionCheck check : attribution.getPassedChecks()) {
            boolean reducesFault =
                    fault != null && queue.getRules().evidenceRules().reducesFault(check, fault, queue);
            if (fault != null && reducesFault) {
                List<String> targets =
                        fault.targets().stream().filter(check::coversTarget).toList();
                discardBuildsBefore(round, check, targets);
                overtaking.proposeShortReturns(round, fault);
            }
            if (reducesFault
                    || attribution.getDirectPushes().stream()
                            .anyMatch(push -> queue.getRules().evidenceRules().reducesPush(check, push))) {
                round.commands.add(new AttributionCommand.VerifyMainline(check.build()));
                return true;
            }
        }
        return false;
    }

    private void discardBuildsBefore(Round round, AttributionCheck check, List<String> repairedTargets) {
        Stream<Build> failedBuilds = failures.streamFailures()
                .filter(failure -> TargetSet.intersectsSorted(repairedTargets, failure.getTargets()))
                .map(BuildFailure::build);
        Stream<Build> runningBuilds =
                FailureIndex.streamRunningBuilds(queue).filter(build -> isBrokenOn(build.getHead(), repairedTargets));
        FailureIndex.discardBuilds(
                round,
                Stream.concat(failedBuilds, runningBuilds)
                        .filter(build -> check.build().isAfter(build.getId())));
    }

    private boolean isBrokenOn(PendingChange change, List<String> faultTargets) {
        return attribution.hasBreakageOn(faultTargets)
                && TargetSet.intersectsSorted(faultTargets, change.listInputTargets());
    }

    /**
     * In a long queue, the return of a held change discards so many builds that it is cheaper to wait out a short breakage. One that a
     * direct push has caused does not end by itself. See journal/order-of-acceptance.md.
     */
    private boolean isHoldWorthwhile(Round round, Fault fault) {
        return queue.getPendingChanges().size() < OvertakingMonitor.MIN_LONG_QUEUE_LENGTH
                || attribution.getDirectPushes().stream()
                        .anyMatch(push -> TargetSet.intersectsSorted(push.targets(), fault.targets()))
                || round.isDue(fault.sinceMs() + LONG_QUEUE_HOLD_DELAY_BUILDS * passes.getMeanDurationMs());
    }

    /** In an outage a hold helps no change. Returns whether there is a change to hold. */
    private boolean holdChanges(Round round, Fault fault) {
        if (outages.explainsFailure(fault.build())) {
            return false;
        }
        if (failures.discardFailures(round, this::isContradictedByPass)) {
            return true;
        }
        Stream<PendingChange> failingChanges = failures
                .streamFailures()
                .filter(failure -> (BuildFailure.hasFailedCommand(failure.build())
                                || BuildFailure.isAttributableLoss(failure.build()))
                        && attribution.hasBreakageOn(checkReports
                                .widenIfSkipped(
                                        failure,
                                        attribution.listPassedChecks(
                                                failure.build().getHead()))
                                .getTargets()))
                .collect(Collectors.groupingBy(failure -> failure.build().getHead()))
                .entrySet()
                .stream()
                .filter(entry -> isRuledOutAsFix(entry.getKey(), entry.getValue()))
                .map(Map.Entry::getKey);
        TargetSet pushedTargets = findLaterPushedTargets(fault.build());
        return proposeHolds(
                round,
                Stream.concat(failingChanges, listChangesBeforePush(fault).stream())
                        .filter(change -> !pushedTargets.intersects(change.listInputTargets())));
    }

    /** No worker is quarantined for a failure on a broken target, so a failing worker could keep the fix from its required passes. */
    private boolean isContradictedByPass(BuildFailure failure) {
        List<Build> passes = failure.build().getHead().getConclusiveBuilds().stream()
                .filter(build -> build.getRecord().result() == BuildResult.PASSED && build.hasSamePath(failure.build()))
                .toList();
        return !passes.isEmpty()
                && attribution.hasBreakageOn(failure.getTargets())
                && passes.stream().noneMatch(pass -> pass.getSpec().workerName().equals(failure.getWorkerName()));
    }

    /** Returns whether one of {@code candidates} can be held. */
    private boolean proposeHolds(Round round, Stream<PendingChange> candidates) {
        Set<PendingChange> changes = new TreeSet<>(PendingChange.QUEUE_ORDER);
        candidates
                .filter(change -> change.getHoldReason() == null && VerdictRules.findEligiblePass(change) == null)
                .forEach(changes::add);
        isHoldPostponed = changes.removeIf(trials::needsChange);
        changes.stream()
                .filter(change -> change.getPendingAncestors().stream().noneMatch(changes::contains))
                .forEach(change -> round.commands.add(new AttributionCommand.HoldForMainline(change.getId())));
        return !changes.isEmpty();
    }

    /**
     * The fix also fails in a tree that has a defective dependency, and on a failing worker. A lost build does not show that it
     * is no fix. A deferred change gets no further builds, so only a hold and its retry let it continue.
     */
    private boolean isRuledOutAsFix(PendingChange change, List<BuildFailure> failuresAndLosses) {
        List<BuildFailure> ownFailures = failuresAndLosses.stream()
                .filter(failure -> BuildFailure.hasFailedCommand(failure.build()))
                .toList();
        Set<String> failedWorkers =
                ownFailures.stream().map(BuildFailure::getWorkerName).collect(Collectors.toSet());
        List<Build> buildsElsewhere = change.getRunningBuilds().stream()
                .filter(build -> !failedWorkers.contains(build.getSpec().workerName()))
                .toList();
        if (change.isFailureDeferred()) {
            return buildsElsewhere.isEmpty();
        } else if (ownFailures.size() < FAILURES_PER_HOLD) {
            return false;
        }
        BuildFailure deciding = ownFailures.get(FAILURES_PER_HOLD - 1);
        return buildsElsewhere.stream().noneMatch(build -> build.getSpec().fundedAtMs() < deciding.getFinishedAtMs())
                && (failedWorkers.size() > 1
                        || !queue.getLedger().hasActiveWorker(deciding.getJob(), name -> !failedWorkers.contains(name)))
                && change.getConclusiveBuilds().stream()
                        .noneMatch(build ->
                                build.getRecord().result() == BuildResult.PASSED && build.isEligibleForLanding())
                && ownFailures.stream()
                        .anyMatch(failure -> !failure.build().getRecord().isContradicted()
                                && FailureSuspects.listSuspects(failure).size() == 1);
    }

    /** A change that was accepted before the push that broke the mainline is seldom its fix, so it needs no failure to be held. */
    private List<PendingChange> listChangesBeforePush(Fault fault) {
        return attribution.getDirectPushes().stream()
                .filter(push -> !push.firstBuild().isAfter(firstFailedCheck)
                        && TargetSet.intersectsSorted(push.targets(), fault.targets()))
                .limit(1)
                .flatMap(push ->
                        queue.getPendingChanges().stream().filter(change -> change.getSequence() < push.nextSequence()))
                .filter(change -> !change.isUrgent()
                        && !change.isPrioritized()
                        && attribution.hasBreakageOn(change.getSpec().targets()))
                .toList();
    }
}
