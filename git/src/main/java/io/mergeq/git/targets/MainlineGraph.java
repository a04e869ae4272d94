package io.mergeq.git.targets;

import io.mergeq.core.model.ChangeSpec;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The target graphs before and after a group of commits. They bound the targets of each commit without its own graph. */
public final class MainlineGraph {
    private final GraphUnion lastGraph;
    private final GraphUnion union;
    private final List<Target> newInputs;

    MainlineGraph(TreeGraph before, TreeGraph after) {
        lastGraph = new GraphUnion(List.of(after.declared()));
        union = new GraphUnion(
                List.of(before.declared(), before.linkedInputs(), after.declared(), after.linkedInputs()));
        newInputs = Stream.concat(
                        after.declared().findDifferentTargets(before.declared()).stream(),
                        after.linkedInputs().findDifferentTargets(before.linkedInputs()).stream())
                .map(before.declared()::findNewInputs)
                .toList();
    }

    /** Returns the paths and dependencies that the commits add. */
    public List<Target> getNewInputs() {
        return newInputs;
    }

    /** Returns whether each of {@code paths} keeps an owner, and {@code change} lists every target that they affect. */
    public boolean coversPaths(ChangeSpec change, Set<String> paths) {
        return paths.stream()
                        .noneMatch(path -> lastGraph.findOwners(List.of(path)).isEmpty())
                && union.findTransitiveDependents(union.findOwners(paths)).stream()
                        .allMatch(change::listsTarget);
    }
}
