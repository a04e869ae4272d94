package io.mergeq.planner.baseline;

import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.JobAdmission;
import io.mergeq.planner.enumeration.CandidateHeap;
import java.util.ArrayList;
import java.util.List;

/** Spends every free slot on the best remaining candidate, and preempts only for the oldest change. */
final class GreedyAllocator {
    private final QueueView queue;

    GreedyAllocator(QueueView queue) {
        this.queue = queue;
    }

    List<Command> allocateSlots(CandidateHeap<HeadCursor> candidates, boolean isSlotAwaited) {
        int freeSlotCount = queue.getLedger().getFreeSlotCount();
        HeadCursor best = candidates.peekBest();
        if (freeSlotCount == 0 && best != null) {
            return preemptForOldestChange(best.getHead());
        }
        List<Command> commands = new ArrayList<>();
        JobAdmission admission = JobAdmission.readQueue(queue, isSlotAwaited);
        int maxCount = Math.min(freeSlotCount, admission.getMaxBuildCount());
        List<HeadCursor> skipped = new ArrayList<>();
        for (; best != null && commands.size() < maxCount; best = candidates.peekBest()) {
            if (!admission.admitsChange(best.getHead(), queue)) {
                candidates.removeEntry(best);
                skipped.add(best);
                continue;
            }
            commands.add(best.createCommand());
            best.advanceCursor();
            candidates.setPriority(best, best.getScore());
        }
        skipped.forEach(cursor -> candidates.setPriority(cursor, cursor.getScore()));
        return commands;
    }

    /**
     * Preempts the newest build if {@code head} is the oldest change and no slot is about to be refunded. The oldest
     * change has no dependencies, so its only path has score 0 and wins every tie.
     */
    private List<Command> preemptForOldestChange(PendingChange head) {
        if (!head.equals(queue.getPendingChanges().iterator().next())
                || queue.getLedger().countChargedSlots() != queue.getLedger().getBudget()
                || !queue.getLedger().getJobs().getRequiredJobs().isEmpty()) {
            return List.of();
        }
        Build newestBuild = null;
        for (Build build : queue.getLedger().getChargedBuilds()) {
            if (build.getRecord().state() == BuildState.CANCELLING) {
                return List.of();
            }
            if (build.getKind() != BuildKind.MAINLINE_CHECK && !build.getHead().isFailureDeferred()) {
                newestBuild = build;
            }
        }
        return newestBuild == null ? List.of() : List.of(new Command.PreemptBuild(newestBuild.getId()));
    }
}
