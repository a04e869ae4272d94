package io.mergeq.git.landing;

import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.ModifiedPaths;
import io.mergeq.git.SquashedMessage;
import io.mergeq.git.TreeMerger;
import io.mergeq.git.history.CommitReader;
import io.mergeq.git.submission.AcceptedBranch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Finds the undecided changes that are on the mainline: those that were pushed directly, or landed after a backup. */
record LandingRecognizer(Mirror mirror) {
    /**
     * Returns the elements of {@code changes} that a commit in {@code range} has landed or reaches, oldest first. {@code range} ends
     * with the mainline's tip.
     */
    List<LandingIntent.Member> findLandedChanges(String range, List<AcceptedBranch> changes) throws GitException {
        if (changes.isEmpty()) {
            return List.of();
        }
        Map<ChangeId, AcceptedBranch> changesById = Maps.uniqueIndex(changes, AcceptedBranch::getId);
        // Children precede their parents.
        Map<String, List<String>> parentsById = new LinkedHashMap<>();
        Map<String, String> directCommitParents = new LinkedHashMap<>();
        Map<ChangeId, String> landings = new HashMap<>();
        Set<String> mergedCommits = new HashSet<>();
        String ids =
                mirror.getGit().runCommand("rev-list", "--topo-order", range).output();
        new CommitReader(mirror.getGit()).readCommits(CommitReader.splitIds(ids), List.of("%H", "%P", "%B"), row -> {
            List<String> parents = Splitter.on(' ').omitEmptyStrings().splitToList(row.get(1));
            parentsById.put(row.get(0), parents);
            // The trailers of a commit that a landing has merged are a copy.
            ChangeId id = mergedCommits.contains(row.get(0)) ? null : SquashedMessage.findChangeId(row.get(2));
            if (id != null && parents.size() > 1) {
                mergedCommits.addAll(SquashedMessage.findListedCommits(row.get(2)));
            }
            if (id == null && parents.size() == 1) {
                directCommitParents.put(row.get(0), parents.get(0));
            }
            AcceptedBranch change = changesById.get(id);
            if (change != null && !parents.isEmpty() && isLanding(row.get(0), parents.get(0), row.get(2), change)) {
                landings.put(change.getId(), row.get(0));
            }
        });
        List<String> commits = Lists.reverse(List.copyOf(parentsById.keySet()));
        Map<String, String> mergesById = findFirstParentMerges(parentsById);
        if (!directCommitParents.isEmpty()) {
            List<AcceptedBranch> remainingChanges = changes.stream()
                    .filter(change -> !landings.containsKey(change.getId())
                            && !mergesById.containsKey(change.change().commit()))
                    .toList();
            Map<ChangeId, String> hostMerges = new HostMergeRecognizer(mirror)
                    .findMerges(commits.get(commits.size() - 1), directCommitParents, remainingChanges);
            addHostMerges(hostMerges, commits, changesById, landings);
        }
        Map<String, List<LandingIntent.Member>> membersByCommit = new HashMap<>();
        for (AcceptedBranch change : changes) {
            String head = change.change().commit();
            String landing = landings.getOrDefault(change.getId(), mergesById.get(head));
            if (landing != null
                    && (landings.containsKey(change.getId())
                            || !discardsChange(landing, parentsById.getOrDefault(landing, List.of()), change))) {
                // One merge can reach several changes of a stack.
                membersByCommit
                        .computeIfAbsent(landings.getOrDefault(change.getId(), head), unused -> new ArrayList<>())
                        .add(new LandingIntent.Member(change.getId(), landing));
            }
        }
        return commits.stream()
                .flatMap(commit -> membersByCommit.getOrDefault(commit, List.of()).stream())
                .toList();
    }

    /** Returns the commits that the trailers of the landings in {@code range} list. */
    Set<String> findListedCommits(String range) throws GitException {
        String ids = mirror.getGit()
                .runCommand("rev-list", "--grep=^" + SquashedMessage.COMMIT_PREFIX, range)
                .output();
        Set<String> commits = new HashSet<>();
        new CommitReader(mirror.getGit())
                .readCommits(
                        CommitReader.splitIds(ids),
                        List.of("%B"),
                        row -> commits.addAll(SquashedMessage.findListedCommits(row.get(0))));
        return commits;
    }

