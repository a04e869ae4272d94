package io.mergeq.core.ledger;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;

/** A session and what holds its slots. */
final class SessionSlots {
    static final Comparator<SessionSlots> MOST_FREE_FIRST = Comparator.<SessionSlots>comparingInt(
                    slots -> -slots.getFreeCount())
            .thenComparing(slots -> slots.session.id().isJobSession() && !slots.session.preferred())
            .thenComparing(slots -> slots.session.id().value());

    final Set<Build> builds = new LinkedHashSet<>();
    WorkerSession session;

    SessionSlots(WorkerSession session) {
        this.session = session;
    }

    int getFreeCount() {
        return session.slotCount() - builds.size();
    }
}
