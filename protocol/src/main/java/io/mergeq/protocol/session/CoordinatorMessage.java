package io.mergeq.protocol.session;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.SessionId;
import java.util.List;

/** A message from a coordinator to a worker. Its content is derived from committed state. */
public sealed interface CoordinatorMessage {
    SessionId session();

    /**
     * Answers a heartbeat: the lease lasts until {@code heartbeatSentAtMs + leaseMs} on the worker's clock.
     *
     * @param lastBuildId a build with an id up to this value that is in neither list has released its slot
     */
    record GrantLease(
            SessionId session,
            long heartbeatSentAtMs,
            long leaseMs,
            long lastBuildId,
            List<BuildId> runningBuilds,
            List<BuildId> cancellingBuilds)
            implements CoordinatorMessage {
        public GrantLease {
            runningBuilds = List.copyOf(runningBuilds);
            cancellingBuilds = List.copyOf(cancellingBuilds);
        }
    }

    record StartBuild(SessionId session, BuildRequest request) implements CoordinatorMessage {}

    record CancelBuild(SessionId session, BuildId build) implements CoordinatorMessage {}

    /** States that the session is closed or is being expired, and gets no further lease. */
    record SessionEnded(SessionId session) implements CoordinatorMessage {}
}
