package io.mergeq.core.model;

/**
 * The end of a build, as the queue recorded it.
 *
 * @param attributable whether a loss counts against the change: the build may have caused it. Before rules version 4,
 *     another build must also have passed or failed while this one held its slot
 */
public record BuildCompletion(BuildReport report, long finishedAtMs, boolean attributable) {}
