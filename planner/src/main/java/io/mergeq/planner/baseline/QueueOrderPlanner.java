package io.mergeq.planner.baseline;

import io.mergeq.core.QueueView;
import io.mergeq.core.Transition;
import io.mergeq.core.command.Command;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeOutcome;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.VerdictRules;
import io.mergeq.planner.JobAdmission;
import io.mergeq.planner.Planner;
import io.mergeq.planner.QueueEventDispatcher;
import io.mergeq.planner.QueueObserver;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Funds one path per change, oldest change first: the path on which every dependency lands. */
public final class QueueOrderPlanner implements Planner {
    private final QueueView queue;
    private final QueueEventDispatcher dispatcher = new QueueEventDispatcher(new Observer());
    private final boolean speculates;

    // Both are keyed by sequence.
    private final NavigableMap<Long, PendingChange> failingChanges = new TreeMap<>();
    private final NavigableMap<Long, PendingChange> unfundedChanges = new TreeMap<>();

    private boolean needsFullScan = true;
    private boolean isSlotAwaited;

    /** Creates a planner that, unless it {@code speculates}, builds only changes without unresolved dependencies. */
    public QueueOrderPlanner(QueueView queue, boolean speculates) {
        this.queue = queue;
        this.speculates = speculates;
    }

    @Override
    public void observeTransition(Transition transition) {
        dispatcher.dispatchEvents(transition);
    }

    @Override
    public void setSlotAwaited(boolean isSlotAwaited) {
        this.isSlotAwaited = isSlotAwaited;
    }

    @Override
    public List<Command> planRound(long nowMs) {
        if (needsFullScan) {
            needsFullScan = false;
            failingChanges.clear();
            unfundedChanges.clear();
            queue.getPendingChanges().forEach(this::classifyChange);
        }
        NavigableMap<Long, Command> commands = new TreeMap<>();
        failingChanges.forEach(
                (sequence, change) -> commands.put(sequence, new Command.FailChange(change.getId(), null)));
        JobAdmission admission = JobAdmission.readQueue(queue, isSlotAwaited);
        unfundedChanges.values().stream()
                .filter(change -> admission.admitsChange(change, queue))
                .limit(Math.min(queue.getLedger().getFreeSlotCount(), admission.getMaxBuildCount()))
                .forEach(change -> commands.put(
                        change.getSequence(), new Command.FundBuild(change.getId(), BuildKind.SPECULATIVE, List.of())));
        return List.copyOf(commands.values());
    }

    @Override
    public double getLandProbability(PendingChange change) {
        return BaselineRules.LAND_PROBABILITY;
    }

    private void updateChange(ChangeId id) {
        PendingChange change = queue.findPendingChange(id);
        if (change != null && !needsFullScan) {
            failingChanges.remove(change.getSequence());
            unfundedChanges.remove(change.getSequence());
            classifyChange(change);
        }
    }

    private void classifyChange(PendingChange change) {
        if (BaselineRules.isFailureConfirmed(change)) {
            failingChanges.put(change.getSequence(), change);
        } else if (needsBuild(change)) {
            unfundedChanges.put(change.getSequence(), change);
        }
    }

    private boolean needsBuild(PendingChange change) {
        return !change.isFailureDeferred()
                && (speculates || change.getDependencies().isEmpty())
                && change.getRunningBuilds().stream().noneMatch(Build::isEligibleForLanding)
                && VerdictRules.findEligiblePass(change) == null
                && (!change.hasDependencies()
                        || change.getConclusiveBuilds().stream()
                                        .filter(Build::isEligibleForLanding)
                                        .count()
                                < BaselineRules.REQUIRED_FAILURE_COUNT);
    }

    private final class Observer implements QueueObserver {
        @Override
        public void observeArrival(ChangeId id) {
            updateChange(id);
        }

        @Override
        public void observeDeparture(ChangeId id, @Nullable ChangeOutcome outcome) {
            needsFullScan = true;
        }

        @Override
        public void observeMove(ChangeId id) {
            needsFullScan = true;
        }

        @Override
        public void observeUpdate(ChangeId id) {
            updateChange(id);
        }
    }
}
