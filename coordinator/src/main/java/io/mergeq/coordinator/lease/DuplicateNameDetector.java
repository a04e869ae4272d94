package io.mergeq.coordinator.lease;

import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.WorkerSession;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds running workers that share a name. Two open sessions do not prove that, because the session of a killed worker
 * stays open beside its successor's. Renewals that keep alternating between sessions do.
 */
final class DuplicateNameDetector {
    /** Exceeds the few alternations that the delayed heartbeats of an ended session can cause. */
    private static final int REQUIRED_ALTERNATION_COUNT = 10;

    private final Map<String, Renewals> renewalsByName = new HashMap<>();

    private static final class Renewals {
        final Set<SessionId> sessions = new HashSet<>();

        @Nullable
        SessionId lastSession;

        long alternationCount;
    }

    /** Returns true at the one renewal that proves that another running worker has the name of {@code session}. */
    boolean recordRenewal(WorkerSession session) {
        Renewals renewals = renewalsByName.computeIfAbsent(session.workerName(), unused -> new Renewals());
        if (session.id().equals(renewals.lastSession)) {
            return false;
        }
        renewals.lastSession = session.id();
        return !renewals.sessions.add(session.id()) && ++renewals.alternationCount == REQUIRED_ALTERNATION_COUNT;
    }

    void recordClosing(WorkerSession session) {
        renewalsByName.remove(session.workerName());
    }
}
