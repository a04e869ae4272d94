package io.mergeq.planner.adaptive;

import io.mergeq.core.model.ChangeId;
import io.mergeq.planner.inference.RetainedEvidence;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the planner remembers of the undecided changes that were held. */
final class HeldSuspects {
    /** {@code holdCount} includes the latest hold. */
    record Entry(RetainedEvidence evidence, int holdCount) {}

    private final Map<ChangeId, Entry> entries = new HashMap<>();

    void addHold(Head head) {
        entries.put(head.id, new Entry(head.belief.retainEvidence(), head.holdCount + 1));
    }

    @Nullable
    Entry findEntry(ChangeId id) {
        return entries.get(id);
    }

    void removeChange(ChangeId id) {
        entries.remove(id);
    }
}
