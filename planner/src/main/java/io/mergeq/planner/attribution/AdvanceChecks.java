package io.mergeq.planner.attribution;

import io.mergeq.core.QueueView;
import io.mergeq.core.attribution.AttributionCheck.Purpose;
import io.mergeq.core.attribution.BuildFailure;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.RequiredJob;
import io.mergeq.core.ledger.SlotLedger;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.FailureReason;
import io.mergeq.core.queue.FinalState;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.TargetSet;
import io.mergeq.core.queue.Verdict;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

    private final QueueView queue;
    private final CheckFunder checks;

    /** The changes with a running build that was funded after the latest check. */
    private final Set<PendingChange> uncoveredHeads = new LinkedHashSet<>();

    private long lastFundedAtMs = Long.MIN_VALUE;
    private long verdictCount;
    private double failureRate;

    AdvanceChecks(QueueView queue, CheckFunder checks) {
        this.queue = queue;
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
            uncoveredHeads.add(build.getHead());
        } else if (checks.listRunningChecks(Purpose.PERIODIC).stream()
                .anyMatch(check -> check.build().equals(build.getId()))) {
            uncoveredHeads.clear();
            lastFundedAtMs = build.getSpec().fundedAtMs();
        }
    }

    @Override
    public void observeResult(Build build, @Nullable BuildFailure failure) {
        if (build.getHead().getRunningBuilds().isEmpty()) {
            uncoveredHeads.remove(build.getHead());
        }
    }

    @Override
    public void observeEvent(QueueEvent event) {
        if (event instanceof QueueEvent.ChangeResolved resolved) {
            boolean isBuildFailure = resolved.outcome().verdict() instanceof Verdict.Failed failed
                    && failed.reason() == FailureReason.BUILD_FAILED;
            failureRate += ((isBuildFailure ? 1 : 0) - failureRate) / Math.min(++verdictCount, RATE_WINDOW_CHANGES);
        }
    }

    @Override
    public void proposeCommands(Round round) {
        long buildDurationMs = queue.getAttribution().getMeanPassDurationMs();
        SlotLedger ledger = queue.getLedger();
        int limit = Math.max(
                Math.min(MAX_BUSY_CHECKS, ledger.countChargedSlots() / BUILDS_PER_CHECK),
                Math.min(MAX_IDLE_CHECKS, ledger.getFreeSlotCount() / FREE_SLOTS_PER_CHECK));
        if (uncoveredHeads.size() * failureRate < MIN_EXPECTED_FAILURES
                || buildDurationMs == 0
                || limit == 0
                || queue.getAttribution().getOutage() != null
                || !round.isDue(lastFundedAtMs + buildDurationMs / limit)
                || !round.hasUnusedBudget()
                || checks.listRunningChecks(Purpose.PERIODIC).size() >= limit
                || areMostBuildsWaiting(ledger)) {
            return;
        }
        Map<Optional<String>, TargetSet> targetsByJob = new LinkedHashMap<>();
        for (PendingChange head : uncoveredHeads) {
            List<String> targets = head.getSpec().targets();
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

    /** While most builds wait for CI jobs, the slots that work are too few for checks in advance. */
    private static boolean areMostBuildsWaiting(SlotLedger ledger) {
        long waitingCount = ledger.streamSlotHolders()
                .filter(build -> Objects.requireNonNull(
                                ledger.findSession(build.getSpec().session()))
                        .isUnclaimed())
                .count();
        return 2 * waitingCount > ledger.countChargedSlots();
    }
}
