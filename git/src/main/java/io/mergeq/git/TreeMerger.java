package io.mergeq.git;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/** Merges commits and trees, with the result that {@code git merge} has in a checkout of the first side. */
public final class TreeMerger {
    /** The exit statuses after SIGABRT and SIGSEGV. Git 2.39 fails an assertion on some combinations of renames. */
    private static final Set<Integer> CRASH_STATUSES = Set.of(134, 139);

    private final Mirror mirror;

    /**
     * A merged tree. It holds conflict markers unless {@code clean} is true.
     *
     * @param error why git produced no result, in which case {@code tree} is the first side; empty otherwise
     */
    public record Merge(String tree, boolean clean, List<String> conflictingPaths, String error) {
        static Merge forTree(String tree) {
            return new Merge(tree, true, List.of(), "");
        }

        /** Returns whether the merge is clean and gives {@code expectedTree}. */
        public boolean hasTree(String expectedTree) {
            return clean && tree.equals(expectedTree);
        }

        /** Describes a merge that is not clean. */
        public String describeFailure() {
            if (!error.isEmpty()) {
                return error;
            }
            return "merge conflict"
                    + (conflictingPaths.isEmpty() ? "" : " in " + ModifiedPaths.formatPaths(conflictingPaths));
        }
    }

    public TreeMerger(Mirror mirror) {
        this.mirror = mirror;
    }

    /** Merges the own diff of {@code change} into {@code tree}, which has the content of {@code mainlineCommit} or later content. */
    public Merge mergeChange(String tree, String mainlineCommit, GitChange change) throws GitException {
        List<ComputedBase.Step> steps = change.computedBase().merges();
        if (steps.isEmpty()) {
            return mergeCommit(tree, change.listMergeAncestors(mainlineCommit), change.commit());
        }
        String base = computeBaseTree(change);
        return base.equals(steps.get(steps.size() - 1).result())
                ? mergeTrees(base, tree, change.commit())
                : new Merge(
                        tree,
                        false,
                        List.of(),
                        "this version of git computes another base than the one at its submission; rebase it and submit it again");
    }

    /** Returns the tree from which the own diff of {@code change} leads to its commit. */
    public String computeBaseTree(GitChange change) throws GitException {
        List<String> commits = change.baseCommits();
        String tree = mirror.readTreeId(commits.get(0));
        for (ComputedBase.Step step : change.computedBase().merges()) {
            tree = mergeTrees(step.base(), step.ours(), step.theirs()).tree();
            if (!tree.equals(step.result())) {
                break;
            }
        }
        // Git merges base commits that conflict, and all those of release 0.4 and earlier.
        for (int index = 1; change.computedBase().merges().isEmpty() && index < commits.size(); index++) {
            tree = mergeCommit(tree, commits.subList(0, index), commits.get(index))
                    .tree();
        }
        return tree;
    }

    /** Merges with exactly one base, whatever the history. Each argument is a commit or a tree. */
    public Merge mergeTrees(String base, String ours, String theirs) throws GitException {
        List<String> trees = mirror.getGit()
                .runCommand("rev-parse", base + "^{tree}", ours + "^{tree}", theirs + "^{tree}")
                .output()
                .lines()
                .toList();
        if (Set.copyOf(trees).size() < trees.size()) {
            return Merge.forTree(trees.get(trees.get(0).equals(trees.get(1)) ? 2 : 1));
        }
        CommitWriter writer = new CommitWriter(mirror);
        List<String> root =
                List.of(writer.writeInternalCommit(trees.get(0), List.of(), ChangeApplier.TRIAL_TIME_S, ""));
        return mergeCommit(
                trees.get(1), root, writer.writeInternalCommit(trees.get(2), root, ChangeApplier.TRIAL_TIME_S, ""));
    }

    /** Returns whether the merge {@code commit} has no edits besides those of its {@code parents}. */
    public boolean isAutomaticMerge(String commit, List<String> parents) throws GitException {
        return parents.size() == 2
                && mergeCommit(mirror.readTreeId(parents.get(0)), parents.subList(0, 1), parents.get(1))
                        .hasTree(mirror.readTreeId(commit));
    }

    /** Returns the elements of {@code paths} that have the attribute {@code merge=union} in {@code commit}. */
    public List<String> findUnionPaths(String commit, Collection<String> paths) throws GitException {
        MergeAttributes attributes = MergeAttributes.findAttributes(mirror, commit, List.copyOf(paths));
        if (attributes.isEmpty()) {
            return List.of();
        }
        List<String> fields = attributes
                .runCommand(String.join("\0", paths) + "\0", List.of("check-attr", "--stdin", "-z", "merge"))
                .requireSuccess()
                .splitFields();
        // Each row has a path, the attribute and its value.
        return Lists.partition(fields, 3).stream()
                .filter(row -> row.get(2).equals("union"))
                .map(row -> row.get(0))
                .toList();
    }

    /** Merges {@code commit} into {@code tree}, which counts as a descendant of {@code ancestors}. */
    public Merge mergeCommit(String tree, List<String> ancestors, String commit) throws GitException {
        // Git 2.39 has no --merge-base. A commit of the tree whose parents are the bases has the same effect.
        String treeCommit =
                new CommitWriter(mirror).writeInternalCommit(tree, ancestors, ChangeApplier.TRIAL_TIME_S, "");
        List<String> arguments = List.of(
                "merge-tree",
                "--write-tree",
                "-z",
                "--name-only",
                "--messages",
                "--allow-unrelated-histories",
                treeCommit,
                commit);
        GitResult result = mirror.getGit().runUnchecked("", arguments);
        if (hasMergeOutput(result)) {
            MergeAttributes attributes = MergeAttributes.findAttributes(mirror, tree, listMessagePaths(result));
            result = attributes.isEmpty() ? result : attributes.runCommand("", arguments);
        }
        if (!hasMergeOutput(result)) {
            return new Merge(
                    tree, false, List.of(), result.toException().getMessage() + "; rebase it and submit it again");
        }
        List<String> fields = result.splitFields();
        return new Merge(fields.get(0), result.exitStatus() == 0, fields.subList(1, fields.indexOf("")), "");
    }

    /** Returns false after a crash, which the merged trees cause. Any other error may be temporary, and throws. */
    private static boolean hasMergeOutput(GitResult result) throws GitException {
        if (CRASH_STATUSES.contains(result.exitStatus())) {
            return false;
        }
        if (result.exitStatus() > 1 || result.output().isEmpty()) {
            throw result.toException();
        }
        return true;
    }

    /**
     * Returns a superset of the files whose content was merged. Each message has the fields path count, paths, type and
     * text. Advice about submodules can follow the last one.
     */
    private static List<String> listMessagePaths(GitResult result) {
        List<String> fields = result.splitFields();
        List<String> paths = new ArrayList<>();
        for (int index = fields.indexOf("") + 1; index < fields.size(); ) {
            int pathCount = Integer.parseInt(fields.get(index));
            paths.addAll(fields.subList(index + 1, index + 1 + pathCount));
            index += pathCount + 3;
        }
        return paths;
    }
}
