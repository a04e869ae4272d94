package io.mergeq.planner.attribution;

import io.mergeq.core.command.Command;
import io.mergeq.core.event.AttributionEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.AttributionCheck.Purpose;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.state.AttributionView;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.VerdictRules;
import io.mergeq.planner.verdict.FailureAssessor;
import io.mergeq.planner.verdict.Failures;
import io.mergeq.planner.verdict.PassHistory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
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
    private final FailureAssessor assessor;
    private final PassHistory passes;
    private final AttributionView attribution;
    private final FailureIndex failures;
    private final CheckFunder checks;
    private final RepetitionChecks repetitionChecks;
    private final SlowdownMonitor slowdowns;

    /** Whether a failure may lack a check. */
    private boolean mayNeedCheck = true;

    /** Whether a running check may have become useless. */
    private boolean mayPreempt = true;

    /** The check that covered each failure in the last search, which spares the next one a pass over all checks. */
    private Map<BuildId, AttributionCheck> coveringChecks = new HashMap<>();

    private long lastFundedAtMs = Long.MIN_VALUE;
    private long nextReviewAtMs;

    BaselineChecks(
            QueueView queue,
            FailureIndex failures,
            CheckFunder checks,
            RepetitionChecks repetitionChecks,
            SlowdownMonitor slowdowns,
            FailureAssessor assessor) {
        this.queue = queue;
        this.assessor = assessor;
        this.passes = assessor.getPasses();
        this.attribution = queue.getAttribution();
        this.failures = failures;
        this.checks = checks;
        this.repetitionChecks = repetitionChecks;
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
                && (hasSpareCapacity() || round.isDue(lastFundedAtMs + passes.getShortIntervalMs()))) {
            fundCheck(round);
        }
        if (mayPreempt
                && !attribution.getRunningChecks().isEmpty()
                && (queue.getPendingChanges().isEmpty() || round.isDue(nextReviewAtMs))) {
            mayPreempt = preemptUselessChecks(round);
            nextReviewAtMs = round.nowMs + Math.max(MIN_REVIEW_INTERVAL_MS, passes.getShortIntervalMs());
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
        return !assessor.getConfirmation(change).isConfirmed() || slowdowns.awaitsUnsplitCheck(change);
    }

    /** Returns the failures that may yet fail their change, and that the passed checks and {@code runningChecks} do not cover. */
    private List<UncheckedFailure> listUncheckedFailures(Collection<AttributionCheck> runningChecks) {
        List<AttributionCheck> recentChecks = Stream.concat(
                        runningChecks.stream(), attribution.getPassedChecks().stream())
                .toList();
        Map<ChangeJob, Boolean> lacksWorkerByJob = new HashMap<>();
        List<UncheckedFailure> unchecked = new ArrayList<>();
        Set<AttributionCheck> recentCheckSet = Collections.newSetFromMap(new IdentityHashMap<>());
        recentCheckSet.addAll(recentChecks);
        Map<BuildId, AttributionCheck> previousChecks = coveringChecks;
        coveringChecks = new HashMap<>();
        failures.streamFailures().forEach(reported -> {
            PendingChange change = reported.build().getHead();
            BuildFailure failure =
                    assessor.getCheckReports().widenIfSkipped(reported, attribution.listPassedChecks(change));
            boolean lacksWorker = change.isFailureDeferred()
                    && lacksWorkerByJob.computeIfAbsent(
                            new ChangeJob(change, failure.getJob()),
                            unused -> assessor.getConfirmation(change).lacksConfirmingWorker(failure.getJob()));
            AttributionCheck previous = previousChecks.get(failure.getId());
            if (!lacksWorker
                    && previous != null
                    && (recentCheckSet.contains(previous)
                            || change.getRetainedChecks().contains(previous))
                    && failure.isCoveredBy(previous)) {
                coveringChecks.put(failure.getId(), previous);
                return;
            }
            List<AttributionCheck> usableChecks = change.getRetainedChecks().isEmpty()
                    ? recentChecks
                    : Stream.concat(change.getRetainedChecks().stream(), recentChecks.stream())
                            .toList();
            // A repeated check has only the first targets within the size limit, so the unchecked targets go first.
            boolean repeatsCheck =
                    lacksWorker && failure.listUncheckedTargets(usableChecks).isEmpty();
            Collection<AttributionCheck> countedChecks = repeatsCheck ? runningChecks : usableChecks;
            Optional<AttributionCheck> covering =
                    countedChecks.stream().filter(failure::isCoveredBy).findFirst();
            covering.ifPresent(check -> coveringChecks.put(failure.getId(), check));
            if (covering.isEmpty()
                    && VerdictRules.findEligiblePass(change) == null
                    && (change.isFailureDeferred() || !isLossWithoutNeedOfCheck(failure, countedChecks))) {
                boolean isUnsplit = isUnsplitCheckDue(failure);
                List<String> targets = isUnsplit ? failure.getTargets() : failure.listUncheckedTargets(countedChecks);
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
                        || failure.listUncheckedTargets(attribution.listPassedChecks(
                                        failure.build().getHead()))
                                .isEmpty());
    }

    /**
     * A build that was lost with its session did not start or finish, which a check of its targets does not explain. Other losses
     * of one change share a check, because a verdict takes many of them.
     */
    private boolean isLossWithoutNeedOfCheck(BuildFailure failure, Collection<AttributionCheck> usableChecks) {
        return !BuildFailure.hasFailedCommand(failure.build())
                && (hasEndedSession(failure)
                        || Failures.listFailures(failure.build().getHead()).stream()
                                .anyMatch(other -> !BuildFailure.hasFailedCommand(other.build())
                                        && usableChecks.stream().anyMatch(other::isCoveredBy)));
    }

    private boolean hasEndedSession(BuildFailure failure) {
        SessionId session = failure.build().getSpec().session();
        return !session.equals(SessionId.NONE) && queue.getLedger().findSession(session) == null;
    }

    /** During an outage the failures are discarded, but the checks still show its extent. */
    private boolean preemptUselessChecks(Round round) {
        if (attribution.getOutage() != null) {
            return false;
        }
        List<UncheckedFailure> waiting = listUncheckedFailures(List.of());
        Optional<Build> oldestBuild = FailureIndex.streamRunningBuilds(queue).findFirst();
        long maxAgeMs = MAX_ADVANCE_BUILD_DURATIONS * passes.getMeanDurationMs();
        int previousCount = round.commands.size();
        for (AttributionCheck check : attribution.getRunningChecks()) {
            boolean mayCoverFutureFailure = round.nowMs - check.fundedAtMs() < maxAgeMs
                    && oldestBuild
                            .filter(build -> check.build().isAfter(build.getId()))
                            .isPresent();
            if ((check.purpose() == Purpose.BASELINE || check.purpose() == Purpose.PERIODIC)
                    && !mayCoverFutureFailure
                    && isRunning(check)
                    && !repetitionChecks.isAwaited(check)
                    && waiting.stream()
                            .noneMatch(entry -> entry.failure.precedesCheck(check)
                                    && queue.getRules().evidenceRules().coversPart(check, entry.targets))) {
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
