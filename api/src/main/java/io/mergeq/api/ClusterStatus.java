package io.mergeq.api;

import java.util.List;

/**
 * The coordinator that answered, and the open worker sessions.
 *
 * @param drainedWorkers the drained names, with or without a session
 */
public record ClusterStatus(NodeStatus node, List<WorkerStatus> workers, List<String> drainedWorkers) {
    /** One worker session. {@code buildCount} counts its running and cancelling builds. */
    public record WorkerStatus(String name, int slotCount, int buildCount, boolean suspected, boolean drained) {}
}
