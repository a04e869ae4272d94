package io.mergeq.git.history;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.Verdict;
import io.mergeq.git.GitChange;
import io.mergeq.git.GitChangeProto;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.ModifiedPaths;
import io.mergeq.git.ModifiedPaths.Diff;
import io.mergeq.git.TreeMerger;
import io.mergeq.git.history.CommitGraph.Commit;
import io.mergeq.git.history.CommitGraph.CommitSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which commits of a branch have landed. A <i>landing</i> is a mainline commit with a change id. Its trailers list the
 * commits that it holds, and these have landed unless it is reverted. Not thread-safe.
 */
public final class LandedCommits {
    /** Bounds the search for the commits of a landing of which there is no record. */
    private static final int MAX_TRIAL_MERGES = 50;

    private final Mirror mirror;
    private final CommitGraph graph;
    private final CommitSet mainline;
    private final ChangeLookup history;
    private final RevertFinder reverts;
    private final ReapplicationFinder reapplications;
    private final Map<String, List<String>> commitsByLanding = new HashMap<>();
    private final Map<Commit, List<FileChange>> changesByCommit = new HashMap<>();
    private final ListMultimap<String, String> commitsByHostMerge = ArrayListMultimap.create();

    /** The landings without a record, each with a commit of a branch that has the same author and time. */
    private final Map<Commit, Commit> unknownLandings = new LinkedHashMap<>();

    /**
     * Whether a commit is exactly reverted.
     *
     * @param lastCommit the last one in its chain of reverts, or that commit itself
     * @param doubt describes a commit of that chain that is not the exact revert which its message claims
     */
    record RevertState(
            boolean reverted, Commit lastCommit, @Nullable String doubt) {}

    /** Finds a final change. */
    public interface ChangeLookup {
        @Nullable
        FinalChange findChange(ChangeId id);
    }

    /**
     * The state of a branch on the mainline commit {@code tip}.
     *
     * @param mainline the ancestors of that commit
     * @param landings maps each landing, also a reverted one, to the commits of the branch that it holds; oldest first
     * @param mergedLandings maps landings, or the reverts of their reverts, to their commits that the branch merged with them while they
     *     were not reverted. Git takes the two for one edit, so merging a later revert removes the content of these commits from the branch
     */
    public record Branch(
            String head,
            String tip,
            CommitSet mainline,
            CommitSet unlanded,
            Map<Commit, CommitSet> landings,
            Map<Commit, CommitSet> mergedLandings) {
        /**
         * Returns the unlanded commits without those that a force-push removed. A commit below another change was on the mainline at
         * that change's submission, unless a change holds it.
         *
         * @param pendingCommits the own commits of pending changes
         */
        public CommitSet omitRemovedCommits(CommitSet pendingCommits) {
            CommitSet held = landings.values().stream().reduce(pendingCommits, CommitSet::plus);
            return unlanded.minus(held.addAncestors().minus(held));
        }
    }

    /** Reads the history of {@code tips} and of {@code mainlineCommit}. {@code history} serves landings that list no commits. */
    public LandedCommits(
            Mirror mirror,
            String mainlineCommit,
            Collection<String> tips,
            ChangeLookup history,
            GraphBudget.Reservation reservation)
            throws GitException {
        this.mirror = mirror;
        this.graph = CommitGraph.readGraph(mirror.getGit(), mainlineCommit, tips, reservation);
        this.mainline = graph.findAncestors(mainlineCommit);
        this.history = history;
        this.reverts = new RevertFinder(mirror, graph);
        this.reapplications = new ReapplicationFinder(mirror);
    }

    public CommitGraph getGraph() {
        return graph;
    }

    /** Makes {@code commit} a landing of {@code commits}, unless it has a change id. A code host's squash has none. */
    public void addLanding(String commit, List<String> commits) {
        commitsByHostMerge.putAll(commit, commits);
    }

