package io.mergeq.git.targets;

import java.util.List;

/**
 * What the analysis of a later change must know about this one.
 *
 * @param editedTargets the targets whose files or definitions it modifies; empty if it conflicts with every change
 * @param newInputs the paths and dependencies that it adds to the graph
 * @param unknown whether it may add inputs other than {@code newInputs}
 */
public record GraphEdit(List<String> editedTargets, List<Target> newInputs, boolean unknown) {
    public static final GraphEdit NONE = new GraphEdit(List.of(), List.of(), false);

    static final GraphEdit UNKNOWN = new GraphEdit(List.of(), List.of(), true);

    public GraphEdit {
        editedTargets = List.copyOf(editedTargets);
        newInputs = List.copyOf(newInputs);
    }
}
