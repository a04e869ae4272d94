package io.mergeq.git;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.ChangeId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Applies changes to a mainline commit without a working tree. Builds and landings both get their commits here. */
public final class ChangeApplier {
    /**
     * The time for commits that are not checked out or pushed, in the year 2096. Git searches for merge bases newest first,
     * so an old time makes it read the whole history.
     */
    public static final long TRIAL_TIME_S = 4_000_000_000L;

    private final Mirror mirror;
    private final CommitOptions options;
    private final CommitWriter writer;
    private final TreeMerger merger;

    public ChangeApplier(Mirror mirror) {
        this(mirror, CommitOptions.DEFAULT);
    }

    public ChangeApplier(Mirror mirror, CommitOptions options) {
        this.mirror = mirror;
        this.options = options;
        this.writer = new CommitWriter(mirror, options);
        this.merger = new TreeMerger(mirror);
    }

    /**
     * Fetches what is missing, and merges each change's own diff onto {@code mainlineCommit} as one commit, in order.
     * It stops at the first change that does not apply. Equal arguments give equal ids, unless the commits are signed.
     *
     * @param commitTimeS the committer time, in seconds since the epoch
     */
    public ApplyResult applyChanges(String mainlineCommit, List<BuildRequest.TreeChange> changes, long commitTimeS)
            throws GitException {
        mirror.fetchCommits(listRequiredCommits(mainlineCommit, changes));
        ApplyResult result = applyFetchedChanges(mainlineCommit, changes, commitTimeS);
        mirror.recordCompleteCommits(result.tip());
        return result;
    }

    /** Returns the commits that {@link #applyFetchedChanges} needs in the mirror. */
    public static List<String> listRequiredCommits(String mainlineCommit, List<BuildRequest.TreeChange> changes) {
        return Stream.concat(
                        Stream.of(mainlineCommit),
                        changes.stream()
                                .map(change ->
                                        GitChange.fromPayload(change.payload()).commit()))
                .toList();
    }

    /** Like {@link #applyChanges}, for commits that are in the mirror. Checking that would walk a whole tree. */
    public ApplyResult applyFetchedChanges(
            String mainlineCommit, List<BuildRequest.TreeChange> changes, long commitTimeS) throws GitException {

        try (DisjointMerger disjointMerger = new DisjointMerger(mirror)) {
            ApplyResult result = mergeChanges(mainlineCommit, changes, commitTimeS, disjointMerger);
            disjointMerger.awaitWrites();
            return result;
        }
    }

    private ApplyResult mergeChanges(
            String mainlineCommit,
            List<BuildRequest.TreeChange> changes,
            long commitTimeS,
            DisjointMerger disjointMerger)
            throws GitException {
        String tip = mainlineCommit;
        String tree = mirror.readTreeId(tip);
        List<String> commits = new ArrayList<>();
        Set<ChangeId> emptyChanges = new HashSet<>();
        ChangeSources sources = new ChangeSources(mirror.getGit(), mainlineCommit, changes);
        for (int index = 0; index < changes.size(); index++) {
            ChangeSources.Source source = sources.takeSource();
            ChangeId id = source.id();
            GitChange change = source.change();

            TreeMerger.Merge merge = mergeSource(tree, mainlineCommit, source, disjointMerger);
            if (!merge.clean()) {
                String conflict =
                        new ConflictDescriber(mirror, merger).describeConflict(tip, mainlineCommit, change, merge);
                return new ApplyResult(tip, commits, emptyChanges, new ApplyResult.Failure(id, conflict));
            }
            List<SquashedMessage.SourceCommit> ownCommits;
            SquashedMessage message;
            try {
                ownCommits = source.commits().run();
                message = SquashedMessage.composeMessage(
                        mirror.getGit(), id, change, ownCommits, listGroupTrailers(changes, index));
            } catch (OutputLimitException e) {
                return new ApplyResult(
                        tip,
                        commits,
                        emptyChanges,
                        new ApplyResult.Failure(id, "the branch " + SquashedMessage.SIZE_ERROR));
            }
            // A merge commit adds the branch's commits, even if it modifies no file.
            if (merge.tree().equals(tree) && (!options.mergesCommits() || ownCommits.isEmpty())) {
                emptyChanges.add(id);
            }
            tree = merge.tree();
            List<String> parents = options.mergesCommits() ? List.of(tip, change.commit()) : List.of(tip);
            tip = writer.writeCommit(tree, parents, message.author(), commitTimeS, message.text());
            commits.add(tip);
        }
        return new ApplyResult(tip, commits, emptyChanges, null);
    }

    private List<String> listGroupTrailers(List<BuildRequest.TreeChange> changes, int index) {
        BuildId group = options.groups().get(changes.get(index).id());
        if (group == null) {
            return List.of();
        }
        boolean isLast = index == changes.size() - 1
                || !group.equals(options.groups().get(changes.get(index + 1).id()));
        String trailer = SquashedMessage.BUILD_PREFIX + group;
        return isLast ? List.of(trailer) : List.of(trailer, SquashedMessage.UNTESTED_TRAILER);
    }

    private TreeMerger.Merge mergeSource(
            String tree, String mainlineCommit, ChangeSources.Source source, DisjointMerger disjointMerger)
            throws GitException {
        String commit = source.change().commit();
        Optional<String> mergedTree =
                source.mergeBase().run().flatMap(base -> disjointMerger.tryMerge(tree, base, commit));
        if (mergedTree.isPresent()) {
            return TreeMerger.Merge.forTree(mergedTree.get());
        }
        disjointMerger.awaitWrites();
        return merger.mergeChange(tree, mainlineCommit, source.change());
    }
}
