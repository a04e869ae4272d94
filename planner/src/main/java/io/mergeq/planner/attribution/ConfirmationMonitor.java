package io.mergeq.planner.attribution;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.event.AttributionEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.FailureConfirmation;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.verdict.FailureAssessor;
import io.mergeq.planner.verdict.PassHistory;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Funds the builds that confirm deferred failures, and proposes each verdict once its evidence is complete. */
final class ConfirmationMonitor implements Monitor {
    private static final long MIN_REVIEW_INTERVAL_MS = 1_000;

    private final QueueView queue;
    private final FailureAssessor assessor;
    private final PassHistory passes;
    private final SlowdownMonitor slowdowns;
    private final TrialMonitor trials;

    /** At least the changes whose failure is deferred. */
    private final Set<ChangeId> deferredIds = new LinkedHashSet<>();

    /** Those whose evidence may have changed. */
    private final Set<ChangeId> staleIds = new LinkedHashSet<>();

    /** Those that need a confirming build, and found no slot. */
    private final Set<ChangeId> waitingIds = new LinkedHashSet<>();

    /** The evidence also depends on other changes' builds and on the workers, which is not worth tracking. */
    private long nextReviewAtMs;

    ConfirmationMonitor(QueueView queue, SlowdownMonitor slowdowns, TrialMonitor trials, FailureAssessor assessor) {
        this.queue = queue;
        this.assessor = assessor;
        this.passes = assessor.getPasses();
        this.slowdowns = slowdowns;
        this.trials = trials;
        queue.getPendingChanges().stream()
                .filter(PendingChange::isFailureDeferred)
                .forEach(change -> deferredIds.add(change.getId()));
    }

    @Override
    public void observeFunding(Build build) {
        if (build.getKind() == BuildKind.MAINLINE_CHECK) {
            staleIds.addAll(deferredIds);
        }
    }

    @Override
    public void observeResult(Build build, @Nullable BuildFailure failure) {
        observeFunding(build);
        if (deferredIds.contains(build.getSpec().head())) {
            staleIds.add(build.getSpec().head());
        }
    }

    @Override
    public void observeEvent(QueueEvent event) {
        if (event instanceof AttributionEvent.FailureDeferred deferred) {
            deferredIds.add(deferred.change());
            staleIds.add(deferred.change());
        } else if (event instanceof QueueEvent.ChangeResolved resolved) {
            removeChange(resolved.outcome().spec().id());
        }
    }

    @Override
    public void proposeCommands(Round round) {
        if (!deferredIds.isEmpty() && round.isDue(nextReviewAtMs)) {
            staleIds.addAll(deferredIds);
            nextReviewAtMs = round.nowMs + Math.max(MIN_REVIEW_INTERVAL_MS, passes.getShortIntervalMs());
            round.isDue(nextReviewAtMs);
        }
        for (ChangeId id : List.copyOf(staleIds)) {
            reviewChange(round, id);
        }
        for (Iterator<ChangeId> ids = waitingIds.iterator(); ids.hasNext() && round.hasFreeSlot(); ) {
            if (!fundConfirmation(round, ids.next())) {
                ids.remove();
            }
        }
    }

    private void reviewChange(Round round, ChangeId id) {
        PendingChange change = queue.findPendingChange(id);
        if (change == null || !change.isFailureDeferred()) {
            removeChange(id);
            return;
        }
        FailureConfirmation confirmation = assessor.getConfirmation(change);
        Command command = confirmation.findDueCommand();
        if (command != null) {
            if (slowdowns.awaitsUnsplitCheck(change)) {
                staleIds.remove(id);
            } else if (!slowdowns.isHoldDue(change)) {
                round.commands.add(command);
            } else if (!trials.needsChange(change)) {
                round.commands.add(confirmation.createSlowdownHold());
            }
            waitingIds.remove(id);
        } else {
            staleIds.remove(id);
            waitingIds.add(id);
        }
    }

    /** Returns whether the change needs a confirming build. */
    private boolean fundConfirmation(Round round, ChangeId id) {
        PendingChange change = queue.findPendingChange(id);
        if (change == null || !change.isFailureDeferred()) {
            return false;
        }
        if (fundHedge(round, change)) {
            return true;
        }
        FailureConfirmation.ConfirmingWorkers workers =
                assessor.getConfirmation(change).findConfirmingWorkers();
        if (workers == null) {
            return false;
        }
        if (change.getRunningBuilds().stream().anyMatch(Build::isConfirmation)) {
            FailureIndex.discardBuilds(round, change.getRunningBuilds().stream().filter(this::delaysConfirmation));
            return false;
        }
        SessionId session = round.reserveSlot(workers.job(), List.of(workers.workerNames()));
        if (session != null) {
            round.commands.add(new AttributionCommand.FundConfirmation(id, session, workers.job()));
        }
        return true;
    }

    /**
     * A flaky test needs many failures, for which the dependents would wait one after another. Returns whether {@code change} needs a
     * further hedge.
     */
    private boolean fundHedge(Round round, PendingChange change) {
        List<Build> confirmations =
                change.getRunningBuilds().stream().filter(Build::isConfirmation).toList();
        if (confirmations.isEmpty()
                || confirmations.stream()
                                .filter(build -> build.getKind() == BuildKind.HEDGE)
                                .count()
                        >= queue.getMaxHedgeCount()
                || change.hasDependencies()
                || !assessor.decidesFailures()
                || queue.getLedger().isFundingPaused()) {
            return false;
        }
        BuildFailure failure = assessor.findPossibleFlake(change);
        if (failure == null
                || change.getDependents().isEmpty()
                || queue.getAttribution().hasMainlineFaultOn(failure.getTargets())) {
            return false;
        }
        SessionId session = round.reserveSlot(failure.getJob(), List.of(name -> true));
        if (session != null) {
            round.commands.add(new AttributionCommand.FundConfirmation(
                    change.getId(), session, failure.getJob(), List.of(), /* isHedge= */ true));
        }
        return true;
    }

    /** A build that was funded before the check confirms nothing. If its change hangs, it keeps that path for a whole timeout. */
    private boolean delaysConfirmation(Build build) {
        long ageMs = queue.getTimeMs() - build.getSpec().fundedAtMs();
        return build.isConfirmation()
                && build.getHead().getConclusiveBuilds().stream()
                        .map(Build::getRecord)
                        .anyMatch(record -> record.isTimeout() && 2 * ageMs < record.getDurationMs());
    }

    private void removeChange(ChangeId id) {
        deferredIds.remove(id);
        staleIds.remove(id);
        waitingIds.remove(id);
    }
}
