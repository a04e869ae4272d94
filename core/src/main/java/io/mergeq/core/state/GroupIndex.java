package io.mergeq.core.state;

import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeList;
import io.mergeq.core.model.ChangeSpec;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the groups that the outcome of a change can affect, other than its own. A path's tree and assumptions concern only changes that
 * share a target with it, and a probe's only those that it lists. Targets only grow, so the result is a superset on every replica.
 */
final class GroupIndex {
    private final Map<String, Set<Build>> pathsByTarget = new HashMap<>();
    private final Map<Build, List<String>> targetsByPath = new HashMap<>();
    private final Map<ChangeId, Set<Build>> probesByIncludedChange = new HashMap<>();

    void addGroup(Build group) {
        if (group.getKind() == BuildKind.PROBE) {
            addEntries(probesByIncludedChange, listIncludedIds(group), group);
        } else {
            targetsByPath.put(group, group.getTargets());
            addEntries(pathsByTarget, group.getTargets(), group);
        }
    }

    void removeGroup(Build group) {
        List<String> targets = targetsByPath.remove(group);
        if (targets == null) {
            removeEntries(probesByIncludedChange, listIncludedIds(group), group);
        } else {
            removeEntries(pathsByTarget, targets, group);
        }
    }

    void collectGroups(List<PendingChange> changes, Collection<Build> result) {
        changes.forEach(change -> result.addAll(probesByIncludedChange.getOrDefault(change.getId(), Set.of())));
        if (changes.stream().anyMatch(change -> change.getSpec().affectsAllTargets())) {
            result.addAll(targetsByPath.keySet());
        } else if (!targetsByPath.isEmpty()) {
            result.addAll(pathsByTarget.getOrDefault(ChangeSpec.ALL_TARGETS, Set.of()));
            changes.stream()
                    .flatMap(change -> change.getSpec().targets().stream())
                    .filter(pathsByTarget::containsKey)
                    .distinct()
                    .forEach(target -> result.addAll(pathsByTarget.getOrDefault(target, Set.of())));
        }
    }

    private static List<ChangeId> listIncludedIds(Build probe) {
        return probe.getSpec().assumesLanded() instanceof ChangeList.Ids list ? list.ids() : List.of();
    }

    private static <K> void addEntries(Map<K, Set<Build>> index, List<K> keys, Build group) {
        keys.forEach(
                key -> index.computeIfAbsent(key, unused -> new HashSet<>()).add(group));
    }

    private static <K> void removeEntries(Map<K, Set<Build>> index, List<K> keys, Build group) {
        keys.forEach(key -> index.computeIfPresent(
                key, (unused, groups) -> groups.remove(group) && groups.isEmpty() ? null : groups));
    }
}
