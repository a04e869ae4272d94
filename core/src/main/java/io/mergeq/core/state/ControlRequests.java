package io.mergeq.core.state;

import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.QueueName;
import java.util.List;
import java.util.stream.Stream;

/**
 * The latest control requests of a cluster, against which a delayed or repeated one is recognized.
 *
 * @param version the number of requests ever applied
 * @param recentRequests the last of them, oldest first
 */
public record ControlRequests(long version, List<Request> recentRequests) {
    public static final int MAX_REQUEST_COUNT = 2_000;

    @Internal
    public static final ControlRequests EMPTY = new ControlRequests(0, List.of());

    /** A {@link Command.ApplyControl}, and the queue whose setting it changed. A setting of the cluster has the default queue. */
    public record Request(Control control, long observedVersion, QueueName queue) {
        @Internal
        public boolean hasSameSetting(Request other) {
            return queue.equals(other.queue) && control.getSettingName().equals(other.control.getSettingName());
        }
    }

    public ControlRequests {
        recentRequests = List.copyOf(recentRequests);
    }

    @Internal
    public ControlRequests withRequest(Request request) {
        int expiredCount = Math.max(0, recentRequests.size() + 1 - MAX_REQUEST_COUNT);
        return new ControlRequests(
                version + 1,
                Stream.concat(recentRequests.stream().skip(expiredCount), Stream.of(request))
                        .toList());
    }

    /** Returns a version of at least {@code minVersion}, at which every earlier request is stale. */
    @Internal
    public ControlRequests withAllExpired(long minVersion) {
        return new ControlRequests(Math.max(minVersion, version + 1), List.of());
    }

    /** Returns the requests applied since the version was {@code observedVersion}, or throws if some have expired. */
    @Internal
    public List<Request> getRequestsAfter(long observedVersion) throws CommandRejectedException {
        long oldestVersion = version - recentRequests.size();
        if (observedVersion < oldestVersion || observedVersion > version) {
            throw new CommandRejectedException(
                    Rejection.Reason.STALE_CONTROL,
                    "control_version must be between " + oldestVersion + " and " + version + ", got "
                            + observedVersion);
        }
        return recentRequests.subList((int) (observedVersion - oldestVersion), recentRequests.size());
    }
}
