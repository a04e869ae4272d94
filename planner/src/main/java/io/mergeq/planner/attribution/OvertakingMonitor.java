package io.mergeq.planner.attribution;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.FailedCheck;
import io.mergeq.core.model.Fault;
import io.mergeq.core.state.AttributionView;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.VerdictRules;
import io.mergeq.planner.verdict.FixEvidence;
import io.mergeq.planner.verdict.PassHistory;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a change may land ahead of earlier conflicting ones that a fault of the mainline has displaced. Its pass shows either
 * that it fixes or escapes the fault, or that the fault has ended. Only a later check tells which. If that fails, the change lands. If
 * it passes, the displaced changes return ahead of it.
 */
final class OvertakingMonitor implements Monitor {
    private static final long MIN_REVIEW_INTERVAL_MS = 200;

    // A change on healthy targets waits at most this long after its pass, because the checks of other targets may never
    // end.
    private static final long MIN_CHECK_TIMEOUT_MS = 120_000;
    private static final int CHECK_TIMEOUT_BUILD_DURATIONS = 2;

    /** A return discards the builds of the changes that it passes. In a shorter queue that costs little. */
    static final int MIN_LONG_QUEUE_LENGTH = 100;

    private final QueueView queue;
    private final PassHistory passes;
    private final AttributionView attribution;
    private final FaultScope scope;
    private long reviewedAtMs = Long.MIN_VALUE;
    private long nextReviewAtMs = Long.MIN_VALUE;
    private boolean isCheckAwaited;

    OvertakingMonitor(QueueView queue, PassHistory passes, FaultScope scope) {
        this.queue = queue;
        this.passes = passes;
        this.scope = scope;
        this.attribution = queue.getAttribution();
    }

    @Override
    public void observeResult(Build build, @Nullable BuildFailure failure) {
        if (build.getRecord().result() != BuildResult.CANCELLED) {
            nextReviewAtMs = Long.MIN_VALUE;
        }
    }

    @Override
    public void observeEvent(QueueEvent event) {
        nextReviewAtMs = Long.MIN_VALUE;
    }

    /** Returns whether a change had passed and waited for a check at the latest review. */
    boolean isCheckAwaited() {
        return isCheckAwaited;
    }

    /** Proposes the decisions that follow from {@code failure}, which must be declared after them. */
    void proposeFixes(Round round, FailedCheck failure) {
        nextReviewAtMs = Long.MIN_VALUE;
        Fault fault = attribution.getMainlineFault();
        for (PendingChange change : listWaitingChanges()) {
            if (fault != null
                    && !precedesFault(getPass(change), fault)
                    && FixEvidence.isFixShownBy(queue, change, failure)) {
                round.commands.add(new AttributionCommand.DecideOvertaking(change.getId(), true));
            }
        }
    }

    /**
     * Precedes the end of a breakage. The changes that it has spared were allowed to land first, so in a long queue they stay ahead
     * and keep their builds. See journal/order-of-acceptance.md.
     */
    void proposeShortReturns(Round round, Fault fault) {
        if (queue.hasChangeDisplacedByMainline()
                && queue.getPendingChanges().size() >= MIN_LONG_QUEUE_LENGTH
                && scope.isPartial(fault)) {
            round.commands.add(new AttributionCommand.ShortenReturns());
        }
    }

    @Override
    public void proposeCommands(Round round) {
        if (!queue.hasChangeDisplacedByMainline()) {
            isCheckAwaited = false;
            return;
        }
        if (!round.isDue(Math.max(nextReviewAtMs, reviewedAtMs + MIN_REVIEW_INTERVAL_MS))) {
            return;
        }
        reviewedAtMs = round.nowMs;
        nextReviewAtMs = Long.MAX_VALUE;
        isCheckAwaited = false;
        Fault fault = attribution.getMainlineFault();
        for (PendingChange change : listWaitingChanges()) {
            Build pass = getPass(change);
            long allowedAtMs = computeAllowedAtMs(change, pass, fault);
            boolean isOutdated = fault != null && allowedAtMs != Long.MIN_VALUE && precedesFault(pass, fault);
            if (isOutdated && change.hasDependencies()) {
                continue;
            }
            if (isOutdated || allowedAtMs <= round.nowMs) {
                round.commands.add(new AttributionCommand.DecideOvertaking(change.getId(), !isOutdated));
                nextReviewAtMs = Long.MIN_VALUE;
            } else {
                isCheckAwaited |= !change.hasDependencies();
                nextReviewAtMs = Math.min(nextReviewAtMs, allowedAtMs);
            }
        }
        round.isDue(Math.max(nextReviewAtMs, reviewedAtMs + MIN_REVIEW_INTERVAL_MS));
    }

    private long computeAllowedAtMs(PendingChange change, Build pass, @Nullable Fault fault) {
        if (attribution.hasMainlineFaultOn(change.listInputTargets())) {
            return Long.MAX_VALUE;
        }
        // No check can release the displaced changes, or the fault is known to spare other targets.
        if (fault == null
                ? attribution.getDirectPushes().isEmpty()
                : attribution.isFullBuildTimeout() || scope.isPartial(fault)) {
            return Long.MIN_VALUE;
        }
        long passedAtMs = pass.getSpec().fundedAtMs() + pass.getRecord().getDurationMs();
        return fault != null && fault.build().isAfter(pass.getId())
                ? passedAtMs
                : passedAtMs
                        + Math.max(MIN_CHECK_TIMEOUT_MS, CHECK_TIMEOUT_BUILD_DURATIONS * passes.getMeanDurationMs());
    }

    /** Such a pass may have ended before an outage of every target began. */
    private static boolean precedesFault(Build pass, Fault fault) {
        return pass.getSpec().fundedAtMs() < fault.sinceMs();
    }

    private List<PendingChange> listWaitingChanges() {
        return !queue.hasChangeDisplacedByMainline()
                ? List.of()
                : queue.getPendingChanges().stream()
                        .filter(change -> VerdictRules.findEligiblePass(change) != null && change.isAwaitingCheck())
                        .toList();
    }

    private static Build getPass(PendingChange change) {
        return Objects.requireNonNull(VerdictRules.findEligiblePass(change));
    }
}
