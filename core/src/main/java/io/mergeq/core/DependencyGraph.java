package io.mergeq.core;

import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeSpec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The pending changes, and an edge from each to every earlier one that shares a target with it. */
final class DependencyGraph {
    final OmissionIndex omissions = new OmissionIndex();

    private final Map<ChangeId, PendingChange> changes = new LinkedHashMap<>();
    private final Map<String, List<PendingChange>> changesByTarget = new HashMap<>();
    private final Map<String, Set<PendingChange>> changesByAuthor = new HashMap<>();

    private long edgeCount;

    long estimateIndexBytes() {
        return (long) HeapSizes.INDEXED_TARGET_BYTES * changesByTarget.size() + HeapSizes.EDGE_BYTES * edgeCount;
    }

    Collection<PendingChange> getChanges() {
        return Collections.unmodifiableCollection(changes.values());
    }

    Collection<PendingChange> getChangesByAuthor(String author) {
        return Collections.unmodifiableCollection(changesByAuthor.getOrDefault(author, Set.of()));
    }

    /** Returns the changes whose targets literally include {@code target}, in queue order. */
    List<PendingChange> getChangesByTarget(String target) {
        return Collections.unmodifiableList(changesByTarget.getOrDefault(target, List.of()));
    }

    @Nullable
    PendingChange findChange(ChangeId id) {
        return changes.get(id);
    }

    /** Appends {@code change}, whose sequence exceeds that of every change in the graph. */
    void addChange(PendingChange change) {
        ChangeSpec spec = change.getSpec();
        change.dependencies.addAll(findConflicts(spec));
        change.dependencies.sort(PendingChange.QUEUE_ORDER);
        edgeCount += change.dependencies.size();
        for (PendingChange dependency : change.dependencies) {
            dependency.dependents.add(change);
        }
        change.pendingParent = spec.parent() == null ? null : changes.get(spec.parent());
        for (String target : spec.targets()) {
            changesByTarget
                    .computeIfAbsent(target, unused -> new ArrayList<>(1))
                    .add(change);
        }
        changes.put(spec.id(), change);
        changesByAuthor
                .computeIfAbsent(spec.author(), unused -> new LinkedHashSet<>())
                .add(change);
    }

    /**
     * Removes {@code change} and all its edges. The lists are searched linearly: that reads no element's memory, whereas a
     * binary search has a cache miss at every step, and the removal takes linear time anyway.
     */
    void removeChange(PendingChange change) {
        changes.remove(change.getId());
        changesByAuthor.computeIfPresent(change.getSpec().author(), (unused, authorChanges) -> {
            authorChanges.remove(change);
            return authorChanges.isEmpty() ? null : authorChanges;
        });
        omissions.removeChange(change);
        for (String target : change.getSpec().targets()) {
            List<PendingChange> affectingChanges = Objects.requireNonNull(changesByTarget.get(target));
            affectingChanges.remove(change);
            if (affectingChanges.isEmpty()) {
                changesByTarget.remove(target);
            }
        }
        for (PendingChange dependency : change.dependencies) {
            dependency.dependents.remove(dependency.dependents.lastIndexOf(change));
        }
        for (PendingChange dependent : change.dependents) {
            dependent.dependencies.remove(change);
            if (dependent.pendingParent == change) {
                dependent.pendingParent = null;
            }
        }
        edgeCount -= change.dependencies.size() + change.dependents.size();
        change.dependencies.clear();
        change.dependents.clear();
        change.pendingParent = null;
        change.resolved = true;
    }

    private Collection<PendingChange> findConflicts(ChangeSpec spec) {
        if (spec.affectsAllTargets()) {
            return changes.values();
        }
        Set<PendingChange> conflicts =
                new LinkedHashSet<>(changesByTarget.getOrDefault(ChangeSpec.ALL_TARGETS, List.of()));
        for (String target : spec.targets()) {
            conflicts.addAll(changesByTarget.getOrDefault(target, List.of()));
        }
        return conflicts;
    }
}
