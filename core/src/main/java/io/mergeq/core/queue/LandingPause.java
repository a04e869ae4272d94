package io.mergeq.core.queue;

/** An operator's request that nothing lands. Builds continue. */
public record LandingPause(String actor, String reason, long pausedAtMs) {}
