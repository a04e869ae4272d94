package io.mergeq.coordinator.auth;

/** An authenticated user. The role of {@code identity} concerns the cluster, and {@code rights} concern its queues. */
public record Caller(Identity identity, RepositoryRights rights) {}
