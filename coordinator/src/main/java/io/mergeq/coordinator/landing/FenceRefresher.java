package io.mergeq.coordinator.landing;

import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.legacy.CommandVersions;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.state.QueueView;
import io.mergeq.git.GitException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Requests a new fence if submissions, cancellations or controls have not been followed by one, so that a {@link StaleStateCheck} also
 * detects their loss. A queue that is idle, or that lands changes, gets no further push. Not thread-safe.
 */
public final class FenceRefresher {
    /** A request is covered after one or two intervals, and at most every second interval has a push. */
    static final Duration INTERVAL = Duration.ofSeconds(15);

    private record Sample(long requestCount, long position, int rulesVersion) {}

    private final LandingQueue queue;
    private final FenceGuard guard;
    private @Nullable Sample previous;

    /** The number of requests that precede the latest position. */
    private long coveredRequestCount;

    public FenceRefresher(LandingQueue queue, FenceGuard guard) {
        this.queue = queue;
        this.guard = guard;
    }

    /** The leader calls this once in each {@link #INTERVAL}. */
    void refreshFence() throws GitException {
        Sample current = queue.readState((view, submissions) ->
                new Sample(countRequests(view), view.getMainline().getPosition(), view.getRulesVersion()));
        MainlineCommand request = new MainlineCommand.RequestFence();
        if (previous != null && current.position() != previous.position()) {
            coveredRequestCount = previous.requestCount();
        } else if (previous != null
                && previous.requestCount() != coveredRequestCount
                && CommandVersions.findRejection(request, current.rulesVersion()) == null
                && isLogCurrent()) {
            queue.executeCommand(request);
        }
        previous = current;
    }

    /** The control version belongs to the cluster, so only the default queue's fence covers it. */
    private static long countRequests(QueueView view) {
        long controlCount = view.getName().equals(QueueName.DEFAULT) ? view.getControlVersion() : 0;
        return view.getNextSequence() + view.getFinalCount(FinalState.CANCELLED) + controlCount;
    }

    /** A request raises the position, so an old log, such as that of a running copy, could otherwise catch up with the fence. */
    private boolean isLogCurrent() throws GitException {
        return guard.isEpochRecorded()
                && !guard.classifyFence(guard.readFence()).isNewerThanState();
    }
}
