package io.mergeq.core.ledger;

/** The purpose of a build. */
public enum BuildKind {
    /** The build of one path. At most one runs per path. */
    SPECULATIVE,
    /** A further build of a running path, against flakes. At most {@link #MAX_HEDGES} run per path. */
    HEDGE,
    /** The head, its stack ancestors and any subset of its other dependencies. It gives evidence and never lands a change. */
    PROBE,
    /** The mainline alone. Its head is no pending change. */
    MAINLINE_CHECK;

    public static final int MAX_HEDGES = 4;
}
