package io.mergeq.worker;

import java.time.Duration;

/**
 * When a CI job ends. Until then it runs further builds, which saves launches and keeps its caches warm.
 *
 * @param idleTimeout how long the job waits for a build, and for a pass after a failed check
 * @param maxAge the age after which the job ends with its current build
 */
public record JobLimits(Duration idleTimeout, Duration maxAge) {}
