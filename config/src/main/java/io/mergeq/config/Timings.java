package io.mergeq.config;

import java.time.Duration;

/**
 * The cluster's timeouts, in real time. All coordinators must use the same values.
 *
 * @param electionTimeout how long a follower waits for the leader before it starts an election
 * @param leaseDuration how long a worker may run builds after it sent its last acknowledged renewal
 * @param leaseMargin how much longer the leader waits before it releases the slots of an expired session
 * @param suspicionTimeout how long a worker may be silent before its paths are funded elsewhere
 * @param snapshotInterval the time between snapshots of the replicated state
 */
public record Timings(
        Duration electionTimeout,
        Duration leaseDuration,
        Duration leaseMargin,
        Duration suspicionTimeout,
        Duration snapshotInterval) {
    public static final Timings DEFAULT = new Timings(
            Duration.ofMillis(600),
            Duration.ofMinutes(1),
            Duration.ofSeconds(5),
            Duration.ofSeconds(10),
            Duration.ofMinutes(1));

    /** Twice the interval at which workers renew their leases. */
    private static final Duration MIN_SUSPICION_TIMEOUT = Duration.ofSeconds(1);

    static Timings read(YamlSection section) {
        Timings timings = new Timings(
                section.findValue("election_timeout", Values::parseDuration).orElse(DEFAULT.electionTimeout),
                section.findValue("lease_duration", Values::parseDuration).orElse(DEFAULT.leaseDuration),
                section.findValue("lease_margin", Values::parseDuration).orElse(DEFAULT.leaseMargin),
                section.findValue("suspicion_timeout", Values::parseDuration).orElse(DEFAULT.suspicionTimeout),
                section.findValue("snapshot_interval", Values::parseDuration).orElse(DEFAULT.snapshotInterval));
        if (timings.suspicionTimeout.compareTo(MIN_SUSPICION_TIMEOUT) < 0) {
            throw section.createFieldError(
                    "suspicion_timeout", describeMinimum(MIN_SUSPICION_TIMEOUT, timings.suspicionTimeout));
        }
        Duration minLeaseDuration = timings.suspicionTimeout.plus(MIN_SUSPICION_TIMEOUT);
        if (timings.leaseDuration.compareTo(minLeaseDuration) < 0) {
            throw section.createFieldError(
                    "lease_duration",
                    "to exceed suspicion_timeout, " + describeMinimum(minLeaseDuration, timings.leaseDuration));
        }
        return timings;
    }

    private static String describeMinimum(Duration minimum, Duration actual) {
        return "must be at least " + Values.formatDuration(minimum) + ", but was " + Values.formatDuration(actual);
    }

    YamlDocument toYaml() {
        return new YamlDocument()
                .putField("election_timeout", electionTimeout)
                .putField("lease_duration", leaseDuration)
                .putField("lease_margin", leaseMargin)
                .putField("suspicion_timeout", suspicionTimeout)
                .putField("snapshot_interval", snapshotInterval);
    }
}
