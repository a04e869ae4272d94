package io.mergeq.git.targets;

import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** An immutable index of targets. Several definitions of one name count as their union. */
final class TargetGraph {
    static final TargetGraph EMPTY = new TargetGraph(List.of());

    private final Set<Target> targets;
    private final PathIndex pathIndex;
    private final Map<String, Set<String>> dependencies = new HashMap<>();
    private final Map<String, Set<String>> dependents = new HashMap<>();

    TargetGraph(Collection<Target> targets) {
        this.targets = new LinkedHashSet<>(targets);
        this.pathIndex = new PathIndex(targets);
        for (Target target : targets) {
            for (String dependency : target.dependencies()) {
                addEntry(dependencies, target.name(), dependency);
                addEntry(dependents, dependency, target.name());
            }
        }
    }

    boolean isEmpty() {
        return targets.isEmpty();
    }

    List<String> listNames() {
        return targets.stream().map(Target::name).distinct().sorted().toList();
    }

    Set<String> getDependencies(String name) {
        return dependencies.getOrDefault(name, Set.of());
    }

    Set<String> getDependents(String name) {
        return dependents.getOrDefault(name, Set.of());
    }

    /** Returns the targets that list {@code path} or a directory that contains it. */
    Set<String> findOwners(String path) {
        return pathIndex.findOwners(path);
    }

    /** Returns the targets that list a path inside {@code directory}. */
    Set<String> findOwnersInside(String directory) {
        return pathIndex.findOwnersInside(directory);
    }

    /** Returns the definitions of this graph that {@code other} lacks or defines differently. */
    List<Target> findDifferentTargets(TargetGraph other) {
        return other == this ? List.of() : List.copyOf(Sets.difference(targets, other.targets));
    }

    /**
     * Returns the inputs of {@code target} that this graph lacks. A new path also counts as a dependency on its owners in
     * this graph, because a change that was analyzed on this graph is known only by those owners.
     */
    Target findNewInputs(Target target) {
        String name = target.name();
        List<String> newPaths = target.paths().stream()
                .filter(path -> !findOwners(path).contains(name))
                .toList();
        Set<String> newDependencies = new HashSet<>(target.dependencies());
        for (String path : newPaths) {
            newDependencies.addAll(findOwners(path));
            newDependencies.addAll(pathIndex.findOwnersInside(path));
        }
        newDependencies.removeAll(getDependencies(name));
        newDependencies.remove(name);
        return new Target(name, newPaths, List.copyOf(newDependencies));
    }

    private static void addEntry(Map<String, Set<String>> index, String key, String name) {
        index.computeIfAbsent(key, unused -> new HashSet<>(2)).add(name);
    }
}
