package io.mergeq.verification.cluster;

import static io.mergeq.api.simulation.FieldChecks.requirePresent;

import java.util.List;

/**
 * One line of a fault log.
 *
 * @param startMs a time at which the fault was already in effect
 * @param endMs a time at which it was still in effect
 * @param quorumLost whether no majority of the coordinators could communicate from {@code startMs} to {@code endMs}
 */
public record FaultRecord(
        String format, String fault, List<String> nodes, Long startMs, Long endMs, boolean quorumLost) {
    public static final String FORMAT = "fault-log/1";

    public FaultRecord {
        if (requirePresent("end_ms", endMs) < requirePresent("start_ms", startMs)) {
            throw new IllegalArgumentException("end_ms " + endMs + " is less than start_ms " + startMs);
        }
    }
}
