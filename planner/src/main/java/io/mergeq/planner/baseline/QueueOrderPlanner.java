package io.mergeq.planner.baseline;

import io.mergeq.core.Build;
import io.mergeq.core.BuildKind;
import io.mergeq.core.Command;
import io.mergeq.core.PendingChange;
import io.mergeq.core.QueueView;
import io.mergeq.core.Transition;
import io.mergeq.core.VerdictRules;
import io.mergeq.planner.Planner;
import java.util.ArrayList;
import java.util.List;

/** Funds one path per change, oldest change first: the path on which every dependency lands. */
public final class QueueOrderPlanner implements Planner {
    private final QueueView queue;
    private final boolean speculates;

    /** Creates a planner that, unless it {@code speculates}, builds only changes without unresolved dependencies. */
    public QueueOrderPlanner(QueueView queue, boolean speculates) {
        this.queue = queue;
        this.speculates = speculates;
    }

    @Override
    public void observeTransition(Transition transition) {}

    @Override
    public List<Command> planRound(long nowMs) {
        List<Command> commands = new ArrayList<>();
        int freeSlotCount = queue.getLedger().getFreeSlotCount();
        for (PendingChange change : queue.getPendingChanges()) {
            if (BaselineRules.isFailureConfirmed(change)) {
                commands.add(new Command.FailChange(change.getId(), null));
            } else if (freeSlotCount > 0 && needsBuild(change)) {
                commands.add(new Command.FundBuild(change.getId(), BuildKind.SPECULATIVE, List.of()));
                freeSlotCount--;
            }
        }
        return commands;
    }

    @Override
    public double getLandProbability(PendingChange change) {
        return BaselineRules.LAND_PROBABILITY;
    }

    private boolean needsBuild(PendingChange change) {
        return (speculates || change.getDependencies().isEmpty())
                && change.getRunningBuilds().stream().noneMatch(Build::isEligibleForLanding)
                && VerdictRules.findEligiblePass(change) == null
                && change.getConclusiveBuilds().stream()
                                .filter(Build::isEligibleForLanding)
                                .count()
                        < BaselineRules.REQUIRED_FAILURE_COUNT;
    }
}
