package io.mergeq.git.targets;

import com.google.common.collect.Lists;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Decides whether the target command would print a known graph for another tree. In doubt, it says no. Thread-safe. */
record InputCheck(Git git, SymlinkReader symlinks, CommandProgram program) {
    private static final String ABSENT_MODE = "000000";
    private static final String DIRECTORY_MODE = "040000";
    private static final Set<String> PLAIN_MODES = Set.of(ABSENT_MODE, DIRECTORY_MODE, "100644", "100755");

    boolean hasSameInputs(CommandGraph known, String tree) throws GitException {
        GraphInputs inputs = known.inputs();
        if (inputs == null) {
            return false;
        }
        // A rename is listed as a deletion and an addition.
        List<String> fields = git.runCommand(
                        "diff-tree", "-r", "-t", "-z", "--no-renames", "--ignore-submodules=none", known.tree(), tree)
                .splitFields();
        List<String> editedPaths = new ArrayList<>();
        for (List<String> row : Lists.partition(fields, 2)) {
            String oldMode = row.get(0).substring(1, 7);
            String newMode = row.get(0).substring(8, 14);
            String path = row.get(1);
            boolean editsName = oldMode.equals(ABSENT_MODE) || newMode.equals(ABSENT_MODE);
            boolean isDirectory = oldMode.equals(DIRECTORY_MODE) || newMode.equals(DIRECTORY_MODE);
            if (isDirectory && !editsName) {
                continue;
            }
            // The other modes are those of symbolic links and submodules.
            if (!PLAIN_MODES.containsAll(List.of(oldMode, newMode))
                    || inputs.contents().matchesPath(path)
                    || (editsName
                            && (inputs.names().matchesPath(path)
                                    || known.requiredPaths().contains(path)))
                    || (!isDirectory && isImplicitInput(known.graph(), path))) {
                return false;
            }
            editedPaths.add(path);
        }
        // The command may have read such a path under the name of the link.
        Set<String> linkedPaths = symlinks.readLinks(tree).findLinkedPaths();
        return editedPaths.stream().noneMatch(path -> PathPatterns.containsAncestor(linkedPaths, path));
    }

    /** Anything may read a file without an owner. Attributes change what a checkout holds. */
    private boolean isImplicitInput(TargetGraph graph, String path) {
        return graph.findOwners(path).isEmpty()
                || program.mayIncludePath(path)
                || ("/" + path).endsWith("/.gitattributes");
    }
}
