package io.mergeq.core.model;

/**
 * Evidence that an assumption about the team's CI has released the slot of a run that continued. Only leaders read it.
 *
 * @param assumption names the assumption, with the settings for which it is wrong
 * @param branch the branch of that run
 */
public record CiRefutation(String assumption, String branch) {}
