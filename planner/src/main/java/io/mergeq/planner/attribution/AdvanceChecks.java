package io.mergeq.planner.attribution;

import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.AttributionCheck.Purpose;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.TargetSet;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.SlotLedger;
import io.mergeq.core.state.VerdictRules;
import io.mergeq.planner.prior.MovingAverage;
import io.mergeq.planner.verdict.PassHistory;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the targets of running builds in advance, so that a verdict seldom waits for a check. Such a check saves time only if
 * one of those changes fails, so it waits until it covers enough of them for the rate at which changes have recently failed.
 */
final class AdvanceChecks implements Monitor {
    /** The expected number of failing changes that is worth one check. */
    private static final double MIN_EXPECTED_FAILURES = 0.03;

    private static final int RATE_WINDOW_CHANGES = 200;
    private static final int BUILDS_PER_CHECK = 32;
    private static final int MAX_BUSY_CHECKS = 8;
    private static final int FREE_SLOTS_PER_CHECK = 32;
    private static final int MAX_IDLE_CHECKS = 24;
    private static final int MAX_GROUP_TARGETS = 256;

    /** With fewer periodic checks, a change that is expected to fail gets its own, after this share of a build's duration. */
    private static final int MIN_PERIODIC_CHECKS = 2;

    private static final double EXPECTED_FAILURE_DELAY = 0.33;

    /** Few builds take longer than this multiple of the mean duration. */
    private static final double LONG_BUILD_RATIO = 1.45;

    private final QueueView queue;
    private final PassHistory passes;
    private final CheckFunder checks;

    /** The changes with a running build that was funded after the latest check. */
    private final Set<PendingChange> uncoveredHeads = new LinkedHashSet<>();

    /** The targets that failed groups have named since the latest check. No other check follows such a failure. */
    private final Set<String> failedGroupTargets = new LinkedHashSet<>();

    private final MovingAverage checkDurationMs = new MovingAverage(0, 0, 20);

    private long lastFundedAtMs = Long.MIN_VALUE;
    private long verdictCount;
    private double failureRate;

    AdvanceChecks(QueueView queue, CheckFunder checks, PassHistory passes) {
        this.queue = queue;
        this.passes = passes;
        this.checks = checks;
        long failedCount = queue.getFinalCount(FinalState.FAILED);
        // The rule of succession: a new queue starts at one half.
        this.verdictCount = failedCount + queue.getFinalCount(FinalState.LANDED) + 2;
        this.failureRate = (failedCount + 1.0) / verdictCount;
        queue.getLedger().getChargedBuilds().forEach(this::observeFunding);
    }

    @Override
    public void observeFunding(Build build) {
        if (build.getKind() != BuildKind.MAINLINE_CHECK) {
            if (!build.isGroup()) {
                uncoveredHeads.add(build.getHead());
            }
        } else if (checks.listRunningChecks(Purpose.PERIODIC).stream()
                .anyMatch(check -> check.build().equals(build.getId()))) {
            uncoveredHeads.removeIf(head -> !isExpectedToFail(head) && !mayOutlastCheck(head));
            failedGroupTargets.clear();
            lastFundedAtMs = build.getSpec().fundedAtMs();
        }
    }

    @Override
    public void observeResult(Build build, @Nullable BuildFailure failure) {
        if (build.isCheck() && build.getRecord().result() == BuildResult.PASSED) {
            checkDurationMs.addSample((double) build.getRecord().getDurationMs());
        }
        if (failure != null && build.isGroup() && failedGroupTargets.size() < MAX_GROUP_TARGETS) {
            failedGroupTargets.addAll(failure.namedTargets());
        }
        if (!build.isCheck() && build.getHead().getRunningBuilds().isEmpty()) {
            uncoveredHeads.remove(build.getHead());
        }
    }

    @Override
    public void observeEvent(QueueEvent event) {
        if (event instanceof QueueEvent.TargetFailed failed
                && failed.build().members().isEmpty()) {
            // A check must not end before the failed build does, which the one that followed its funding may.
            PendingChange head = queue.findPendingChange(failed.build().head());
            if (head != null) {
                uncoveredHeads.add(head);
            }
        } else if (event instanceof QueueEvent.ChangeResolved resolved) {
            boolean isBuildFailure = resolved.outcome().verdict() instanceof Verdict.Failed failed
                    && failed.reason() == FailureReason.BUILD_FAILED;
            failureRate += ((isBuildFailure ? 1 : 0) - failureRate) / Math.min(++verdictCount, RATE_WINDOW_CHANGES);
        }
    }

