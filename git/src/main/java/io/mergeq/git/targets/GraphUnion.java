package io.mergeq.git.targets;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;

/** A view of several graphs as one, which copies none of them. */
record GraphUnion(List<TargetGraph> graphs) {
    Set<String> findOwners(Collection<String> paths) {
        Set<String> owners = new TreeSet<>();
        graphs.forEach(graph -> paths.forEach(path -> owners.addAll(graph.findOwners(path))));
        // A target may list paths inside a submodule, of which a diff names only the root.
        graphs.forEach(graph -> paths.forEach(path -> owners.addAll(graph.findOwnersInside(path))));
        return owners;
    }

    /** Returns {@code names} and every target that depends on one of them, directly or not. */
    Set<String> findTransitiveDependents(Collection<String> names) {
        return findReachable(names, TargetGraph::getDependents);
    }

    /** Returns {@code names} and every target that one of them depends on, directly or not. */
    Set<String> findTransitiveDependencies(Collection<String> names) {
        return findReachable(names, TargetGraph::getDependencies);
    }

    private Set<String> findReachable(Collection<String> names, BiFunction<TargetGraph, String, Set<String>> edges) {
        Set<String> reached = new HashSet<>(names);
        Deque<String> worklist = new ArrayDeque<>(reached);
        for (String name = worklist.poll(); name != null; name = worklist.poll()) {
            for (TargetGraph graph : graphs) {
                for (String neighbor : edges.apply(graph, name)) {
                    if (reached.add(neighbor)) {
                        worklist.add(neighbor);
                    }
                }
            }
        }
        return reached;
    }
}
