package io.mergeq.planner.inference;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** For each target, the pending changes that affect it. It finds shared targets in time linear in their number. */
final class TargetIndex {
    /** The targets that two changes share, as indexes into the targets of each. */
    record SharedTargets(BitSet inDependency, BitSet inDependent) {}

    private record Entry(ChangeBelief change, int targetIndex) {}

    private final Map<String, List<Entry>> entriesByTarget = new HashMap<>();

    /** Adds {@code change}, and returns the targets that it shares with each earlier change that lists one of them. */
    IdentityHashMap<ChangeBelief, SharedTargets> addChange(ChangeBelief change, int dependencyCount) {
        IdentityHashMap<ChangeBelief, SharedTargets> sharedByDependency = new IdentityHashMap<>(dependencyCount);
        List<String> targets = change.spec.targets();
        for (int index = 0; index < targets.size(); index++) {
            List<Entry> entries = entriesByTarget.computeIfAbsent(targets.get(index), unused -> new ArrayList<>(2));
            for (Entry entry : entries) {
                SharedTargets shared = sharedByDependency.get(entry.change());
                sharedByDependency.put(
                        entry.change(),
                        shared == null
                                ? new SharedTargets(
                                        TargetSets.getSingleton(entry.targetIndex()), TargetSets.getSingleton(index))
                                : new SharedTargets(
                                        TargetSets.addIndex(shared.inDependency(), entry.targetIndex()),
                                        TargetSets.addIndex(shared.inDependent(), index)));
            }
            entries.add(new Entry(change, index));
        }
        return sharedByDependency;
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
