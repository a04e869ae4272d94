package io.mergeq.planner.priority;

import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.state.PendingChange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Limits the number of changes on each target, for one pass over the candidates in order. */
final class TargetDepths {
    private final int maxDepth;
    private final Map<String, Integer> depths = new HashMap<>();
    private int greatestDepth;
    private int allTargetsDepth;
    private boolean hasRefusedChange;

    TargetDepths(int maxDepth, Stream<PendingChange> changes) {
        this.maxDepth = maxDepth;
        changes.forEach(change -> addChange(change.getSpec()));
    }

    /** Adds {@code change} if it fits. The first change that does not fit reserves room, so that later ones cannot starve it. */
    boolean tryAddChange(PendingChange change) {
        ChangeSpec spec = change.getSpec();
        List<String> targets = spec.targets();
        boolean fits = spec.affectsAllTargets()
                ? allTargetsDepth + greatestDepth < maxDepth
                : targets.stream().allMatch(target -> allTargetsDepth + depths.getOrDefault(target, 0) < maxDepth);
        if (fits || !hasRefusedChange) {
            addChange(spec);
        }
        hasRefusedChange |= !fits;
        return fits;
    }

    private void addChange(ChangeSpec spec) {
        if (spec.affectsAllTargets()) {
            allTargetsDepth++;
        } else {
            spec.targets()
                    .forEach(target -> greatestDepth = Math.max(greatestDepth, depths.merge(target, 1, Integer::sum)));
        }
    }
}
