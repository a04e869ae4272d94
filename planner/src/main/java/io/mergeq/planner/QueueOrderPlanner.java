package io.mergeq.planner;

import io.mergeq.core.Build;
import io.mergeq.core.BuildKind;
import io.mergeq.core.Command;
import io.mergeq.core.PendingChange;
import io.mergeq.core.QueueView;
import io.mergeq.core.Transition;
import io.mergeq.core.VerdictRules;
import java.util.ArrayList;
import java.util.List;

/** A baseline that funds one path per change, oldest change first: the path on which every dependency lands. */
final class QueueOrderPlanner implements Planner {
    private final QueueView queue;
    private final boolean speculates;

    QueueOrderPlanner(QueueView queue, boolean speculates) {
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
            boolean isRoot = change.getDependencies().isEmpty();
            if (VerdictRules.findMatchingFailures(change).size() >= 2) {
                commands.add(new Command.FailChange(change.getId(), null));
            } else if (freeSlotCount > 0
                    && (speculates || isRoot)
                    && change.getRunningBuilds().isEmpty()
                    && VerdictRules.findEligiblePass(change) == null
                    && change.getConclusiveBuilds().stream()
                                    .filter(Build::isEligibleForLanding)
                                    .count()
                            < 2) {
                commands.add(new Command.FundBuild(change.getId(), BuildKind.SPECULATIVE, List.of()));
                freeSlotCount--;
            }
        }
        return commands;
    }

    @Override
    public double getLandProbability(PendingChange change) {
        return 0.9;
    }
}
