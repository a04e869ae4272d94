package io.mergeq.config;

import java.time.Duration;

/**
 * The cluster's timeouts, in real time. All coordinators must use the same values.
 *
 * @param electionTimeout how long a follower waits for the leader before it starts an election
 * @param leaseDuration how long a worker may run builds after it sent its last acknowledged renewal
 * @param leaseMargin how much longer the leader waits before it releases the slots of an expired session
 * @param suspicionTimeout how long a worker may be silent before its paths are funded elsewhere
 * @param heartbeatInterval the time between a worker's lease renewals
 * @param snapshotInterval the time between snapshots of the replicated state
 */
public record Timings(
        Duration electionTimeout,
        Duration leaseDuration,
        Duration leaseMargin,
        Duration suspicionTimeout,
        Duration heartbeatInterval,
        Duration snapshotInterval) {
    public static final Timings DEFAULT = new Timings(
            Duration.ofSeconds(1),
            Duration.ofMinutes(1),
            Duration.ofSeconds(5),
            Duration.ofSeconds(10),
            Duration.ofMillis(500),
            Duration.ofMinutes(1));

    static Timings read(YamlSection section) {
        Timings timings = new Timings(
                section.find("election_timeout", Values::parseDuration).orElse(DEFAULT.electionTimeout),
                section.find("lease_duration", Values::parseDuration).orElse(DEFAULT.leaseDuration),
                section.find("lease_margin", Values::parseDuration).orElse(DEFAULT.leaseMargin),
                section.find("suspicion_timeout", Values::parseDuration).orElse(DEFAULT.suspicionTimeout),
                section.find("heartbeat_interval", Values::parseDuration).orElse(DEFAULT.heartbeatInterval),
                section.find("snapshot_interval", Values::parseDuration).orElse(DEFAULT.snapshotInterval));
        checkShorter("heartbeat_interval", timings.heartbeatInterval, "suspicion_timeout", timings.suspicionTimeout);
        checkShorter("suspicion_timeout", timings.suspicionTimeout, "lease_duration", timings.leaseDuration);
        return timings;
    }

    private static void checkShorter(String name, Duration value, String boundName, Duration bound) {
        if (value.compareTo(bound) >= 0) {
            throw new IllegalArgumentException("%s (%s) must be shorter than %s (%s)"
                    .formatted(name, Values.formatDuration(value), boundName, Values.formatDuration(bound)));
        }
    }

    YamlDocument toYaml() {
        return new YamlDocument()
                .put("election_timeout", electionTimeout)
                .put("lease_duration", leaseDuration)
                .put("lease_margin", leaseMargin)
                .put("suspicion_timeout", suspicionTimeout)
                .put("heartbeat_interval", heartbeatInterval)
                .put("snapshot_interval", snapshotInterval);
    }
}
