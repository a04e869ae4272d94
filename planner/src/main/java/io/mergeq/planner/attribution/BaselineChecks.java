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
import io.mergeq.core.queue.TargetSet;
import io.mergeq.core.queue.VerdictRules;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Funds a check of the targets of failed builds, without which no change can fail, and preempts the checks that can no longer
 * affect a verdict. A busy queue collects the failures of a short interval for one check.
 */
final class BaselineChecks implements Monitor {
    /** A check in advance that runs longer is preempted, unless a failure waits for it. */
    private static final int MAX_ADVANCE_BUILD_DURATIONS = 2;

    private static final long MIN_REVIEW_INTERVAL_MS = 1_000;

    private final QueueView queue;
    private final AttributionView attribution;
    private final FailureIndex failures;
    private final CheckFunder checks;

    /** Whether a failure may lack a check. */
    private boolean mayNeedCheck = true;

    /** Whether a running check may have become useless. */
    private boolean mayPreempt = true;

    private long lastFundedAtMs = Long.MIN_VALUE;
    private long nextReviewAtMs;

    BaselineChecks(QueueView queue, FailureIndex failures, CheckFunder checks) {
        this.queue = queue;
        this.attribution = queue.getAttribution();
        this.failures = failures;
        this.checks = checks;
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
                || event instanceof QueueEvent.JobsRequired;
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

    private void fundCheck(Round round) {
        List<BuildFailure> unchecked = listFailuresWithoutCheck(attribution.listUsableChecks()).stream()
                .filter(failure -> !attribution.hasMainlineFaultOn(failure.getTargets())
                        && !queue.getFailureConfirmation(failure.build().getHead())
                                .isConfirmed())
                .toList();
        // An earlier command of this round may end the fault that exempts a failure, and that has no event.
        mayNeedCheck = !unchecked.isEmpty() || !round.commands.isEmpty();
        Map<Optional<String>, List<BuildFailure>> failuresByJob = unchecked.stream()
                .collect(Collectors.groupingBy(
                        failure -> Optional.ofNullable(failure.getJob()), LinkedHashMap::new, Collectors.toList()));
        for (List<BuildFailure> jobFailures : failuresByJob.values()) {
            TargetSet targets = new TargetSet();
            jobFailures.forEach(failure -> targets.addAll(failure.getTargets()));
            checks.fundCheck(
                    round,
                    Purpose.BASELINE,
                    targets.toList(),
                    jobFailures.get(0).build().getSpec().head(),
                    jobFailures.get(0).getJob(),
                    jobFailures.stream().map(BuildFailure::getWorkerName).collect(Collectors.toSet()));
        }
    }

    /** Returns the failures that may yet fail their change, and that none of {@code usableChecks} covers. */
    private List<BuildFailure> listFailuresWithoutCheck(Collection<AttributionCheck> usableChecks) {
        return failures.streamFailures()
                .filter(failure -> usableChecks.stream().noneMatch(failure::isCoveredBy)
                        && VerdictRules.findEligiblePass(failure.build().getHead()) == null
                        && (!isLostWithSession(failure)
                                || failure.build().getHead().isFailureDeferred()))
                .toList();
    }

    /** Such a build did not start or finish, which a check of its targets does not explain. */
    private boolean isLostWithSession(BuildFailure failure) {
        return !BuildFailure.hasFailedCommand(failure.build())
                && queue.getLedger().findSession(failure.build().getSpec().session()) == null;
    }

    /** During an outage the failures are discarded, but the checks still show its extent. */
    private boolean preemptUselessChecks(Round round) {
        if (attribution.getOutage() != null) {
            return false;
        }
        List<BuildFailure> waiting = listFailuresWithoutCheck(attribution.getPassedChecks());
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
                    && waiting.stream().noneMatch(failure -> failure.isCoveredBy(check))) {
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
