package io.mergeq.api;

/**
 * What one upload has added to a run on the team's CI.
 *
 * @param failureCount the failed tests, and the failed targets without one, except the tests of passed targets
 */
public record TestUploadResult(String run, int testCount, int failureCount) {}
