package io.mergeq.planner.attribution;

import io.mergeq.core.QueueView;
import io.mergeq.core.attribution.AttributionCheck;
import io.mergeq.core.attribution.AttributionCheck.Purpose;
import io.mergeq.core.attribution.AttributionView;
import io.mergeq.core.attribution.BuildFailure;
import io.mergeq.core.command.Command;
import io.mergeq.core.event.AttributionEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildState;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.VerdictRules;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Funds a check of the targets of failed builds, without which no change can fail, and preempts the checks that can no longer
 * affect a verdict. A busy queue collects the failures of a short interval for one check.
 */
final class BaselineChecks implements Monitor {
    /** A check in advance that runs longer is preempted, unless a failure waits for it. */
    private static final int MAX_ADVANCE_BUILD_DURATIONS = 2;

    private static final long MIN_REVIEW_INTERVAL_MS = 1_000;

    /** The {@code targets} of {@code failure} that need a check, which with {@code isUnsplit} must have exactly those. */
    private record UncheckedFailure(BuildFailure failure, List<String> targets, boolean isUnsplit) {}

    private record ChangeJob(PendingChange change, @Nullable String job) {}

    private final QueueView queue;
    private final AttributionView attribution;
    private final FailureIndex failures;
    private final CheckFunder checks;
    private final SlowdownMonitor slowdowns;

    /** Whether a failure may lack a check. */
    private boolean mayNeedCheck = true;

    /** Whether a running check may have become useless. */
    private boolean mayPreempt = true;

    private long lastFundedAtMs = Long.MIN_VALUE;
    private long nextReviewAtMs;

    BaselineChecks(QueueView queue, FailureIndex failures, CheckFunder checks, SlowdownMonitor slowdowns) {
        this.queue = queue;
        this.attribution = queue.getAttribution();
        this.failures = failures;
        this.checks = checks;
        this.slowdowns = slowdowns;
    }

    @Override
    public void observeFunding(Build build) {
        if (build.getKind() == BuildKind.MAINLINE_CHECK
                && checks.listRunningChecks(Purpose.BASELINE).stream()
                        .anyMatch(check -> check.build().equals(build.getId()))) {
            lastFundedAtMs = build.getSpec().fundedAtMs();
        }
    }

    @Override
    public void observeResult(Build build, @Nullable BuildFailure failure) {
        mayNeedCheck |= failure != null || build.getKind() == BuildKind.MAINLINE_CHECK;
        mayPreempt = true;
    }

    @Override
    public void observeEvent(QueueEvent event) {
        mayNeedCheck |= event instanceof AttributionEvent.FailureDeferred
                || event instanceof AttributionEvent.FailuresDiscarded
                || event instanceof QueueEvent.JobsRequired
                || mayRemoveWorker(event);
        mayPreempt |= event instanceof QueueEvent.ChangeResolved;
    }

    @Override
    public void proposeCommands(Round round) {
        if (mayNeedCheck
                && round.hasUnusedBudget()
                && checks.isBelowLimit(Purpose.BASELINE)
                && (hasSpareCapacity() || round.isDue(lastFundedAtMs + attribution.getShortIntervalMs()))) {
            fundCheck(round);
        }
        if (mayPreempt
                && !attribution.getRunningChecks().isEmpty()
                && (queue.getPendingChanges().isEmpty() || round.isDue(nextReviewAtMs))) {
            mayPreempt = preemptUselessChecks(round);
            nextReviewAtMs = round.nowMs + Math.max(MIN_REVIEW_INTERVAL_MS, attribution.getShortIntervalMs());
        }
    }

    private static boolean mayRemoveWorker(QueueEvent event) {
        return event instanceof QueueEvent.SessionClosed
                || event instanceof QueueEvent.SessionSuspicionChanged
                || event instanceof QueueEvent.ControlApplied
                || event instanceof AttributionEvent.WorkerQuarantined;
    }

    private void fundCheck(Round round) {
        List<UncheckedFailure> unchecked = listUncheckedFailures(attribution.getRunningChecks()).stream()
                .filter(entry -> !attribution.hasMainlineFaultOn(entry.failure.getTargets())
                        && needsEvidence(entry.failure.build().getHead()))
                .toList();
        // An earlier command of this round may end the fault that exempts a failure, and that has no event.
        mayNeedCheck = !unchecked.isEmpty() || !round.commands.isEmpty();
        Map<Optional<String>, List<UncheckedFailure>> failuresByJob = unchecked.stream()
                .collect(Collectors.groupingBy(
                        entry -> Optional.ofNullable(entry.failure.getJob()), LinkedHashMap::new, Collectors.toList()));
        for (List<UncheckedFailure> jobFailures : failuresByJob.values()) {
            BuildFailure first = jobFailures.get(0).failure;
            if (jobFailures.get(0).isUnsplit) {
                checks.fundUnsplitCheck(
                        round,
                        Purpose.BASELINE,
                        first.getTargets(),
                        first.build().getSpec().head(),
                        first.getJob(),
                        Set.of(first.getWorkerName()));
                continue;
            }
            checks.fundCheck(
                    round,
                    Purpose.BASELINE,
                    jobFailures.stream()
                            .filter(entry -> !entry.isUnsplit)
                            .flatMap(entry -> entry.targets.stream())
                            .distinct()
                            .toList(),
                    first.build().getSpec().head(),
                    first.getJob(),
                    jobFailures.stream()
                            .map(entry -> entry.failure.getWorkerName())
                            .collect(Collectors.toSet()));
        }
    }