    /** Classifies the commits that {@code head} reaches, and that neither {@code tip} nor {@code excludedTips} do. */
    public Branch classifyCommits(String head, String tip, List<String> excludedTips) throws GitException {
        CommitSet tipAncestors = graph.findAncestors(tip);
        CommitSet headAncestors = graph.findAncestors(head);
        CommitSet commits = headAncestors
                .minus(tipAncestors)
                .minus(graph.selectCommits(excludedTips).addAncestors());
        Map<Commit, CommitSet> landings = new LinkedHashMap<>();
        for (Commit commit : tipAncestors) {
            List<String> listed = listCommits(commit);
            if (commits.containsAny(listed)) {
                landings.put(commit, graph.selectCommits(listed).intersect(commits));
            }
        }
        CommitSet unlanded = commits;
        Map<Commit, CommitSet> mergedLandings = new HashMap<>();
        for (Map.Entry<Commit, CommitSet> entry : Lists.reverse(List.copyOf(landings.entrySet()))) {
            Commit landing = entry.getKey();
            if (headAncestors.contains(landing.id())) {
                Map<Commit, CommitSet> merged = findMergedCommits(landing, entry.getValue(), commits, tipAncestors);
                merged.forEach((commit, listed) -> mergedLandings.merge(commit, listed, CommitSet::plus));
                unlanded = merged.values().stream().reduce(unlanded, CommitSet::minus);
            }
            if (!unlanded.intersect(entry.getValue()).isEmpty()
                    && !findRevertState(landing, tipAncestors, commits).reverted()) {
                unlanded = unlanded.minus(entry.getValue());
            }
        }
        return new Branch(head, tip, tipAncestors, unlanded, landings, mergedLandings);
    }

    /**
     * Returns the {@code listed} commits that one of {@code branchCommits} reaches together with {@code landing}, unreverted. The key
     * is the commit that last added their content.
     */
    private Map<Commit, CommitSet> findMergedCommits(
            Commit landing, CommitSet listed, CommitSet branchCommits, CommitSet tipAncestors) throws GitException {
        Map<Commit, CommitSet> merged = new HashMap<>();
        for (Commit commit :
                graph.selectCommits(List.of(landing.id())).addDescendants().intersect(branchCommits)) {
            if (commit.parents().size() > 1 && !listed.equals(merged.get(landing))) {
                CommitSet ancestors = graph.findAncestors(commit.id());
                RevertState state = findRevertState(landing, ancestors.intersect(tipAncestors), branchCommits);
                if (!state.reverted()) {
                    merged.merge(state.lastCommit(), listed.intersect(ancestors), CommitSet::plus);
                }
            }
        }
        return merged;
    }

    /**
     * Returns the landings of commits of {@code branch} that would not land again with it, oldest first. A merge commit counts unless
     * the branch has it, because the branch is then like any other that has left the mainline later.
     */
    List<Commit> listInheritedLandings(Branch branch) {
        CommitSet headAncestors = graph.findAncestors(branch.head());
        CommitSet allCommits = graph.getCommits();
        CommitSet remainingCommits = headAncestors.minus(branch.unlanded());
        boolean isOnMainline = headAncestors.minus(branch.mainline()).isEmpty();
        List<Commit> landings = new ArrayList<>();
        for (Commit commit : Lists.reverse(branch.mainline().stream().toList())) {
            CommitSet listed = branch.landings().get(commit);
            if (listed != null) {
                // Only the latest landing of a commit counts.
                if (!listed.intersect(remainingCommits).isEmpty()) {
                    landings.add(commit);
                }
                remainingCommits = remainingCommits.minus(listed);
            } else if (commit.change() != null
                    && commit.isMerge()
                    && !isOnMainline
                    && !headAncestors.contains(commit.id())
                    // A commit outside the graph precedes the branch's fork point.
                    && Stream.concat(
                                    commit.listedCommits().stream(),
                                    Stream.of(commit.parents().get(1)))
                            .anyMatch(id -> headAncestors.contains(id) || !allCommits.contains(id))) {
                landings.add(commit);
            }
        }
        return Lists.reverse(landings);
    }

    /**
     * Throws if {@code ownCommits} of the branch of {@code repair} were reverted, and another commit has applied some of their edits again. The
     * history does not tell whether that commit replaces them, and omits the other edits on purpose. It also runs the {@link AmendedCommitCheck}.
     */
    public void requireNoReapplication(BranchRepair repair, CommitSet ownCommits) throws GitException {
        Branch branch = repair.branch();
        CommitSet branchCommits = graph.findAncestors(branch.head()).minus(branch.mainline());
        for (Map.Entry<Commit, CommitSet> entry : branch.landings().entrySet()) {
            Commit landing = entry.getKey();
            CommitSet listed = entry.getValue().intersect(ownCommits);
            if (listed.isEmpty()) {
                continue;
            }
            RevertState state = findRevertState(landing, branch.mainline(), branchCommits);
            Map<Diff, Commit> candidates = Maps.filterValues(
                    graph.findLaterDiffs(state.lastCommit()),
                    commit -> state.reverted() && branch.mainline().contains(commit.id()));
            for (Commit commit : reapplications.findReapplications(landing, listed, candidates)) {
                if (!branch.landings().containsKey(commit)
                        && !findRevertState(commit, branch.mainline(), branchCommits)
                                .reverted()) {
                    throw repair.createRefusal(
                            "contains the reverted commit "
                                    + listed.listIds().get(0) + ", some of whose edits commit " + commit.id()
                                    + " has applied again (" + formatPaths(landing) + ")",
                            listed);
                }
            }
        }
        new AmendedCommitCheck(this, repair).requireNoAmendedCommits(ownCommits);
    }

