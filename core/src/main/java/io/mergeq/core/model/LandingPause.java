package io.mergeq.core.model;

/**
 * An operator's request that nothing lands. Builds continue.
 *
 * @param allowUrgent whether urgent changes and their stack ancestors still land
 */
public record LandingPause(String actor, String reason, long pausedAtMs, boolean allowUrgent) {}
