package io.mergeq.core.model;

import org.jspecify.annotations.Nullable;

/**
 * The CI job that acts as the worker of a session.
 *
 * @param id identifies the job's process, so that it can repeat its claim
 * @param url the job's page in the CI system
 */
public record JobClaim(String id, @Nullable String url) {}
