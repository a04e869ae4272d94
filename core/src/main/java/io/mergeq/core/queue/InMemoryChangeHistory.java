package io.mergeq.core.queue;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A history on the heap, for simulations and tests. */
public final class InMemoryChangeHistory implements ChangeHistory {
    private final Map<ChangeId, FinalChange> changes = new LinkedHashMap<>();

    @Override
    public @Nullable FinalChange findChange(ChangeId id) {
        return changes.get(id);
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
