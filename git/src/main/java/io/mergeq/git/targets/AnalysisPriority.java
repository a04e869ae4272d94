package io.mergeq.git.targets;

/** The order in which runs of a target command start, first to last. */
public enum AnalysisPriority {
    URGENT,
    /** A caller that blocks, such as the lander. */
    LANDING,
    /** A commit of the mainline, whose graph and cache all submissions need. */
    MAINLINE,
    NORMAL,
    LOW;

    /** Returns whether a run precedes those of all repositories, and may take the reserved slot. */
    boolean isExpedited() {
        return compareTo(LANDING) <= 0;
    }
}
