package io.mergeq.git.targets;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the analysis of a later change must know about this one.
 *
 * @param editedTargets the targets whose files or definitions it modifies; empty if it conflicts with every change
 * @param newInputs the paths and dependencies that it adds to the graph
 * @param unknown whether it may add inputs other than {@code newInputs}
 * @param substituteTarget a target of the mainline, if the change adds a target without dependencies. A check builds it instead
 */
public record GraphEdit(
        List<String> editedTargets,
        List<Target> newInputs,
        boolean unknown,
        @Nullable String substituteTarget) {
    public static final GraphEdit NONE = new GraphEdit(List.of(), List.of(), false);

    static final GraphEdit UNKNOWN = new GraphEdit(List.of(), List.of(), true);

    public GraphEdit {
        editedTargets = List.copyOf(editedTargets);
        newInputs = List.copyOf(newInputs);
    }

    public GraphEdit(List<String> editedTargets, List<Target> newInputs, boolean unknown) {
        this(editedTargets, newInputs, unknown, null);
    }

    public boolean addsDependency() {
        return unknown
                || newInputs.stream().anyMatch(target -> !target.dependencies().isEmpty());
    }
}
