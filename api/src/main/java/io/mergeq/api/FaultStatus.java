package io.mergeq.api;

/**
 * The quarantine of a worker, or an outage of all builds.
 *
 * @param build a failed build, whose log shows the cause
 */
public record FaultStatus(long sinceMs, String build) {}
