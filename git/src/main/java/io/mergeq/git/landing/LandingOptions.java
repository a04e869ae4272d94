package io.mergeq.git.landing;

import io.mergeq.config.LandingConfig;
import io.mergeq.git.CommitOptions;
import java.time.Duration;

/**
 * How changes are pushed.
 *
 * @param minPushInterval the shortest time between two landings; changes that become ready meanwhile share a push
 * @param fenceRef the full name of the fencing ref
 */
public record LandingOptions(CommitOptions commits, Duration minPushInterval, String fenceRef) {
    public static final LandingOptions DEFAULT = fromConfig(LandingConfig.DEFAULT);

    public static LandingOptions fromConfig(LandingConfig config) {
        return new LandingOptions(
                CommitOptions.fromConfig(config), config.minPushInterval().orElse(Duration.ZERO), config.fenceRef());
    }
}
