package io.mergeq.protocol.peer;

import io.mergeq.core.model.SessionId;
import java.util.Set;

/** The leader's answer to a batch of renewals: every session but {@code endedSessions} is renewed. */
public record RenewalResult(Set<SessionId> endedSessions) {
    public RenewalResult {
        endedSessions = Set.copyOf(endedSessions);
    }
}
