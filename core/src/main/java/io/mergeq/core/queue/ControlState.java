package io.mergeq.core.queue;

import io.mergeq.core.Internal;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Rejection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The settings of the whole queue, and the latest control requests, against which a delayed or repeated one is recognized.
 *
 * @param epoch identifies the latest recovery or restore, or is 0
 * @param fenceEpoch the latest epoch that has excluded its predecessor from the remote, and has recorded its landings
 * @param version the number of requests ever applied
 * @param recentRequests the last of them, oldest first
 */
public record ControlState(
        long epoch,
        long fenceEpoch,
        long version,
        List<Command.ApplyControl> recentRequests,
        @Nullable LandingPause landingPause,
        MoveLimit moveLimit) {
    public static final int MAX_REQUEST_COUNT = 2_000;

    @Internal
    public static final ControlState EMPTY = new ControlState(0, 0, 0, List.of(), null, MoveLimit.EMPTY);

    public ControlState {
        recentRequests = List.copyOf(recentRequests);
    }

    ControlState withRequest(Command.ApplyControl request) {
        int expiredCount = Math.max(0, recentRequests.size() + 1 - MAX_REQUEST_COUNT);
        return new ControlState(
                epoch,
                fenceEpoch,
                version + 1,
                Stream.concat(recentRequests.stream().skip(expiredCount), Stream.of(request))
                        .toList(),
                landingPause,
                moveLimit);
    }

    ControlState withLandingPause(@Nullable LandingPause pause) {
        return new ControlState(epoch, fenceEpoch, version, recentRequests, pause, moveLimit);
    }

    ControlState withMoveLimit(MoveLimit limit) {
        return new ControlState(epoch, fenceEpoch, version, recentRequests, landingPause, limit);
    }

    /** Returns the same settings at a version of at least {@code minVersion}, at which every earlier request is stale. */
    @Internal
    public ControlState withNewEpoch(long newEpoch, long minVersion) {
        return new ControlState(
                newEpoch, fenceEpoch, Math.max(minVersion, version + 1), List.of(), landingPause, moveLimit);
    }

    /** A delayed command of an earlier epoch has no effect. */
    @Internal
    public ControlState withFenceEpoch(long claimedEpoch) {
        return claimedEpoch == epoch
                ? new ControlState(epoch, epoch, version, recentRequests, landingPause, moveLimit)
                : this;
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
