package io.mergeq.git;

import java.util.ArrayList;
import java.util.List;

/** Merges a commit into a tree, with the result that {@code git merge} has in a checkout of that tree. */
final class TreeMerger {
    private final Mirror mirror;

    /** A merged tree. It holds conflict markers unless {@code clean} is true. */
    record Merge(String tree, boolean clean, List<String> conflictingPaths) {}

    TreeMerger(Mirror mirror) {
        this.mirror = mirror;
    }

    /** Merges {@code commit} into {@code tree}, which counts as a descendant of {@code ancestors}. */
    Merge mergeCommit(String tree, List<String> ancestors, String commit) throws GitException {
        // Git 2.39 has no --merge-base. A commit of the tree whose parents are the bases has the same effect.
        String treeCommit =
                new CommitWriter(mirror).writeInternalCommit(tree, ancestors, ChangeApplier.TRIAL_TIME_S, "");
        List<String> arguments =
                List.of("merge-tree", "--write-tree", "-z", "--name-only", "--messages", treeCommit, commit);
        GitResult result = requireMergeOutput(mirror.getGit().runUnchecked("", arguments));
        MergeAttributes attributes = MergeAttributes.findAttributes(mirror, tree, listMessagePaths(result));
        if (!attributes.isEmpty()) {
            result = requireMergeOutput(attributes.runCommand(arguments));
        }
        List<String> fields = result.splitFields();
        return new Merge(fields.get(0), result.exitStatus() == 0, fields.subList(1, fields.indexOf("")));
    }

    private static GitResult requireMergeOutput(GitResult result) throws GitException {
        if (result.exitStatus() > 1 || result.output().isEmpty()) {
            throw result.toException();
        }
        return result;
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
