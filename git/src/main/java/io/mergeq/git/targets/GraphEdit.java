package io.mergeq.git.targets;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What the analysis of a later change must know about this one.
 *
 * @param editedTargets the targets whose files or definitions it modifies; empty if it conflicts with every change
 * @param newInputs the paths and dependencies that it adds to the graph
 * @param unknown whether it may add inputs other than {@code newInputs}
 * @param newTargets the targets that it adds
 * @param substituteTargets a few targets of the mainline, if it adds any. A check of only new targets builds one of these
 */
public record GraphEdit(
        List<String> editedTargets,
        List<Target> newInputs,
        boolean unknown,
        List<String> newTargets,
        List<String> substituteTargets) {
    public static final GraphEdit NONE = new GraphEdit(List.of(), List.of(), false);

    static final GraphEdit UNKNOWN = new GraphEdit(List.of(), List.of(), true);

    public GraphEdit {
        editedTargets = List.copyOf(editedTargets);
        newInputs = List.copyOf(newInputs);
        newTargets = List.copyOf(newTargets);
        substituteTargets = List.copyOf(substituteTargets);
    }

    public GraphEdit(List<String> editedTargets, List<Target> newInputs, boolean unknown) {
        this(editedTargets, newInputs, unknown, List.of(), List.of());
    }

    /** Returns the names of the {@code inputs} that have a path or a dependency which none of {@code edits} adds. */
    public static Set<String> findUnlistedInputs(List<Target> inputs, List<GraphEdit> edits) {
        TargetGraph listed = new TargetGraph(
                edits.stream().flatMap(edit -> edit.newInputs.stream()).toList());
        return inputs.stream()
                .filter(target -> !listed.getDependencies(target.name()).containsAll(target.dependencies())
                        || target.paths().stream()
                                .anyMatch(path -> !listed.findOwners(path).contains(target.name())))
                .map(Target::name)
                .collect(Collectors.toSet());
    }

    /** Returns whether {@code target} stands for an ignored path, so that no build runs anything for it. */
    public static boolean isIgnoredTarget(String target) {
        return target.startsWith(GraphParser.IGNORED_PREFIX);
    }

    public boolean addsDependency() {
        return unknown
                || newInputs.stream().anyMatch(target -> !target.dependencies().isEmpty());
    }
}
