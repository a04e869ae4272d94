package io.mergeq.planner.attribution;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Fault;
import io.mergeq.core.model.HoldHistory;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.state.AttributionView;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.Containers;
import io.mergeq.core.state.JobLedger;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.VerdictRules;
import io.mergeq.planner.verdict.PassHistory;
import io.mergeq.planner.verdict.PrerequisiteTrial;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Returns held changes to the queue, with a backoff. The event that ends a hold may need the held change itself, which may be the
 * fix of the mainline or the prerequisite of that fix. Only the holds that suspects cause end by themselves.
 */
final class HoldRetries implements Monitor {
    private static final long MIN_REVIEW_INTERVAL_MS = 1_000;
    private static final long MIN_DELAY_MS = 30_000;
    private static final long MAX_DELAY_MS = 3_600_000;
    private static final int FIRST_DELAY_BUILD_DURATIONS = 2;
    private static final int BACKOFF_FACTOR = 4;

    /** A retry behind the fix would land ahead of earlier held changes, so a possible repair postpones it by this many first delays. */
    private static final int REPAIR_DELAY_FACTOR = 8;

    /** The retried changes on broken targets become dependencies of a fix that arrives meanwhile, and delay it. */
    private static final int MAX_CONCURRENT_RETRIES = 4;

    private final QueueView queue;
    private final PassHistory passes;
    private final AttributionView attribution;
    private final CheckFunder checks;
    private long reviewedAtMs = Long.MIN_VALUE;
    private long nextRetryAtMs = Long.MIN_VALUE;

    /** The last build that was funded before the broken targets were last modified. */
    private long lastOutdatedBuildId;

    HoldRetries(QueueView queue, CheckFunder checks, PassHistory passes) {
        this.queue = queue;
        this.passes = passes;
        this.attribution = queue.getAttribution();
        this.checks = checks;
    }

    @Override
    public void observeResult(Build build, @Nullable BuildFailure failure) {
        nextRetryAtMs = Long.MIN_VALUE;
    }

    @Override
    public void observeEvent(QueueEvent event) {
        if (attribution.hasMainlineFaultOn(RecoveryChecks.listModifiedTargets(event))) {
            lastOutdatedBuildId = queue.getLastBuildId();
        }
        nextRetryAtMs = Long.MIN_VALUE;
    }

    @Override
    public void proposeCommands(Round round) {
        if (!round.isDue(Math.max(nextRetryAtMs, reviewedAtMs + MIN_REVIEW_INTERVAL_MS))) {
            return;
        }
        nextRetryAtMs = Long.MAX_VALUE;
        if (Stream.of(HoldReason.values())
                .filter(reason -> !endsByItself(reason))
                .flatMap(queue.getMainline()::streamHeldChanges)
                .allMatch(PendingChange::isUnconfirmed)) {
            return;
        }
        List<PendingChange> heldChanges = queue.getMainline().getHeldChanges().stream()
                .filter(change -> !change.isUnconfirmed())
                .toList();
        reviewedAtMs = round.nowMs;
        if (retryUrgentChanges(round, heldChanges)) {
            return;
        }
        if (queue.getLedger().getBudget() == 0
                || queue.getLedger().isFundingPaused()
                || !queue.getLedger().hasExecutor()) {
            return;
        }
        long repairDelayMs = isRepairPossible() ? Math.min(MAX_DELAY_MS, REPAIR_DELAY_FACTOR * getFirstDelayMs()) : 0;
        List<PendingChange> dueChanges = new ArrayList<>();
        for (PendingChange change : heldChanges) {
            long retryAtMs = Math.min(computeRetryAtMs(change), Long.MAX_VALUE - repairDelayMs) + repairDelayMs;
            if (retryAtMs <= round.nowMs) {
                dueChanges.add(change);
            } else {
                nextRetryAtMs = Math.min(nextRetryAtMs, retryAtMs);
            }
        }
        dueChanges.stream()
                .sorted(Comparator.comparingInt((PendingChange change) ->
                                change.getHoldHistory().retryCount())
                        .thenComparing(PendingChange.ACCEPTANCE_ORDER))
                .limit(dueChanges.isEmpty() ? 0 : Math.max(0, MAX_CONCURRENT_RETRIES - countRunningRetries()))
                .flatMap(this::streamRetriedChanges)
                .distinct()
                .sorted(PendingChange.ACCEPTANCE_ORDER)
                .forEachOrdered(change -> round.commands.add(new AttributionCommand.RetryHeldChange(change.getId())));
        if (!round.commands.isEmpty()) {
            nextRetryAtMs = Long.MIN_VALUE;
        }
        round.isDue(nextRetryAtMs);
    }

