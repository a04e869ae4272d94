package io.mergeq.git.history;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.ModifiedPaths;
import io.mergeq.git.ModifiedPaths.Diff;
import io.mergeq.git.TreeMerger;
import io.mergeq.git.history.CommitGraph.Commit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the reverts of a commit. A revert descends from the commit, names it or modifies the same paths, and has the tree that
 * {@code git revert} gives. Anything else is an edit. Not thread-safe.
 */
final class RevertFinder {
    private final Mirror mirror;
    private final TreeMerger merger;
    private final CommitGraph graph;
    private final Map<Commit, List<Revert>> revertsByCommit = new HashMap<>();
    private final Map<Diff, String> pathDigests = new HashMap<>();
    private final Map<Diff, Optional<LineChanges>> lineChanges = new HashMap<>();

    /** A {@code commit} that is not {@code exact} names the reverted commit, but has another tree. */
    record Revert(Commit commit, Diff diff, boolean exact) {}

    RevertFinder(Mirror mirror, CommitGraph graph) {
        this.mirror = mirror;
        this.merger = new TreeMerger(mirror);
        this.graph = graph;
    }

    /** Returns the reverts of {@code reverted} in the whole graph, oldest first. */
    List<Revert> findReverts(Commit reverted) throws GitException {
        List<Revert> reverts = revertsByCommit.get(reverted);
        if (reverts == null) {
            reverts = reverted.parents().isEmpty() ? List.of() : searchDescendants(reverted);
            revertsByCommit.put(reverted, reverts);
        }
        return reverts;
    }

    private List<Revert> searchDescendants(Commit reverted) throws GitException {
        Map<Diff, Commit> candidates = graph.findLaterDiffs(reverted);
        Diff revertedDiff = new Diff(reverted.parents().get(0), reverted.id());
        readPathDigests(revertedDiff, candidates.keySet());
        candidates
                .entrySet()
                .removeIf(entry -> !entry.getValue().namedReverts().contains(reverted.id())
                        && !Objects.equals(pathDigests.get(entry.getKey()), pathDigests.get(revertedDiff)));
        readLineChanges(revertedDiff, candidates.keySet());
        List<Revert> reverts = new ArrayList<>();
        for (Map.Entry<Diff, Commit> entry : candidates.entrySet()) {
            Diff diff = entry.getKey();
            Commit commit = entry.getValue();
            if (commit.namedReverts().contains(reverted.id())) {
                boolean exact = isExactRevert(diff, readNamedDiffs(commit.namedReverts(), diff.base()))
                        || isExactRevert(diff, List.of(revertedDiff));
                reverts.add(new Revert(commit, diff, exact));
            } else if (mayRevert(diff, revertedDiff) && isExactRevert(diff, List.of(revertedDiff))) {
                reverts.add(new Revert(commit, diff, true));
            }
        }
        return reverts;
    }

    /** Avoids a merge for each later edit of the same files. */
    private boolean mayRevert(Diff diff, Diff revertedDiff) {
        Optional<LineChanges> reverted = lineChanges.getOrDefault(revertedDiff, Optional.empty());
        return lineChanges
                .getOrDefault(diff, Optional.empty())
                .flatMap(lines -> reverted.map(lines::mayRevert))
                .orElse(true);
    }

    /** Returns the diffs of the elements of {@code ids} that {@code parent} reaches, newest first. They may precede the graph. */
    private List<Diff> readNamedDiffs(List<String> ids, String parent) throws GitException {
        Git git = mirror.getGit();
        List<String> arguments = new ArrayList<>(List.of("rev-list", "--ignore-missing", "--no-walk", "--parents"));
        arguments.addAll(ids);
        Map<Diff, Integer> distances = new LinkedHashMap<>();
        for (String line : git.runUnchecked("", arguments)
                .requireSuccess()
                .output()
                .lines()
                .toList()) {
            List<String> fields = Splitter.on(' ').splitToList(line);
            String id = fields.get(0);
            if (fields.size() > 1 && mirror.isAncestor(id, parent)) {
                String count = git.runCommand("rev-list", "--count", id + ".." + parent)
                        .getFirstLine();
                distances.put(new Diff(fields.get(1), id), Integer.parseInt(count));
            }
        }
        return distances.entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns whether {@code diff} is the result of reverting {@code revertedDiffs} in order. */
    private boolean isExactRevert(Diff diff, List<Diff> revertedDiffs) throws GitException {
        String parentTree = mirror.readTreeId(diff.base());
        String tree = parentTree;
        for (Diff reverted : revertedDiffs) {
            TreeMerger.Merge merge = merger.mergeTrees(reverted.commit(), tree, reverted.base());
            if (!merge.clean()) {
                return false;
            }
            tree = merge.tree();
        }
        return !tree.equals(parentTree) && tree.equals(mirror.readTreeId(diff.commit()));
    }

    private void readPathDigests(Diff revertedDiff, Set<Diff> candidates) throws GitException {
        for (List<Diff> diffs : listUnreadDiffs(revertedDiff, candidates, pathDigests.keySet())) {
            List<Set<String>> paths = ModifiedPaths.readPaths(mirror.getGit(), diffs);
            for (int index = 0; index < diffs.size(); index++) {
                pathDigests.put(diffs.get(index), ModifiedPaths.computeDigest(paths.get(index)));
            }
        }
    }

    private void readLineChanges(Diff revertedDiff, Set<Diff> candidates) throws GitException {
        for (List<Diff> diffs : listUnreadDiffs(revertedDiff, candidates, lineChanges.keySet())) {
            List<LineChanges> changes = LineChanges.readChanges(mirror.getGit(), diffs);
            for (int index = 0; index < diffs.size(); index++) {
                lineChanges.put(
                        diffs.get(index), changes.isEmpty() ? Optional.empty() : Optional.of(changes.get(index)));
            }
        }
    }

    /** Returns the input of each command. Without {@code candidates}, nothing needs to be compared. */
    private static List<List<Diff>> listUnreadDiffs(Diff revertedDiff, Set<Diff> candidates, Set<Diff> readDiffs) {
        return Lists.partition(
                Stream.concat(Stream.of(revertedDiff), candidates.stream())
                        .filter(diff -> !candidates.isEmpty() && !readDiffs.contains(diff))
                        .toList(),
                LineChanges.MAX_DIFFS_PER_COMMAND);
    }
}
