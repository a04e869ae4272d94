package io.mergeq.planner.inference;

import java.util.BitSet;

/** The targets that a change shares with {@code dependency}, as indexes into the targets of each. */
record SharedTargets(ChangeBelief dependency, BitSet inDependency, BitSet inDependent) {}