    /** Releases the urgent changes that wait for containers. Such a change is held again if it cannot move ahead of those. */
    private boolean retryUrgentChanges(Round round, List<PendingChange> heldChanges) {
        List<PendingChange> urgentChanges =
                heldChanges.stream().filter(PendingChange::isUrgent).toList();
        int commandCount = round.commands.size();
        for (PendingChange change : heldChanges) {
            if (queue.getRulesVersion() < RulesVersion.V5
                    || change.getHoldReason() != HoldReason.CONTAINED
                    || hasHeldParent(queue, change)
                    || urgentChanges.stream().noneMatch(urgent -> isInStackOf(urgent, change))) {
                continue;
            }
            HoldHistory history = change.getHoldHistory();
            long retryAtMs = history.heldAtMs() + (history.retryCount() == 0 ? 0 : MIN_DELAY_MS);
            nextRetryAtMs = Math.min(nextRetryAtMs, retryAtMs);
            if (round.isDue(retryAtMs)) {
                round.commands.add(new AttributionCommand.RetryHeldChange(change.getId()));
            }
        }
        return round.commands.size() > commandCount;
    }

    /** A change that waits for few others is released behind them, for a {@link PrerequisiteTrial}. */
    private Stream<PendingChange> streamRetriedChanges(PendingChange change) {
        List<PendingChange> awaitedChanges = change.getHoldHistory().listAllAwaitedChanges().stream()
                .flatMap(id -> Stream.ofNullable(queue.findUndecidedChange(id)))
                .filter(other -> other.getHoldReason() != null)
                .toList();
        boolean isTrial = change.getHoldReason() == HoldReason.PREREQUISITE_HELD
                && !awaitedChanges.isEmpty()
                && PrerequisiteTrial.isPossible(change, awaitedChanges.size())
                && awaitedChanges.stream()
                        .allMatch(other ->
                                other.getHoldReason() == HoldReason.MAINLINE_BROKEN && !hasHeldParent(queue, other));
        return Stream.concat(isTrial ? awaitedChanges.stream() : Stream.empty(), Stream.of(change));
    }

    static boolean hasHeldParent(QueueView queue, PendingChange change) {
        ChangeId parentId = change.getSpec().parent();
        PendingChange parent = parentId == null ? null : queue.findUndecidedChange(parentId);
        return parent != null && parent.getHoldReason() != null;
    }

    private static boolean endsByItself(HoldReason reason) {
        return reason.isCausedBySuspect() || reason == HoldReason.PARENT_HELD || reason.isPlannerHold();
    }

    private long getFirstDelayMs() {
        return Math.max(MIN_DELAY_MS, FIRST_DELAY_BUILD_DURATIONS * passes.getMeanDurationMs());
    }

    /** Returns whether a possible fix is in the queue, or has reached the mainline since the latest failed check. */
    private boolean isRepairPossible() {
        Fault fault = attribution.getMainlineFault();
        return fault != null
                && (fault.build().value() <= lastOutdatedBuildId
                        || queue.getPendingChanges().stream()
                                .anyMatch(change -> attribution.hasMainlineFaultOn(
                                        change.getSpec().targets())));
    }

