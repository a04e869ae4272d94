package io.mergeq.core.model;

/** What the builds and landings of a queue act on. */
public enum QueueMode {
    /** Builds follow the simulated build model, and a change lands in the transition that makes it due. */
    SIMULATED,
    /** Builds run on a git repository, and a change lands only through a {@link LandingIntent}. */
    GIT
}
