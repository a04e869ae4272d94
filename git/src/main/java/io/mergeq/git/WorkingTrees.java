package io.mergeq.git;

import java.util.stream.Collectors;

/** The steps that git omits when it resets a reused working tree. */
public final class WorkingTrees {
    private static final int MAX_DIFF_BYTES = 1 << 20;

    private WorkingTrees() {}

    /**
     * Removes the submodules of {@code tree} from the index of {@code git}. Git does not clean the directory of a submodule that is in the
     * index.
     */
    public static void untrackSubmodules(Git git, String tree) throws GitException {
        String paths = git.runCommand("ls-tree", "-r", "-d", "-z", tree).splitFields().stream()
                .filter(entry -> entry.startsWith("160000 "))
                .map(entry -> entry.substring(entry.indexOf('\t') + 1) + "\0")
                .collect(Collectors.joining());
        if (!paths.isEmpty()) {
            git.runWithInput(paths, "update-index", "--force-remove", "-z", "--stdin");
        }
    }

    /**
     * Returns whether a {@code .gitattributes} differs between the trees. Git does not rewrite an unchanged file whose attributes, such as
     * its line endings, have changed.
     *
     * @throws GitException also if the names of the differing files exceed {@link #MAX_DIFF_BYTES}
     */
    public static boolean changesAttributes(Git git, String oldTree, String newTree) throws GitException {
        return git
                .withOutputLimit(MAX_DIFF_BYTES)
                .runCommand("diff-tree", "-r", "-z", "--name-only", oldTree, newTree, "--")
                .splitFields()
                .stream()
                .anyMatch(path -> ("/" + path).endsWith("/.gitattributes"));
    }
}