    private long computeRetryAtMs(PendingChange change) {
        if (hasHeldParent(queue, change)) {
            return Long.MAX_VALUE;
        }
        HoldHistory history = change.getHoldHistory();
        long firstDelayMs = getFirstDelayMs();
        long retryAtMs = history.heldAtMs()
                + (long) Math.min(
                        (double) Math.max(MAX_DELAY_MS, firstDelayMs),
                        firstDelayMs * Math.pow(BACKOFF_FACTOR, history.retryCount()));
        return switch (Objects.requireNonNull(change.getHoldReason())) {
            case MAINLINE_BROKEN ->
                !history.isSlowdown() && hasFailedOnlyOnRepairedTargets(change) ? history.heldAtMs() : retryAtMs;
            case PREREQUISITE_HELD -> attribution.getMainlineFault() != null ? retryAtMs : Long.MAX_VALUE;
            case MAINLINE_REWRITTEN, MAINLINE_UNVERIFIED -> isAwaitingPushCheck(change) ? Long.MAX_VALUE : retryAtMs;
            case REWRITE_CONFLICT -> history.heldAtMs() + AttributionCommand.RetryHeldChange.REWRITE_CONFLICT_DELAY_MS;
            case CONTAINED -> {
                if (!Containers.areContainersHeld(queue, change) || !mayEndOtherHolds(change)) {
                    yield Long.MAX_VALUE;
                }
                yield history.retryCount() == 0 ? history.heldAtMs() : retryAtMs;
            }
            case SUSPECTED, PARENT_HELD, GRAPH_EXTENDED, UNCONFIRMED, COMMIT_MISSING, UNVERIFIED, DEFERRED ->
                Long.MAX_VALUE;
        };
    }

    /** Returns whether {@code root} or a held stack descendant may be the fix of the mainline, or the prerequisite of a held change. */
    private boolean mayEndOtherHolds(PendingChange root) {
        List<PendingChange> heldChanges = queue.getMainline().getHeldChanges();
        return heldChanges.stream()
                .filter(change -> isInStackOf(change, root))
                .anyMatch(change -> attribution.hasBreakageOn(change.getSpec().targets())
                        || heldChanges.stream()
                                .anyMatch(other -> other.getHoldReason() == HoldReason.PREREQUISITE_HELD
                                        && other.getHoldHistory().mayAwaitChange(change.getId())));
    }

    private boolean isInStackOf(PendingChange change, PendingChange root) {
        PendingChange member = change;
        while (member != null && member != root) {
            ChangeId parentId = member.getSpec().parent();
            member = parentId == null ? null : queue.findUndecidedChange(parentId);
        }
        return member != null;
    }

    /** Such a change may be the fix of the targets that are still broken. One that lost builds says nothing about them. */
    private boolean hasFailedOnlyOnRepairedTargets(PendingChange change) {
        List<BuildFailure> failures = change.getBuilds().stream()
                .filter(build -> BuildFailure.hasFailedCommand(build)
                        || build.getRecord().result() == BuildResult.LOST)
                .map(BuildFailure::of)
                .toList();
        return !failures.isEmpty()
                && failures.stream().noneMatch(failure -> attribution.hasBreakageOn(failure.getTargets()));
    }

    /** A check takes the next free slot, unless its targets are broken or it cannot run. */
    private boolean isAwaitingPushCheck(PendingChange change) {
        return (!checks.listRunningChecks(AttributionCheck.Purpose.DIRECT_PUSH).isEmpty()
                        && !attribution.hasMainlineFaultOn(change.getSpec().targets()))
                || (attribution.getMainlineFault() == null && queue.getLedger().getFreeSlotCount() == 0);
    }

    private long countRunningRetries() {
        JobLedger jobs = queue.getLedger().getJobs();
        return queue.getPendingChanges().stream()
                .filter(change -> change.getHoldHistory().retryCount() > 0
                        && attribution.hasBreakageOn(change.listInputTargets())
                        && VerdictRules.findEligiblePass(change) == null
                        && jobs.selectJobs(change.getSpec().targets()).stream().allMatch(jobs::hasWorker))
                .count();
    }
}
