package io.mergeq.git.targets;

import com.google.common.collect.ImmutableSortedSet;
import java.util.List;

/**
 * A node of the build graph.
 *
 * @param paths the files and directories that the target reads, relative to the repository's root, which is {@code ""}
 * @param dependencies the names of the targets that it depends on directly
 */
public record Target(String name, List<String> paths, List<String> dependencies) {
    public Target {
        paths = List.copyOf(ImmutableSortedSet.copyOf(paths));
        dependencies = List.copyOf(ImmutableSortedSet.copyOf(dependencies));
    }

    int countInputs() {
        return paths.size() + dependencies.size();
    }
}
