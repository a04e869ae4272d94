package io.mergeq.planner.baseline;

import io.mergeq.core.command.Command;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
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

    // Both are keyed by rank.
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
        failingChanges.forEach((rank, change) -> commands.put(rank, new Command.FailChange(change.getId(), null)));
        JobAdmission admission = JobAdmission.readQueue(queue, isSlotAwaited);
        unfundedChanges.values().stream()
                .filter(change -> admission.admitsChange(change, queue) && !hasFailingAncestor(change))
                .limit(Math.min(queue.getLedger().getFreeSlotCount(), admission.getMaxBuildCount()))
                .forEach(change -> commands.put(
                        change.getRank(), new Command.FundBuild(change.getId(), BuildKind.SPECULATIVE, List.of())));
        return List.copyOf(commands.values());
    }

    @Override
    public double getLandProbability(PendingChange change) {
        return BaselineRules.LAND_PROBABILITY;
    }

    /** The change would be final before its funding is applied. */
    private boolean hasFailingAncestor(PendingChange change) {
        return change.getPendingAncestors().stream()
                .anyMatch(ancestor -> failingChanges.containsKey(ancestor.getRank()));
    }

    private void updateChange(ChangeId id) {
        PendingChange change = queue.findPendingChange(id);
        if (change != null && !needsFullScan) {
            failingChanges.remove(change.getRank());
            unfundedChanges.remove(change.getRank());
            classifyChange(change);
        }
    }

    private void classifyChange(PendingChange change) {
        if (BaselineRules.isFailureConfirmed(change)) {
            failingChanges.put(change.getRank(), change);
        } else if (needsBuild(change)) {
            unfundedChanges.put(change.getRank(), change);
        }
    }

    private boolean needsBuild(PendingChange change) {
        return (speculates || change.getDependencies().isEmpty()) && BaselineRules.needsBuild(change);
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
