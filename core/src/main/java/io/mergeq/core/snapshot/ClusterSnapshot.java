package io.mergeq.core.snapshot;

import io.mergeq.core.model.LandingPause;
import io.mergeq.core.model.RemovedQueueLosses;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.ControlRequests;
import io.mergeq.core.state.NotificationState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable copy of the replicated state, without the {@link ChangeHistory}. {@code ClusterState} documents the fields.
 *
 * @param queues the default queue, and then the others in order of their names
 */
public record ClusterSnapshot(
        int rulesVersion,
        boolean initialized,
        long epoch,
        ControlRequests controls,
        @Nullable LandingPause allQueuesPause,
        long timeMs,
        long nextSequence,
        long nextBuildId,
        int budget,
        List<WorkerSession> sessions,
        List<SessionId> closedSessions,
        List<String> drainedWorkers,
        List<RemovedQueueLosses> removedQueueLosses,
        NotificationState notifications,
        List<QueueSnapshot> queues) {}
