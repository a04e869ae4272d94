package io.mergeq.git;

import io.mergeq.core.ledger.BuildRequest;
import io.mergeq.core.queue.ChangeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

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
    private final List<Source> sources = new ArrayList<>();
    private Map<GitChange, List<SquashedMessage.SourceCommit>> linearBranches = Map.of();

    /**
     * One change.
     *
     * @param bases the commits that the tree counts as a descendant of
     * @param mergeBase returns the only merge base, or nothing if git must merge
     * @param message returns the message for a merge that restores no reverted commit
     */
    record Source(
            ChangeId id,
            GitChange change,
            List<String> bases,
            GitTask<Optional<String>> mergeBase,
            GitTask<SquashedMessage> message) {}

    ChangeSources(Git git, String mainlineCommit, List<BuildRequest.TreeChange> changes) {
        this.git = git;
        this.mainlineCommit = mainlineCommit;
        this.changes = changes;
    }

    Source getSource(int index) throws GitException {
        while (sources.size() < Math.min(changes.size(), index + PREFETCH_COUNT)) {
            if (sources.size() % LinearBranches.MAX_CHANGE_COUNT == 0 && changes.size() >= MIN_DISJOINT_MERGE_COUNT) {
                linearBranches = LinearBranches.readBranches(
                        git,
                        mainlineCommit,
                        changes.stream()
                                .skip(sources.size())
                                .limit(LinearBranches.MAX_CHANGE_COUNT)
                                .map(change -> GitChange.fromPayload(change.payload()))
                                .toList());
            }
            sources.add(startReads(changes.get(sources.size())));
        }
        return sources.get(index);
    }

    /** Returns the message of {@code source}, which also describes {@code restoredBases}. */
    SquashedMessage readMessage(Source source, List<String> restoredBases) throws GitException {
        return restoredBases.isEmpty()
                ? source.message().run()
                : readMessage(source.id(), source.change(), source.bases(), restoredBases);
    }

    private Source startReads(BuildRequest.TreeChange treeChange) {
        GitChange change = GitChange.fromPayload(treeChange.payload());
        // The mainline may have gained some of the change's commits since its submission.
        List<String> bases = Stream.concat(Stream.of(mainlineCommit), change.baseCommits().stream())
                .distinct()
                .toList();
        List<SquashedMessage.SourceCommit> commits = linearBranches.get(change);
        if (commits != null) {
            return new Source(
                    treeChange.id(),
                    change,
                    bases,
                    () -> Optional.of(commits.get(0).parents()),
                    () -> SquashedMessage.composeMessage(git, treeChange.id(), change, commits));
        }
        return new Source(
                treeChange.id(),
                change,
                bases,
                changes.size() < MIN_DISJOINT_MERGE_COUNT
                        ? Optional::empty
                        : GitTask.startTask(() -> findMergeBase(change.commit(), bases)),
                GitTask.startTask(() -> readMessage(treeChange.id(), change, bases, List.of())));
    }

    /** With several {@code bases}, git uses a hypothetical merge of them, as {@link TreeMerger} does. */
    private Optional<String> findMergeBase(String commit, List<String> bases) throws GitException {
        List<String> arguments = new ArrayList<>(List.of("merge-base", "--all", commit));
        arguments.addAll(bases);
        List<String> mergeBases =
                git.runUnchecked("", arguments).output().lines().toList();
        return mergeBases.size() == 1 ? Optional.of(mergeBases.get(0)) : Optional.empty();
    }

    private SquashedMessage readMessage(ChangeId id, GitChange change, List<String> bases, List<String> restoredBases)
            throws GitException {
        List<String> excludedCommits = Stream.concat(bases.stream(), change.landedCommits().stream())
                .filter(commit -> !restoredBases.contains(commit))
                .toList();
        return SquashedMessage.readMessage(git, id, change, excludedCommits);
    }
}
