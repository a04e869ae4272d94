package io.mergeq.simulator.generator;

/**
 * An episode in which defects are correlated.
 *
 * @param authorIndex the author whose changes a wave of scope {@link Scope#ONE_AUTHOR} affects
 */
record FailureWave(Scope scope, int authorIndex) {
    /** The fraction of changes that the author of a {@link Scope#ONE_AUTHOR} wave submits, as a migration tool would. */
    static final double AUTHOR_CHANGE_FRACTION = 0.2;

    /** The changes that a wave affects. Successive episodes use the scopes in this order. */
    enum Scope {
        ALL_CHANGES,
        ONE_AUTHOR,
        BUSIEST_TARGETS
    }
}
