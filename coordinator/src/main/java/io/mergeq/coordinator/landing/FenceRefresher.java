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

    /** The removal of a queue lowers {@code changeCount}, so the sum of both could stay the same. */
    private record RequestCount(long controlCount, long changeCount) {}

    private record Sample(RequestCount requestCount, long position, int rulesVersion) {}

    private final LandingQueue queue;
    private final FenceGuard guard;
    private @Nullable Sample previous;

    /** The number of requests that precede the latest position. */
    private RequestCount coveredRequestCount = new RequestCount(0, 0);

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
                && !previous.requestCount().equals(coveredRequestCount)
                && CommandVersions.findRejection(request, current.rulesVersion()) == null
                && isLogCurrent()) {
            queue.executeCommand(request);
        }
        previous = current;
    }

    /**
     * The default queue's fence also covers the controls, and the requests and landings of all other queues. It is the only one that
     * every coordinator reads at its start, and a lost change has no queue whose fence a request about it could select.
     */
    private static RequestCount countRequests(QueueView view) {
        if (!view.getName().equals(QueueName.DEFAULT)) {
            return new RequestCount(0, countChangeRequests(view));
        }
        return new RequestCount(
                view.getControlVersion(),
                view.getCluster().getQueues().stream()
                        .mapToLong(other -> countChangeRequests(other)
                                + (other.getName().equals(QueueName.DEFAULT)
                                        ? 0
                                        : other.getFinalCount(FinalState.LANDED)))
                        .sum());
    }

    private static long countChangeRequests(QueueView view) {
        return view.getNextSequence() + view.getFinalCount(FinalState.CANCELLED);
    }

    /** Returns whether the queue has accepted a change that its fence must cover. Until then it pushes none. */
    public static boolean coversChanges(QueueView view) {
        return (view.getName().equals(QueueName.DEFAULT) ? view.getCluster().getNextSequence() : view.getNextSequence())
                > 0;
    }

    /** A request raises the position, so an old log, such as that of a running copy, could otherwise catch up with the fence. */
    private boolean isLogCurrent() throws GitException {
        return guard.isEpochRecorded()
                && !guard.classifyFence(guard.readFence()).isNewerThanState();
    }
}