    /** Returns whether {@code commit} merges the head of {@code branch} without some of its edits, as {@code git merge -s ours} does. */
    private boolean discardsChange(String commit, List<String> parents, AcceptedBranch branch) throws GitException {
        if (parents.size() < 2 || commit.equals(branch.change().commit())) {
            return false;
        }
        String parent = parents.get(0);
        TreeMerger merger = new TreeMerger(mirror);
        TreeMerger.Merge merge = merger.mergeChange(mirror.readTreeId(parent), parent, branch.change());
        Set<String> paths = new HashSet<>(ModifiedPaths.listPaths(mirror.getGit(), parent, merge.tree()));
        paths.addAll(merge.conflictingPaths());
        if (paths.isEmpty() || Collections.disjoint(paths, ModifiedPaths.listPaths(mirror.getGit(), parent, commit))) {
            return !paths.isEmpty();
        }
        // The author has decided where git reported a conflict. A repeated merge proves nothing where the first was
        // taken as it was.
        merge.conflictingPaths().forEach(paths::remove);
        paths.retainAll(Set.copyOf(ModifiedPaths.listPaths(mirror.getGit(), merge.tree(), commit)));
        // A later commit of the merged branch may have undone edits too.
        if (paths.isEmpty()
                || !parents.contains(branch.change().commit())
                || merger.isAutomaticMerge(commit, parents)) {
            return false;
        }
        TreeMerger.Merge repetition = merger.mergeTrees(parent, commit, merge.tree());
        repetition.conflictingPaths().forEach(paths::remove);
        return !Collections.disjoint(paths, ModifiedPaths.listPaths(mirror.getGit(), commit, repetition.tree()));
    }

    /** Adds to {@code landings} those {@code hostMerges} that follow the landing of their stack parent. Any other is a cherry-pick. */
    private static void addHostMerges(
            Map<ChangeId, String> hostMerges,
            List<String> commits,
            Map<ChangeId, AcceptedBranch> changesById,
            Map<ChangeId, String> landings) {
        Set<String> earlierCommits = new HashSet<>();
        ListMultimap<String, ChangeId> idsByCommit =
                Multimaps.invertFrom(Multimaps.forMap(hostMerges), ArrayListMultimap.create());
        for (String commit : commits) {
            for (ChangeId id : idsByCommit.get(commit)) {
                AcceptedBranch parent = changesById.get(
                        Objects.requireNonNull(changesById.get(id)).spec().parent());
                if (parent == null
                        || earlierCommits.contains(landings.getOrDefault(
                                parent.getId(), parent.change().commit()))) {
                    landings.put(id, commit);
                }
            }
            earlierCommits.add(commit);
        }
    }

    /** Maps each commit to the oldest first-parent commit that reaches it. The first key of {@code parentsById} is the tip. */
    private static Map<String, String> findFirstParentMerges(Map<String, List<String>> parentsById) {
        List<String> firstParents = new ArrayList<>();
        for (String commit = Iterables.getFirst(parentsById.keySet(), "");
                parentsById.containsKey(commit);
                commit = Iterables.getFirst(parentsById.get(commit), "")) {
            firstParents.add(commit);
        }
        Map<String, String> merges = new HashMap<>();
        for (String merge : Lists.reverse(firstParents)) {
            Deque<String> worklist = new ArrayDeque<>(List.of(merge));
            while (!worklist.isEmpty()) {
                String commit = worklist.remove();
                List<String> parents = parentsById.get(commit);
                if (parents != null && merges.putIfAbsent(commit, merge) == null) {
                    worklist.addAll(parents);
                }
            }
        }
        return merges;
    }

    /** The list of a landing omits the commits that were pushed directly. After a revert, the head need not be listed. */
    static boolean listsChange(List<String> listedCommits, AcceptedBranch branch) {
        return listedCommits.contains(branch.change().commit())
                || Set.copyOf(listedCommits).equals(Set.copyOf(branch.analysis().ownCommits()));
    }

    /** Returns whether {@code commit}, whose {@code message} has the id of {@code branch}, is its landing. */
    private boolean isLanding(String commit, String parent, String message, AcceptedBranch branch) throws GitException {
        List<String> listedCommits = SquashedMessage.findListedCommits(message);
        if (!listedCommits.isEmpty()) {
            return listsChange(listedCommits, branch);
        }
        if (!mirror.tryFetchCommits(List.of(branch.change().commit()))) {
            return true;
        }
        // Release 0.4 listed no commits. Where it added reverted commits, only the second merge gives the same tree.
        String tree = mirror.readTreeId(commit);
        TreeMerger merger = new TreeMerger(mirror);
        return merger.mergeChange(mirror.readTreeId(parent), parent, branch.change())
                        .hasTree(tree)
                || merger.mergeChange(tree, commit, branch.change()).hasTree(tree);
    }
}
