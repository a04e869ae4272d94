package io.mergeq.core.model;

/** The purpose of a build. */
public enum BuildKind {
    /** The build of one path. At most one runs per path. */
    SPECULATIVE,
    /** A further build of a running path, against flakes. At most {@link #MAX_HEDGES} run per path. */
    HEDGE,
    /** The head, its stack ancestors and any subset of its other dependencies. It gives evidence and never lands a change. */
    PROBE,
    /** The mainline alone. It has no members, and its {@link BuildSpec#head} is {@code ChangeId.MAINLINE}. */
    MAINLINE_CHECK;

    public static final int MAX_HEDGES = 4;
}
