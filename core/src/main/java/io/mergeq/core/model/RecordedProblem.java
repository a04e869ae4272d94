package io.mergeq.core.model;

/**
 * A problem in the replicated state, so that its notification survives a failover with the same id.
 *
 * @param number counts the recorded problems from 1, without gaps
 */
public record RecordedProblem(long number, ProblemReport report, boolean ended) {}
