package io.mergeq.core.state;

import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.SequenceSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/** Computes the dependencies of every pending change in one pass, in time linear in the compressed sets instead of the edges. */
@Internal
public final class DependencyAccumulator {
    private final Map<String, SequenceSet> sequencesByTarget = new HashMap<>();
    private SequenceSet allSequences = SequenceSet.EMPTY;

    /** Adds {@code change}, which is the next in queue order, and returns its dependencies. */
    public SequenceSet addChange(PendingChange change) {
        SequenceSet ownSequence = SequenceSet.of(LongStream.of(change.getSequence()));
        SequenceSet dependencies =
                change.getSpec().affectsAllTargets() ? allSequences : getSequences(ChangeSpec.ALL_TARGETS);
        for (String target : change.getSpec().targets()) {
            dependencies = dependencies.union(getSequences(target));
            sequencesByTarget.merge(target, ownSequence, SequenceSet::union);
        }
        allSequences = allSequences.union(ownSequence);
        return dependencies;
    }

    private SequenceSet getSequences(String target) {
        return sequencesByTarget.getOrDefault(target, SequenceSet.EMPTY);
    }
}
