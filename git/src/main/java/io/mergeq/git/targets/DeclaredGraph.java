package io.mergeq.git.targets;

import io.mergeq.git.Git;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/** The target graph of one commit, for estimating what the other commits of its history affect. Not thread-safe. */
public final class DeclaredGraph {
    private final GraphUnion graph;
    private final TreePaths treePaths;
    private final List<String> targets;

    /** Parses {@code text}, a targets file or the output of a target command. An error is a {@code ConfigException}. */
    public DeclaredGraph(String sourceName, String text, Git git, String commit) {
        this.treePaths = new TreePaths(git, commit);
        TargetGraph parsed = GraphParser.parseGraph(sourceName, text, treePaths);
        this.graph = new GraphUnion(List.of(parsed));
        this.targets = parsed.listNames();
    }

    /** Returns the names of all targets, sorted. */
    public List<String> getTargets() {
        return targets;
    }

    /** Returns whether a target has {@code path}, or the commit has it. */
    public boolean isKnownPath(String path) {
        return !findOwners(path).isEmpty() || treePaths.test(path);
    }

    /** Returns the targets that have {@code path}. A change of a path without any affects every target. */
    public Set<String> findOwners(String path) {
        return graph.findOwners(List.of(path));
    }

    /** Returns {@code names} and every target that depends on one of them, directly or not, sorted. */
    public List<String> findTransitiveDependents(Collection<String> names) {
        return graph.findTransitiveDependents(names).stream().sorted().toList();
    }
}
