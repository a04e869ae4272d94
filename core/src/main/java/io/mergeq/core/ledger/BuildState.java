package io.mergeq.core.ledger;

/**
 * The lifecycle of a build. The legal transitions are RUNNING to CANCELLING, and either of those to FINISHED. A build
 * holds a slot until it is FINISHED.
 */
public enum BuildState {
    RUNNING,
    CANCELLING,
    FINISHED
}
