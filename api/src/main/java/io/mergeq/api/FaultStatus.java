package io.mergeq.api;

import io.mergeq.core.attribution.Fault;
import io.mergeq.core.attribution.Outage;
import org.jspecify.annotations.Nullable;

/**
 * The quarantine of a worker, or an outage of all builds.
 *
 * @param build a failed build, whose log shows the cause
 */
public record FaultStatus(long sinceMs, String build) {
}
