package io.mergeq.git;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Reads the commits and the merge bases of all changes without merge commits, with two processes instead of two for each. */
final class LinearBranches {
    /** Bounds the length of a command line. */
    static final int MAX_CHANGE_COUNT = 500;

    private LinearBranches() {}

    /**
     * Maps some of {@code changes} to their commits that neither {@code mainlineCommit} nor their bases reach, oldest first. The
     * only parent of the first is the only merge base.
     */
    static Map<GitChange, List<SquashedMessage.SourceCommit>> readBranches(
            Git git, String mainlineCommit, List<GitChange> changes) throws GitException {
        List<String> range = new ArrayList<>(Lists.transform(changes, GitChange::commit));
        range.add("^" + mainlineCommit);
        Map<String, SquashedMessage.SourceCommit> commitsById;
        try {
            commitsById = Maps.uniqueIndex(SquashedMessage.readCommits(git, range), SquashedMessage.SourceCommit::id);
        } catch (OutputLimitException e) {
            return Map.of();
        }
        Map<GitChange, List<SquashedMessage.SourceCommit>> branches = new HashMap<>();
        Set<String> arguments = new LinkedHashSet<>(List.of("merge-base", "--independent", mainlineCommit));
        for (GitChange change : changes) {
            List<SquashedMessage.SourceCommit> commits = new ArrayList<>();
            for (SquashedMessage.SourceCommit commit = commitsById.get(change.commit());
                    commit != null && !change.baseCommits().contains(commit.id());
                    commit = commitsById.get(commit.parents())) {
                commits.add(commit);
            }
            Collections.reverse(commits);
            if (!commits.isEmpty()
                    && !commits.get(0).isMerge()
                    && !commits.get(0).parents().isEmpty()
                    && change.landedCommits().isEmpty()
                    && change.computedBase().equals(ComputedBase.NONE)) {
                branches.put(change, commits);
                arguments.add(commits.get(0).id());
                arguments.addAll(change.baseCommits());
            }
        }
        // A base may reach a listed commit, and with skewed dates so may the mainline. This command does not depend on
        // dates.
        Set<String> unreachedCommits =
                git.runUnchecked("", List.copyOf(arguments)).output().lines().collect(Collectors.toSet());
        branches.values()
                .removeIf(commits -> !unreachedCommits.contains(commits.get(0).id()));
        return branches;
    }
}
