package io.mergeq.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator's own view of its health.
 *
 * @param ready whether it serves clients
 * @param waitingForPeers the peers that must answer before it becomes ready
 */
public record NodeStatus(
        String name,
        boolean ready,
        boolean leader,
        @Nullable String leaderName,
        List<String> waitingForPeers) {}
