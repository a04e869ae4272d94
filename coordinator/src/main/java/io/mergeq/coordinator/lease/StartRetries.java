package io.mergeq.coordinator.lease;

import io.mergeq.core.model.BuildId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides which starts to repeat on one stream. A heartbeat does not list a build whose start is still in transit, and
 * a repeated start delays the worker further. A start that was sent is therefore repeated only after the build's 2nd,
 * 4th and then every 8th consecutive absence from a heartbeat.
 */
final class StartRetries {
    private static final int MAX_INTERVAL_HEARTBEATS = 8;

    private Map<BuildId, Integer> absenceCounts = Map.of();
    private boolean granted;

    /**
     * Returns the builds to send after a grant, among the {@code absentBuilds} that its heartbeat did not list. The absence of a
     * build after {@code lastBuildAtArrival} does not count, because its start was sent after the heartbeat had arrived.
     */
    List<BuildId> selectBuilds(List<BuildId> absentBuilds, BuildId lastBuildAtArrival) {
        Map<BuildId, Integer> counts = new HashMap<>();
        absentBuilds.stream()
                .filter(id -> !id.isAfter(lastBuildAtArrival))
                .forEach(id -> counts.put(id, absenceCounts.getOrDefault(id, 0) + 1));
        absenceCounts = counts;
        if (!granted) {
            // Earlier starts went to another stream, or to a worker that had no lease.
            granted = true;
            return absentBuilds;
        }
        return absentBuilds.stream()
                .filter(id -> counts.containsKey(id) && isRetryDue(counts.get(id)))
                .toList();
    }

    private static boolean isRetryDue(int absenceCount) {
        return absenceCount == 2 || absenceCount == 4 || absenceCount % MAX_INTERVAL_HEARTBEATS == 0;
    }
}
