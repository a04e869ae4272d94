package io.mergeq.cli.cluster;

/** How long the processes of a local cluster live. */
public enum NodeLifetime {
    /** They outlive the process and the terminal that started them. */
    DETACHED,
    /** They stop when the process that started them ends, even if it is killed. */
    OWNED
}
