package io.mergeq.core;

/**
 * The end of a build, as the queue recorded it.
 *
 * @param otherBuildsCompleted whether another build passed or failed while this one held its slot
 */
public record BuildCompletion(BuildReport report, long finishedAtMs, boolean otherBuildsCompleted) {}
