package io.mergeq.planner.inference;

import java.util.Arrays;
import java.util.function.ObjDoubleConsumer;

/**
 * The dependencies without which one change may fail on one target: those that every passed build with the change has contained.
 * The passes are applied only when a failure asks for the candidates, because most changes are in no failed build.
 */
final class PrerequisiteCandidates {
    /** The share of all prerequisites whose probability falls with their distance in the queue, instead of being uniform. */
    private static final double RECENT_SHARE = 0.5;

    private final TargetEntry entry;

    /** The nearest dependencies on the target, oldest first. */
    private final ChangeBelief[] partners;

    private long candidateMask;
    private long appliedPassCount;

    PrerequisiteCandidates(TargetEntry entry, ChangeBelief[] dependencies) {
        this.entry = entry;
        this.partners =
                Arrays.copyOfRange(dependencies, Math.max(0, dependencies.length - Long.SIZE), dependencies.length);
        this.appliedPassCount = entry.target.getPassCount();
        for (int index = 0; index < partners.length; index++) {
            // A released change cannot need one that was submitted after it.
            candidateMask |= partners[index].acceptedAtMs <= entry.change.acceptedAtMs ? 1L << index : 0;
        }
    }

    /** Rules out the candidates that a new pass omitted, and returns the work. */
    long applyPasses() {
        long workCount = 0;
        for (BuildTree tree : entry.target.listPassesSince(appliedPassCount)) {
            if (candidateMask == 0) {
                break;
            }
            workCount++;
            for (long mask = tree.containsChange(entry.change) ? candidateMask : 0; mask != 0; mask &= mask - 1) {
                workCount++;
                if (!partners[Long.numberOfTrailingZeros(mask)].isInTree(tree)) {
                    candidateMask &= ~Long.lowestOneBit(mask);
                }
            }
        }
        appliedPassCount = entry.target.getPassCount();
        return workCount + Long.bitCount(candidateMask);
    }

    /** Passes each candidate, and its share of the change's prior probability of having a prerequisite, to {@code consumer}. */
    void forEachCandidate(ObjDoubleConsumer<ChangeBelief> consumer) {
        double recentFactor = RECENT_SHARE * partners.length / Math.log(2 * partners.length + 0.7);
        for (long mask = candidateMask; mask != 0; mask &= mask - 1) {
            int index = Long.numberOfTrailingZeros(mask);
            consumer.accept(
                    partners[index],
                    entry.change.getPairShare(partners[index])
                            * (1 - RECENT_SHARE + recentFactor / (partners.length - index)));
        }
    }
}
