package io.mergeq.core;

import java.util.List;
import java.util.stream.Stream;

/**
 * The latest control requests, against which a delayed or repeated one is recognized.
 *
 * @param version the number of requests ever applied
 * @param recentRequests the last of them, oldest first
 */
public record ControlLog(long version, List<Command.ApplyControl> recentRequests) {
    static final int MAX_REQUEST_COUNT = 2_000;
    static final ControlLog EMPTY = new ControlLog(0, List.of());

    public ControlLog {
        recentRequests = List.copyOf(recentRequests);
    }

    ControlLog withRequest(Command.ApplyControl request) {
        int expiredCount = Math.max(0, recentRequests.size() + 1 - MAX_REQUEST_COUNT);
        return new ControlLog(
                version + 1,
                Stream.concat(recentRequests.stream().skip(expiredCount), Stream.of(request))
                        .toList());
    }

    /** Returns the requests applied since the version was {@code observedVersion}, or throws if some have expired. */
    List<Command.ApplyControl> getRequestsAfter(long observedVersion) throws CommandRejectedException {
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
