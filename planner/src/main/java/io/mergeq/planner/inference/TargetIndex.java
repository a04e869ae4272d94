package io.mergeq.planner.inference;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** For each target, the pending changes that affect it. It finds shared targets in time linear in their number. */
final class TargetIndex {
    private record Entry(ChangeBelief change, int targetIndex) {}

    private final Map<String, List<Entry>> entriesByTarget = new HashMap<>();

    /** Adds {@code change}, and fills its {@link ChangeBelief#sharedTargets} for the changes that list one of its targets. */
    void addChange(ChangeBelief change) {
        List<String> targets = change.spec.targets();
        for (int index = 0; index < targets.size(); index++) {
            List<Entry> entries = entriesByTarget.computeIfAbsent(targets.get(index), unused -> new ArrayList<>(2));
            for (Entry entry : entries) {
                SharedTargets shared = change.sharedTargets.get(entry.change());
                change.sharedTargets.put(
                        entry.change(),
                        shared == null
                                ? new SharedTargets(
                                        entry.change(),
                                        TargetSets.getSingleton(entry.targetIndex()),
                                        TargetSets.getSingleton(index))
                                : new SharedTargets(
                                        entry.change(),
                                        TargetSets.addIndex(shared.inDependency(), entry.targetIndex()),
                                        TargetSets.addIndex(shared.inDependent(), index)));
            }
            entries.add(new Entry(change, index));
        }
    }

    void removeChange(ChangeBelief change) {
        List<String> targets = change.spec.targets();
        for (int index = 0; index < targets.size(); index++) {
            List<Entry> entries = Objects.requireNonNull(entriesByTarget.get(targets.get(index)));
            entries.remove(new Entry(change, index));
            if (entries.isEmpty()) {
                entriesByTarget.remove(targets.get(index));
            }
        }
    }
}
