package io.mergeq.core.model;

import org.jspecify.annotations.Nullable;

/**
 * A failure that a run reported before it ended. The run may still pass.
 *
 * @param job null for the worker's own command
 */
public record ReportedFailure(FailedTest test, @Nullable String job, long reportedAtMs) {}
