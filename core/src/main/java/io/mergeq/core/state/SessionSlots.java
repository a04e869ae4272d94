package io.mergeq.core.state;

import io.mergeq.core.model.WorkerSession;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;

/** A session and the runs that hold its slots. */
final class SessionSlots {
    static final Comparator<SessionSlots> MOST_FREE_FIRST = Comparator.<SessionSlots>comparingInt(
                    slots -> -slots.getFreeCount())
            .thenComparing(slots -> slots.session.id().isJobSession() && !slots.session.preferred())
            .thenComparing(slots -> slots.session.id().value());

    final Set<Run> runs = new LinkedHashSet<>();
    WorkerSession session;

    SessionSlots(WorkerSession session) {
        this.session = session;
    }

    int getFreeCount() {
        return session.slotCount() - runs.size();
    }
}
