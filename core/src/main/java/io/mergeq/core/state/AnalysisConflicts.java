package io.mergeq.core.state;

import io.mergeq.core.model.BranchSubmission;
import io.mergeq.core.model.Internal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Decides whether the changes that were accepted after an analysis of a branch leave that analysis valid. Keys share a
 * fixed number of slots, so a collision costs a retry.
 */
@Internal
public final class AnalysisConflicts {
    private static final int SLOT_COUNT = 256;
    private static final int GLOBAL_SLOT = -1;

    /** The lowest {@link BranchSubmission#expectedSequence} that has seen the latest write of each slot. */
    public final Map<Integer, Long> minSequences = new HashMap<>();

    public boolean isAnalysisValid(BranchSubmission branch) {
        return !branch.conflictKeys().isEmpty()
                && Stream.concat(Stream.of(GLOBAL_SLOT), streamSlots(branch.conflictKeys()))
                        .allMatch(slot -> minSequences.getOrDefault(slot, 0L) <= branch.expectedSequence());
    }

    /** Invalidates the analyses before {@code sequence} that have one of {@code keys}, or all if there is no key. */
    public void invalidateAnalyses(List<Integer> keys, long sequence) {
        (keys.isEmpty() ? Stream.of(GLOBAL_SLOT) : streamSlots(keys)).forEach(slot -> minSequences.put(slot, sequence));
    }

    private static Stream<Integer> streamSlots(List<Integer> keys) {
        return keys.stream().map(key -> Math.floorMod(key, SLOT_COUNT));
    }
}
