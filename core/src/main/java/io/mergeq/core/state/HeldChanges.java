package io.mergeq.core.state;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Fault;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.Internal;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The held changes of one queue, with indexes that save a verdict from reading all of them. No collection has a defined order. */
@Internal
public final class HeldChanges {
    /** What the end of a hold depends on, besides the change itself and its stack parent. */
    public record MainlineHealth(
            boolean isVerified, boolean isBroken, @Nullable Fault fault, boolean isFullBuildTimeout) {}

    private final Map<ChangeId, PendingChange> changesById = new LinkedHashMap<>();
    private final Map<ChangeId, Set<PendingChange>> childrenByParent = new HashMap<>();
    private final Map<HoldReason, Set<PendingChange>> changesByReason = new EnumMap<>(HoldReason.class);

    private final Set<PendingChange> containedChanges = new LinkedHashSet<>();

    /** At least the changes whose release is due under {@link #evaluatedHealth}. A restored replica starts with all. */
    private final Set<PendingChange> releaseCandidates = new LinkedHashSet<>();

    private @Nullable MainlineHealth evaluatedHealth;

    private long modificationCount;

    /** Returns a number that rises whenever a change is held or released, or with {@link #recordModification}. It differs between replicas. */
    public long getModificationCount() {
        return modificationCount;
    }

    /** Must follow a modification of the urgency or the targets of a change that may be held. */
    public void recordModification() {
        modificationCount++;
    }

    public @Nullable PendingChange findChange(@Nullable ChangeId id) {
        return changesById.get(id);
    }

    public Collection<PendingChange> getChanges() {
        return Collections.unmodifiableCollection(changesById.values());
    }

    public int countChanges(HoldReason reason) {
        return changesByReason.getOrDefault(reason, Set.of()).size();
    }

    public Stream<PendingChange> streamChanges(HoldReason reason) {
        return changesByReason.getOrDefault(reason, Set.of()).stream();
    }

    /** Returns at least the changes that have a container, whatever their reason. */
    public Stream<PendingChange> streamContainedChanges() {
        return containedChanges.stream();
    }

    /** Returns the held stack children of {@code parent}, which need not be held itself. */
    public List<PendingChange> listChildren(PendingChange parent) {
        return List.copyOf(childrenByParent.getOrDefault(parent.getId(), Set.of()));
    }

    /** Holds {@code change} for {@code reason}, or replaces its reason. */
    public void putChange(PendingChange change, HoldReason reason) {
        removeFromReason(change);
        change.holdReason = reason;
        changesByReason.computeIfAbsent(reason, unused -> new LinkedHashSet<>()).add(change);
        changesById.put(change.getId(), change);
        if (reason == HoldReason.CONTAINED
                || !change.getHoldHistory().separableContainers().isEmpty()) {
            containedChanges.add(change);
        }
        ChangeId parent = change.getSpec().parent();
        if (parent != null) {
            childrenByParent
                    .computeIfAbsent(parent, unused -> new LinkedHashSet<>())
                    .add(change);
        }
        releaseCandidates.add(change);
    }

    public void removeChange(PendingChange change) {
        removeFromReason(change);
        changesById.remove(change.getId());
        containedChanges.remove(change);
        childrenByParent.computeIfPresent(change.getSpec().parent(), (unused, children) -> {
            children.remove(change);
            return children.isEmpty() ? null : children;
        });
        releaseCandidates.remove(change);
        releaseCandidates.addAll(listChildren(change));
    }

    /** Must follow any other modification of {@code change} that can make its release due. */
    public void addReleaseCandidate(PendingChange change) {
        if (change.holdReason != null) {
            releaseCandidates.add(change);
        }
    }

    /** Returns at least the changes that match {@code isDue}. It tests one again only after it, its parent or {@code health} has changed. */
    public List<PendingChange> listReleaseCandidates(MainlineHealth health, Predicate<PendingChange> isDue) {
        if (!health.equals(evaluatedHealth)) {
            evaluatedHealth = health;
            releaseCandidates.addAll(changesById.values());
        }
        // The end of a build can change the input targets.
        releaseCandidates.removeIf(change -> change.cancellingBuilds.isEmpty() && !isDue.test(change));
        return List.copyOf(releaseCandidates);
    }

    private void removeFromReason(PendingChange change) {
        recordModification();
        Set<PendingChange> changes = changesByReason.get(change.holdReason);
        if (changes != null) {
            changes.remove(change);
        }
    }
}
