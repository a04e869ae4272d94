package io.mergeq.core.model;

/** The timing of a build that has passed. */
public record PassedBuild(long fundedAtMs, long durationMs) {}
