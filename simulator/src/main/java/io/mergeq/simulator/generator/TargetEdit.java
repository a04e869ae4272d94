package io.mergeq.simulator.generator;

import java.util.List;

/**
 * What one change does to a target graph, apart from its stack ancestors. Both lists are sorted and distinct.
 *
 * @param edited the targets whose files it modifies; empty if it affects every target through a shared file
 * @param affected {@code edited} and all their dependents; not empty
 */
public record TargetEdit(List<String> edited, List<String> affected) {
    public TargetEdit {
        edited = List.copyOf(edited);
        affected = List.copyOf(affected);
    }

    TargetEdit withPrefix(String prefix) {
        return new TargetEdit(addPrefix(prefix, edited), addPrefix(prefix, affected));
    }

    private static List<String> addPrefix(String prefix, List<String> targets) {
        return targets.stream().map(target -> (prefix + target).intern()).toList();
    }
}