    /** A restored queue marks change {@code id} as landed without a build, or fails its repeated submission. */
    public boolean isRecordedPush(ChangeId id) {
        FinalChange change = history.findChange(id);
        return change != null
                && change.outcome().verdict() instanceof Verdict.Landed landed
                && !landed.build().equals(BuildId.UNKNOWN);
    }

    /** Throws if one of the unlanded {@code ownCommits} of the branch of {@code repair} was in a landing of which the queue has no record. */
    void requireRecordedLandings(BranchRepair repair, CommitSet ownCommits) throws GitException {
        for (Map.Entry<Commit, CommitSet> entry : repair.branch().landings().entrySet()) {
            Commit landing = entry.getKey();
            CommitSet listed = entry.getValue().intersect(ownCommits);
            if (!listed.isEmpty() && landing.change() != null && !isRecordedPush(landing.change())) {
                throw repair.createRefusal(
                        "contains the reverted commit " + listed.listIds().get(0) + ", which landed in commit "
                                + landing.id() + " as change " + landing.change()
                                + ", and the queue has no record of that push",
                        listed);
            }
        }
    }

    /** Returns the commit that has last reverted {@code landing} of {@code branch}, unless that was undone. */
    public Optional<Commit> findRevert(Branch branch, Commit landing) throws GitException {
        RevertState state = findRevertState(branch, landing);
        return state.reverted() ? Optional.of(state.lastCommit()) : Optional.empty();
    }

    RevertState findRevertState(Branch branch, Commit landing) throws GitException {
        return findRevertState(
                landing, branch.mainline(), graph.findAncestors(branch.head()).minus(branch.mainline()));
    }

    /** Returns the files in which each of {@code commits} differs from its first parent. The changes of a stack share them. */
    Map<Commit, List<FileChange>> readChanges(List<Commit> commits) throws GitException {
        List<Commit> unread = commits.stream()
                .filter(commit -> !changesByCommit.containsKey(commit))
                .toList();
        if (!unread.isEmpty()) {
            List<List<FileChange>> changes = FileChange.readChanges(
                    mirror.getGit(),
                    Lists.transform(unread, commit -> new Diff(commit.parents().get(0), commit.id())));
            for (int index = 0; index < unread.size(); index++) {
                changesByCommit.put(unread.get(index), changes.get(index));
            }
        }
        return Maps.toMap(commits, commit -> changesByCommit.getOrDefault(commit, List.of()));
    }

    private String formatPaths(Commit commit) throws GitException {
        return ModifiedPaths.formatPaths(
                ModifiedPaths.listPaths(mirror.getGit(), commit.parents().get(0), commit.id()));
    }

    /** Throws if a landing without a record may hold one of {@code ownCommits}, and is not one of {@code pendingIds}. */
    public void requireKnownLandings(BranchRepair repair, CommitSet ownCommits, Set<ChangeId> pendingIds)
            throws GitException {
        for (Map.Entry<Commit, Commit> entry : unknownLandings.entrySet()) {
            Commit landing = entry.getKey();
            Commit commit = entry.getValue();
            if (ownCommits.contains(commit.id()) && !pendingIds.contains(landing.change())) {
                throw repair.createRefusal("contains commit " + commit.id() + ", which may have landed in commit "
                        + landing.id() + ", but the queue has no record of change " + landing.change());
            }
        }
    }

    /**
     * Finds whether {@code visible} has a revert of {@code commit} that is not itself reverted. A landing of some of {@code
     * branchCommits} is no revert, because the branch has that edit too.
     */
    private RevertState findRevertState(Commit commit, CommitSet visible, CommitSet branchCommits) throws GitException {
        return findRevertState(commit, null, visible, branchCommits, new HashMap<>());
    }