    @Override
    public void proposeCommands(Round round) {
        long buildDurationMs = passes.getMeanDurationMs();
        SlotLedger ledger = queue.getLedger();
        int limit = Math.max(
                Math.min(MAX_BUSY_CHECKS, ledger.countChargedSlots() / BUILDS_PER_CHECK),
                Math.min(MAX_IDLE_CHECKS, ledger.getFreeSlotCount() / FREE_SLOTS_PER_CHECK));
        if (buildDurationMs == 0
                || queue.getAttribution().getOutage() != null
                || !((limit < MIN_PERIODIC_CHECKS && isExpectedFailureDue(round)) || isPeriodicCheckDue(round, limit))
                || !round.hasUnusedBudget()
                || areMostBuildsWaiting(ledger)) {
            return;
        }
        Map<Optional<String>, TargetSet> targetsByJob = new LinkedHashMap<>();
        for (List<String> targets : Stream.concat(
                        uncoveredHeads.stream().map(head -> head.getSpec().targets()),
                        failedGroupTargets.stream().map(List::of))
                .toList()) {
            List<RequiredJob> jobs = ledger.getJobs().selectJobs(targets);
            Stream<Optional<String>> names =
                    jobs.isEmpty() ? Stream.of(Optional.empty()) : jobs.stream().map(job -> Optional.of(job.name()));
            names.forEach(name -> targetsByJob
                    .computeIfAbsent(name, unused -> new TargetSet())
                    .addAll(targets));
        }
        ChangeId trigger = uncoveredHeads.iterator().next().getId();
        targetsByJob.forEach((job, targets) ->
                checks.fundCheck(round, Purpose.PERIODIC, targets.toList(), trigger, job.orElse(null), Set.of()));
    }

    private boolean isPeriodicCheckDue(Round round, int limit) {
        return uncoveredHeads.size() * failureRate >= MIN_EXPECTED_FAILURES
                && limit > 0
                && round.isDue(lastFundedAtMs + passes.getMeanDurationMs() / limit)
                && checks.listRunningChecks(Purpose.PERIODIC).size() < limit;
    }

    /**
     * Returns whether the first build of a change that is expected to fail has run long enough for a check to outlast it. Such
     * checks stay within the limit on the baseline checks that they replace, because they would fill the budget if they last longer than builds.
     */
    private boolean isExpectedFailureDue(Round round) {
        int runningCount = checks.listRunningChecks(Purpose.PERIODIC).size()
                + checks.listRunningChecks(Purpose.BASELINE).size();
        if (runningCount >= checks.getLimit(Purpose.BASELINE)) {
            return false;
        }
        long delayMs = Math.round(EXPECTED_FAILURE_DELAY * passes.getMeanDurationMs());
        return uncoveredHeads.stream()
                .filter(head ->
                        isExpectedToFail(head) && head.getConclusiveBuilds().isEmpty())
                .flatMap(head -> head.getRunningBuilds().stream().limit(1))
                .mapToLong(build -> build.getSpec().fundedAtMs() + delayMs)
                .anyMatch(dueAtMs -> dueAtMs > lastFundedAtMs && round.isDue(dueAtMs));
    }

    /** A check must not end before the failure that it covers, so every check builds the targets of such a change. */
    private static boolean isExpectedToFail(PendingChange head) {
        return head.getRequiredPassCount() == VerdictRules.MAX_REQUIRED_PASSES && head.wasReleased();
    }

    /** Returns whether a running build of {@code head} may end after a check that is funded now, which then would not cover its failure. */
    private boolean mayOutlastCheck(PendingChange head) {
        double minFundedAtMs =
                queue.getTimeMs() + checkDurationMs.getMean() - LONG_BUILD_RATIO * passes.getMeanDurationMs();
        return checkDurationMs.getMean() > 0
                && head.getRunningBuilds().stream()
                        .anyMatch(build -> build.getSpec().fundedAtMs() > minFundedAtMs);
    }

    /** While most builds wait for CI jobs, the slots that work are too few for checks in advance. */
    private static boolean areMostBuildsWaiting(SlotLedger ledger) {
        long waitingCount = ledger.getRuns().stream()
                .flatMap(run ->
                        Stream.ofNullable(ledger.findSession(run.getSpec().session())))
                .filter(WorkerSession::isUnclaimed)
                .count();
        return 2 * waitingCount > ledger.countChargedSlots();
    }
}
