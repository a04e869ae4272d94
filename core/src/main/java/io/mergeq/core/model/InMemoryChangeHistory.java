package io.mergeq.core.model;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A history on the heap, for simulations and tests. */
public final class InMemoryChangeHistory implements ChangeHistory {
    private final Map<ChangeId, FinalChange> changes = new LinkedHashMap<>();
    private final Map<ChangeId, ChangeId> changesByAlias = new HashMap<>();
    private final Map<Long, ChangeId> idsBySequence = new HashMap<>();

    @Override
    public ChangeId getChangeId(long sequence) {
        return Objects.requireNonNull(idsBySequence.get(sequence));
    }

    @Override
    public void addSequence(long sequence, ChangeId id) {
        idsBySequence.put(sequence, id);
    }

    @Override
    public @Nullable FinalChange findChange(ChangeId id) {
        return changes.get(id);
    }

    @Override
    public @Nullable ChangeId findAlias(ChangeId id) {
        return changesByAlias.get(id);
    }

    @Override
    public void addAlias(ChangeId id, ChangeId change) {
        changesByAlias.put(id, change);
    }

    @Override
    public void addChange(FinalChange change) {
        changes.put(change.outcome().spec().id(), change);
    }

    /** Returns the final changes in the order in which they became final. */
    public Collection<FinalChange> getChanges() {
        return Collections.unmodifiableCollection(changes.values());
    }
}
