package io.mergeq.git;

import com.google.common.collect.Lists;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.ChangeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Reads what the application of each change needs, apart from the tree that it is applied to. Starting a process dominates
 * the time, so this runs concurrently and ahead of the merges. Not thread-safe.
 */
final class ChangeSources {
    private static final int PREFETCH_COUNT = 8;

    /** For fewer changes, {@link DisjointMerger} saves no process. */
    private static final int MIN_DISJOINT_MERGE_COUNT = 3;

    private final Git git;
    private final String mainlineCommit;
    private final List<BuildRequest.TreeChange> changes;
    private final Deque<Source> sources = new ArrayDeque<>();
    private int startedCount;
    private Map<GitChange, List<SquashedMessage.SourceCommit>> linearBranches = Map.of();

    /**
     * One change.
     *
     * @param mergeBase returns the only merge base, or nothing if git must merge
     * @param commits returns its own commits, oldest first
     */
    record Source(
            ChangeId id,
            GitChange change,
            GitTask<Optional<String>> mergeBase,
            GitTask<List<SquashedMessage.SourceCommit>> commits) {}

    ChangeSources(Git git, String mainlineCommit, List<BuildRequest.TreeChange> changes) {
        this.git = git;
        this.mainlineCommit = mainlineCommit;
        this.changes = changes;
    }

    /** Returns the next change. */
    Source takeSource() throws GitException {
        while (startedCount < changes.size() && sources.size() < PREFETCH_COUNT) {
            if (startedCount % LinearBranches.MAX_CHANGE_COUNT == 0 && changes.size() >= MIN_DISJOINT_MERGE_COUNT) {
                linearBranches = LinearBranches.readBranches(
                        git,
                        mainlineCommit,
                        changes.stream()
                                .skip(startedCount)
                                .limit(LinearBranches.MAX_CHANGE_COUNT)
                                .map(change -> GitChange.fromPayload(change.payload()))
                                .toList());
            }
            sources.add(startReads(changes.get(startedCount++)));
        }
        return sources.remove();
    }

    private Source startReads(BuildRequest.TreeChange treeChange) {
        GitChange change = GitChange.fromPayload(treeChange.payload());
        List<SquashedMessage.SourceCommit> commits = linearBranches.get(change);
        if (commits != null) {
            return new Source(
                    treeChange.id(), change, () -> Optional.of(commits.get(0).parents()), () -> commits);
        }
        return new Source(
                treeChange.id(),
                change,
                changes.size() < MIN_DISJOINT_MERGE_COUNT
                                || !change.computedBase().merges().isEmpty()
                        ? Optional::empty
                        : GitTask.startTask(
                                () -> findMergeBase(change.commit(), change.listMergeAncestors(mainlineCommit))),
                GitTask.startTask(() -> readOwnCommits(change)));
    }

    /** With several {@code bases}, git uses a hypothetical merge of them, as {@link TreeMerger} does. */
    private Optional<String> findMergeBase(String commit, List<String> bases) throws GitException {
        List<String> arguments = new ArrayList<>(List.of("merge-base", "--all", commit));
        arguments.addAll(bases);
        List<String> mergeBases =
                git.runUnchecked("", arguments).output().lines().toList();
        return mergeBases.size() == 1 ? Optional.of(mergeBases.get(0)) : Optional.empty();
    }

    private List<SquashedMessage.SourceCommit> readOwnCommits(GitChange change) throws GitException {
        List<SquashedMessage.SourceCommit> commits = new ArrayList<>();
        List<String> revertedCommits = change.computedBase().revertedCommits();
        if (!revertedCommits.isEmpty()) {
            List<String> revisions = new ArrayList<>(List.of("--no-walk=unsorted"));
            revisions.addAll(Lists.reverse(revertedCommits));
            commits.addAll(SquashedMessage.readCommits(git, revisions));
        }
        List<String> range = new ArrayList<>(List.of(change.commit(), "--not", mainlineCommit));
        range.addAll(change.baseCommits());
        range.addAll(change.landedCommits());
        commits.addAll(SquashedMessage.readCommits(git, range));
        return commits;
    }
}