    /** {@code removal} is the diff of {@code commit} if that removes content. Its revert often includes a fix, so it may be inexact. */
    private RevertState findRevertState(
            Commit commit,
            @Nullable Diff removal,
            CommitSet visible,
            CommitSet branchCommits,
            Map<String, RevertState> statesByRevert)
            throws GitException {
        Commit lastCommit = commit;
        String doubt = null;
        for (RevertFinder.Revert revert : reverts.findReverts(commit)) {
            String id = revert.commit().id();
            if (!visible.contains(id) || branchCommits.containsAny(listCommits(revert.commit()))) {
                continue;
            }
            RevertState state = statesByRevert.get(id);
            if (state == null) {
                state = findRevertState(
                        revert.commit(),
                        removal == null ? revert.diff() : null,
                        visible,
                        graph.selectCommits(List.of()),
                        statesByRevert);
                statesByRevert.put(id, state);
            }
            if (state.reverted()) {
                lastCommit = state.lastCommit();
                doubt = doubt == null ? state.doubt() : doubt;
                continue;
            }
            boolean isComplete =
                    revert.exact() || (removal != null && reapplications.restoresAllEdits(removal, revert.diff()));
            String claim =
                    "commit " + id + " names commit " + commit.id() + " as reverted, but is not its exact revert";
            if (isComplete || removal != null) {
                return new RevertState(true, state.lastCommit(), isComplete ? state.doubt() : claim);
            }
            doubt = claim;
        }
        return new RevertState(false, lastCommit, doubt);
    }

    /** Returns the commits that {@code commit} has landed. */
    private List<String> listCommits(Commit commit) throws GitException {
        ChangeId id = commit.change();
        if (id == null || commit.parents().isEmpty()) {
            return commitsByHostMerge.get(commit.id());
        }
        List<String> commits =
                commit.listedCommits().isEmpty() ? commitsByLanding.get(commit.id()) : commit.listedCommits();
        if (commits == null) {
            FinalChange change = history.findChange(id);
            commits = change != null && change.outcome().isLanded()
                    ? listRecordedCommits(commit, GitChange.parsePayload(change.payload()))
                    : inferCommits(commit);
            commitsByLanding.put(commit.id(), commits);
        }
        return commits;
    }

    /** Releases 0.3 and 0.4 also landed the squashed bases of {@code change} that were reverted at the time. */
    private List<String> listRecordedCommits(Commit landing, GitChangeProto.GitChange change) throws GitException {
        List<String> commits = new ArrayList<>(change.getAnalysis().getOwnCommitsList());
        CommitSet bases = graph.selectCommits(Stream.concat(
                        change.getSquashedBasesList().stream().map(GitChangeProto.SquashedBase::getCommit),
                        change.getStackParent().getBaseCommitsList().stream())
                .toList());
        for (Commit base : bases) {
            commits.addAll(classifyCommits(base.id(), landing.parents().get(0), List.of())
                    .unlanded()
                    .listIds());
        }
        return commits;
    }

    /**
     * Searches the branches for commits whose merge onto the parent of {@code landing} gives its tree. A landing has the author
     * and time of its first commit.
     */
    private List<String> inferCommits(Commit landing) throws GitException {
        String parent = landing.parents().get(0);
        CommitSet branchCommits = graph.getCommits().minus(mainline);
        List<Commit> firstCommits = branchCommits.stream()
                .filter(commit ->
                        commit.parents().size() == 1 && commit.author().equals(landing.author()))
                .toList();
        if (landing.parents().size() > 1 || firstCommits.isEmpty()) {
            return List.of();
        }
        TreeMerger merger = new TreeMerger(mirror);
        String parentTree = mirror.readTreeId(parent);
        String tree = mirror.readTreeId(landing.id());
        int mergeCount = 0;
        for (Commit first : Lists.reverse(firstCommits)) {
            List<String> bases = List.of(parent, first.parents().get(0));
            for (Commit last :
                    graph.selectCommits(List.of(first.id())).addDescendants().intersect(branchCommits)) {
                if (++mergeCount <= MAX_TRIAL_MERGES
                        && merger.mergeCommit(parentTree, bases, last.id()).hasTree(tree)) {
                    return graph.findAncestors(last.id())
                            .minus(graph.selectCommits(bases).addAncestors())
                            .listIds();
                }
            }
        }
        unknownLandings.put(landing, firstCommits.get(0));
        return List.of();
    }
}
