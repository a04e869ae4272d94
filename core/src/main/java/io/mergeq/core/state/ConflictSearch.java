package io.mergeq.core.state;

import java.util.ArrayList;
import java.util.List;

/**
 * Collects the distinct elements of several target queues within a range of ranks. An instance serves one call.
 *
 * <p>Reading every queue visits a change once for each shared target. So the search ends when it has found all changes in the range, and
 * when the remaining ones have fewer targets than the remaining queues have elements, it reads their targets instead.
 */
final class ConflictSearch {
    private final DependencyGraph graph;
    private final List<TargetQueue> queues;
    private final long lowerRank;
    private final long upperRank;
    private final List<PendingChange> result = new ArrayList<>();
    private long stepCount;

    /** Both ranks are exclusive. */
    ConflictSearch(DependencyGraph graph, List<TargetQueue> queues, long lowerRank, long upperRank) {
        this.graph = graph;
        this.queues = queues;
        this.lowerRank = lowerRank;
        this.upperRank = upperRank;
    }

    /** Returns at least the last {@code limitPerQueue} changes of each queue, in no defined order. */
    List<PendingChange> collectChanges(int limitPerQueue) {
        return collectCandidates(/* requiresBuild= */ false, limitPerQueue);
    }

    /** Returns the changes that have had a build, in no defined order. */
    List<PendingChange> collectBuiltChanges() {
        return collectCandidates(/* requiresBuild= */ true, Integer.MAX_VALUE);
    }

    private List<PendingChange> collectCandidates(boolean requiresBuild, int limitPerQueue) {
        TargetQueue source = requiresBuild ? graph.builtChanges : graph.allChanges;
        List<PendingChange> candidates = source.getChangesBetween(lowerRank, upperRank);
        long nextComparisonStep = 2L * candidates.size();
        for (int index = 0; index < queues.size() && result.size() < candidates.size(); index++) {
            List<PendingChange> changes = queues.get(index).getChangesBetween(lowerRank, upperRank);
            int start = Math.max(0, changes.size() - limitPerQueue);
            if (stepCount + changes.size() - start > nextComparisonStep) {
                List<TargetQueue> remainingQueues = queues.subList(index, queues.size());
                if (countUnvisitedTargets(candidates) < countElements(remainingQueues, limitPerQueue)) {
                    visitCandidates(candidates, remainingQueues);
                    break;
                }
                nextComparisonStep = 2 * (stepCount + changes.size());
            }
            for (PendingChange change : changes.subList(start, changes.size())) {
                if (!requiresBuild || change.hasHadBuild()) {
                    visitChange(change);
                }
            }
            stepCount += 1 + changes.size() - start;
        }
        result.forEach(change -> change.visited = false);
        graph.countSteps(stepCount);
        return result;
    }

    private long countUnvisitedTargets(List<PendingChange> candidates) {
        long count = 0;
        for (PendingChange candidate : candidates) {
            count += candidate.visited ? 0 : candidate.getConflictQueues().size();
        }
        stepCount += candidates.size();
        return count;
    }

    private long countElements(List<TargetQueue> remainingQueues, int limitPerQueue) {
        long count = 0;
        for (TargetQueue queue : remainingQueues) {
            count += Math.min(queue.size(), limitPerQueue);
        }
        stepCount += remainingQueues.size();
        return count;
    }

    private void visitCandidates(List<PendingChange> candidates, List<TargetQueue> remainingQueues) {
        remainingQueues.forEach(queue -> queue.isSearched = true);
        for (PendingChange candidate : candidates) {
            if (!candidate.visited && (graph.allChanges.isSearched || isInSearchedQueue(candidate))) {
                visitChange(candidate);
            }
        }
        remainingQueues.forEach(queue -> queue.isSearched = false);
        stepCount += candidates.size() + remainingQueues.size();
    }

    private boolean isInSearchedQueue(PendingChange candidate) {
        for (TargetQueue queue : graph.getTargetQueues(candidate)) {
            stepCount++;
            if (queue.isSearched) {
                return true;
            }
        }
        return false;
    }

    private void visitChange(PendingChange change) {
        if (!change.visited) {
            change.visited = true;
            result.add(change);
        }
    }
}
