package io.mergeq.planner.baseline;

import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.MatchingFailure;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.VerdictRules;
import io.mergeq.planner.enumeration.CandidateHeap;
import io.mergeq.planner.enumeration.PathStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** One head's position in its path stream: the likeliest path that needs a build. */
final class HeadCursor extends CandidateHeap.Entry {
    private final PendingChange head;
    private final PathStream<PendingChange> paths;
    private final Set<Set<ChangeId>> coveredPaths = new HashSet<>();
    private final double ancestorScore;
    private int rank = -1;

    HeadCursor(PendingChange head, PathStream<PendingChange> paths, double ancestorScore) {
        super(head.getRank());
        this.head = head;
        this.paths = paths;
        this.ancestorScore = ancestorScore;
        head.getRunningBuilds().forEach(this::markCovered);
        if (!head.getConclusiveBuilds().isEmpty()) {
            markConclusiveBuilds();
        }
        advanceCursor();
    }

    PendingChange getHead() {
        return head;
    }

    /** Returns the score of the current path, or negative infinity if every path is covered. */
    double getScore() {
        return ancestorScore + paths.getScore(rank);
    }

    Command.FundBuild createCommand() {
        return new Command.FundBuild(head.getId(), BuildKind.SPECULATIVE, getExcludedIds());
    }

    void advanceCursor() {
        do {
            rank++;
        } while (!coveredPaths.isEmpty() && paths.hasRank(rank) && coveredPaths.remove(Set.copyOf(getExcludedIds())));
    }

    private List<ChangeId> getExcludedIds() {
        List<ChangeId> ids = new ArrayList<>();
        paths.forEachExcluded(rank, dependency -> ids.add(dependency.getId()));
        return ids;
    }

    /** A failure whose assumptions held leaves its path uncovered, so that a second build confirms it. So do too few passes. */
    private void markConclusiveBuilds() {
        List<Build> unconfirmedFailures = VerdictRules.findMatchingFailures(head).stream()
                .map(MatchingFailure::build)
                .toList();
        Map<Set<ChangeId>, Integer> passCounts = new HashMap<>();
        for (Build build : head.getConclusiveBuilds()) {
            boolean isCovered = build.getRecord().result() == BuildResult.PASSED
                    ? build.isEligibleForLanding()
                            && passCounts.merge(findOmittedIds(build), 1, Integer::sum) >= head.getRequiredPassCount()
                    : !unconfirmedFailures.contains(build);
            if (isCovered) {
                markCovered(build);
            }
        }
    }

    private void markCovered(Build build) {
        if (build.isEligibleForLanding()) {
            coveredPaths.add(findOmittedIds(build));
        }
    }

    private static Set<ChangeId> findOmittedIds(Build build) {
        return build.getOmittedDependencies().stream().map(PendingChange::getId).collect(Collectors.toSet());
    }
}
