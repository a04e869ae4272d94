package io.mergeq.core.ledger;

/** The purpose of a build. */
public enum BuildKind {
    /** The build of one path. At most one runs per path. */
    SPECULATIVE,
    /** A second build of a running path, against flakes. At most one runs per path. */
    HEDGE,
    /** The head and its stack ancestors on the mainline alone. It gives evidence and never lands a change. */
    PROBE,
    /** The mainline alone, after a direct push. The state machine funds it, and its head is no pending change. */
    MAINLINE_CHECK
}