    private boolean needsEvidence(PendingChange change) {
        return !queue.getFailureConfirmation(change).isConfirmed() || slowdowns.awaitsUnsplitCheck(change);
    }

    /** Returns the failures that may yet fail their change, and that the passed checks and {@code runningChecks} do not cover. */
    private List<UncheckedFailure> listUncheckedFailures(Collection<AttributionCheck> runningChecks) {
        List<AttributionCheck> usableChecks = Stream.concat(
                        runningChecks.stream(), attribution.getPassedChecks().stream())
                .toList();
        Map<ChangeJob, Boolean> lacksWorkerByJob = new HashMap<>();
        List<UncheckedFailure> unchecked = new ArrayList<>();
        failures.streamFailures().forEach(failure -> {
            PendingChange change = failure.build().getHead();
            boolean lacksWorker = change.isFailureDeferred()
                    && lacksWorkerByJob.computeIfAbsent(
                            new ChangeJob(change, failure.getJob()),
                            unused -> queue.getFailureConfirmation(change).lacksConfirmingWorker(failure.getJob()));
            Collection<AttributionCheck> countedChecks = lacksWorker ? runningChecks : usableChecks;
            if (countedChecks.stream().noneMatch(failure::isCoveredBy)
                    && VerdictRules.findEligiblePass(change) == null
                    && (change.isFailureDeferred() || !isLossWithoutNeedOfCheck(failure, countedChecks))) {
                boolean isUnsplit = isUnsplitCheckDue(failure);
                List<String> targets = checks.maySplitChecks() && !isUnsplit
                        ? failure.listUncheckedTargets(countedChecks)
                        : failure.getTargets();
                if (!targets.isEmpty()) {
                    unchecked.add(new UncheckedFailure(failure, targets, isUnsplit));
                }
            }
        });
        return unchecked;
    }

    /** A check above the size limit waits until its parts have passed, because it takes a whole timeout if the mainline hangs. */
    private boolean isUnsplitCheckDue(BuildFailure failure) {
        return slowdowns.needsUnsplitCheck(failure)
                && (checks.fitsIntoOneCheck(failure.getTargets())
                        || failure.listUncheckedTargets(attribution.getPassedChecks())
                                .isEmpty());
    }

    /**
     * A build that was lost with its session did not start or finish, which a check of its targets does not explain. Other losses
     * of one change share a check, because a verdict takes many of them.
     */
    private boolean isLossWithoutNeedOfCheck(BuildFailure failure, Collection<AttributionCheck> usableChecks) {
        return !BuildFailure.hasFailedCommand(failure.build())
                && (queue.getLedger().findSession(failure.build().getSpec().session()) == null
                        || BuildFailure.listFailures(failure.build().getHead()).stream()
                                .anyMatch(other -> !BuildFailure.hasFailedCommand(other.build())
                                        && usableChecks.stream().anyMatch(other::isCoveredBy)));
    }

    /** During an outage the failures are discarded, but the checks still show its extent. */
    private boolean preemptUselessChecks(Round round) {
        if (attribution.getOutage() != null) {
            return false;
        }
        List<UncheckedFailure> waiting = listUncheckedFailures(List.of());
        Optional<Build> oldestBuild = FailureIndex.streamRunningBuilds(queue).findFirst();
        long maxAgeMs = MAX_ADVANCE_BUILD_DURATIONS * attribution.getMeanPassDurationMs();
        int previousCount = round.commands.size();
        for (AttributionCheck check : attribution.getRunningChecks()) {
            boolean mayCoverFutureFailure = round.nowMs - check.fundedAtMs() < maxAgeMs
                    && oldestBuild
                            .filter(build -> check.build().isAfter(build.getId()))
                            .isPresent();
            if ((check.purpose() == Purpose.BASELINE || check.purpose() == Purpose.PERIODIC)
                    && !mayCoverFutureFailure
                    && isRunning(check)
                    && waiting.stream()
                            .noneMatch(entry -> entry.failure.precedesCheck(check)
                                    && check.coversPart(entry.targets, queue.getRulesVersion()))) {
                round.commands.add(new Command.PreemptBuild(check.build()));
            }
        }
        return round.commands.size() > previousCount;
    }

    private boolean isRunning(AttributionCheck check) {
        Build build = Objects.requireNonNull(queue.getLedger().findChargedBuild(check.build()));
        return build.getRecord().state() == BuildState.RUNNING;
    }

    private boolean hasSpareCapacity() {
        return 2L * queue.getLedger().getFreeSlotCount() >= queue.getLedger().getBudget()
                && 2 * checks.listRunningChecks(Purpose.BASELINE).size() < checks.getLimit(Purpose.BASELINE);
    }
}
