package io.mergeq.api;

import org.jspecify.annotations.Nullable;

/**
 * The quarantine of a worker, or an outage of all builds.
 *
 * @param build a failed build, whose log shows the cause
 * @param job the required jobs that the quarantine withholds from the worker, separated by commas, if there are jobs
 */
public record FaultStatus(
        long sinceMs, String build, @Nullable String job) {}
