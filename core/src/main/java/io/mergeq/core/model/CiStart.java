package io.mergeq.core.model;

/**
 * The latest start that the team's CI has reported for a run. Its timeout counts from {@code atMs}.
 *
 * @param attemptCount how many executions of checks had started by then
 */
public record CiStart(long atMs, int attemptCount) {}
