package io.mergeq.api;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator that answered, and the open worker sessions.
 *
 * @param drainedWorkers the drained names, with or without a session
 */
public record ClusterStatus(
        NodeStatus node, List<WorkerStatus> workers, List<String> drainedWorkers, List<LostWorker> lostWorkers) {
    public ClusterStatus {
        // Release 0.2 omits it.
        lostWorkers = Objects.requireNonNullElse(lostWorkers, List.of());
    }

    /** A worker without a session, whose last one expired within the past day. */
    public record LostWorker(String name, int slotCount, long lostAtMs) {}

    /**
     * One worker session.
     *
     * @param buildCount its running and cancelling builds
     * @param quarantine absent unless the worker gets no builds of changes because its builds keep failing
     * @param labels absent for a worker without labels of its own
     */
    public record WorkerStatus(
            String name,
            int slotCount,
            int buildCount,
            boolean suspected,
            boolean drained,
            @Nullable FaultStatus quarantine,
            @Nullable List<String> labels) {}
}
