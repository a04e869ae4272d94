package io.mergeq.git.targets;

import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Tests whether a tree has a file or directory. It lists the tree at the first test. Not thread-safe. */
final class TreePaths implements Predicate<String> {
    private final Git git;
    private final String tree;
    private final Set<String> testedPaths = new HashSet<>();
    private @Nullable Set<String> paths;

    TreePaths(Git git, String tree) {
        this.git = git;
        this.tree = tree;
    }

    @Override
    public boolean test(String path) {
        if (paths == null) {
            try {
                paths = new HashSet<>(git.runCommand("ls-tree", "-r", "-t", "-z", "--name-only", tree)
                        .splitFields());
            } catch (GitException e) {
                throw new UncheckedIOException(e.getMessage(), e);
            }
        }
        testedPaths.add(path);
        return paths.contains(path);
    }

    Set<String> getTestedPaths() {
        return Set.copyOf(testedPaths);
    }
}
