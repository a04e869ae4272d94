package io.mergeq.planner.inference;

import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeSpec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the builds so far say about one change. */
public final class ChangeBelief {
    /** The blame must move this far before the other groups that suspect the change are solved again. */
    private static final double PROPAGATION_THRESHOLD = 0.1;

    /** Two changes with up to about this many targets are expected to share only one. */
    private static final double NARROW_TARGET_COUNT = 8;

    private static final double MIN_RESIDUAL_RISK = 0.005;

    final ChangeSpec spec;

    /** The number of changes that entered the model earlier. */
    final long ordinal;

    final List<TargetEntry> entries;
    final List<Suspicion> suspicions = new ArrayList<>(0);

    // The probabilities before any build.
    double defectPrior;
    double intermittentPrior;
    double flakePrior;

    double excessFlakeRate;
    int targetCount;
    int untestedTargetCount;

    /** The sum of {@link #getPairWeight} over the untested partners of all entries. */
    double untestedPairWeight;

    /** The number of entries and partners with which the change was added, as a measure of its memory. */
    int size;

    long mainlineIndex = Long.MAX_VALUE;

    /** For a discarded change, the last build that can contain it. */
    long lastBuildId = Long.MAX_VALUE;

    CauseCollector.@Nullable Visit visit;

    /** Temporary storage of {@link OutcomeModel}. */
    int sharedTargetCount;

    boolean isPredecessor;

    private final long rank;
    private final Collection<ChangeBelief> staleBeliefs;
    private double pairWeight;
    private double initialPairWeight = 1;
    private double conflictOddsPerWeight;
    private @Nullable Suspicion mainSuspicion;
    private double blameProbability;
    private double propagatedBlame;
    private double parentLandProbability = 1;
    private long cachedBuildId = -1;
    private boolean inCachedTree;
    private boolean stale;
    private boolean removed;

    ChangeBelief(ChangeSpec spec, long rank, long ordinal, Collection<ChangeBelief> staleBeliefs) {
        this.spec = spec;
        this.rank = rank;
        this.ordinal = ordinal;
        this.entries = new ArrayList<>(spec.targets().size());
        this.staleBeliefs = staleBeliefs;
    }

    public ChangeId getId() {
        return spec.id();
    }

    /** Returns the key of the queue order. Every dependency has a smaller one. */
    public long getRank() {
        return rank;
    }

    public int getTargetCount() {
        return targetCount;
    }

    /** Returns the probability that nothing but flakes fails a build of this change whose assumptions hold. */
    public double getSoundProbability() {
        return 1 - blameProbability - getUntestedDefectProbability() - getUntestedConflictProbability();
    }

    /** Sets the probability that the stack parent lands, without which no conflict with this change is harmful. */
    public void setParentLandProbability(double probability) {
        parentLandProbability = probability;
    }

    /** Returns the probability that a conflict with this change harms a dependent. */
    double getPresenceProbability() {
        if (removed) {
            return isLanded() ? 1 : 0;
        }
        return (1 - blameProbability) * parentLandProbability;
    }

    /** Returns the probability that this change is unsound in a way that has already failed a build. */
    public double getBlameProbability() {
        return blameProbability;
    }

    /** Returns the share of {@link #getBlameProbability} that is due to conflicts with dependencies. */
    public double getConflictBlameShare() {
        return mainSuspicion == null ? 0 : mainSuspicion.getConflictShare();
    }

    /** Returns the part of {@link #getBlameProbability} that a passed build would not rule out. */
    public double getIntermittentProbability() {
        return mainSuspicion == null ? 0 : mainSuspicion.intermittentBlame;
    }

    /** Returns the probability of an undiscovered defect, which a build without any dependency would find. */
    public double getUntestedDefectProbability() {
        return untestedTargetCount == 0 ? 0 : (1 - blameProbability) * defectPrior * untestedTargetCount / targetCount;
    }

    /** Returns the probability of an undiscovered conflict with a dependency. */
    public double getUntestedConflictProbability() {
        return (1 - blameProbability) * conflictOddsPerWeight * initialPairWeight * getUntestedConflictShare();
    }

    /** Returns the share of the possible conflicts that no passed build has ruled out. */
    public double getUntestedConflictShare() {
        return Math.max(0, Math.min(1, untestedPairWeight / initialPairWeight));
    }

    public double getFlakeProbability() {
        return Math.min(0.9, flakePrior + Math.max(0, excessFlakeRate));
    }

    /** Returns the failures that blame this change most, or null if none does. */
    public @Nullable FailureGroup findBlamingGroup() {
        return mainSuspicion == null ? null : mainSuspicion.group;
    }

    /** Returns a mask of the 64 joint samples of {@link #findBlamingGroup} in which this change is to blame. */
    public long getBlamedSamples() {
        return mainSuspicion == null ? 0 : mainSuspicion.samples;
    }

    /** Returns the target on which this change most likely fails, or null if the failed builds name no target. */
    public @Nullable String findBlamedTarget() {
        TargetState target = mainSuspicion == null ? null : mainSuspicion.group.target;
        return target == null ? null : target.name;
    }

    public ConflictEstimate estimateConflict() {
        return mainSuspicion == null ? ConflictEstimate.NONE : ConflictEstimate.of(mainSuspicion);
    }

    void setTargetCount(int count) {
        untestedTargetCount = count;
        pairWeight = 1 / Math.max(NARROW_TARGET_COUNT, count);
    }

    /** Divides {@code probability} among the partners of all entries. */
    void setConflictPrior(double probability) {
        initialPairWeight = Math.max(1 / NARROW_TARGET_COUNT, untestedPairWeight);
        conflictOddsPerWeight = probability / initialPairWeight;
    }

    /** Returns a weight for a conflict on one target, whose sum over the shared targets is similar for all pairs. */
    double getPairWeight(ChangeBelief partner) {
        return pairWeight > partner.pairWeight ? pairWeight : partner.pairWeight;
    }

    double getConflictOdds(ChangeBelief partner) {
        return conflictOddsPerWeight * getPairWeight(partner);
    }

    /** Like {@link BuildTree#containsChange}, but faster when it is called repeatedly with one tree. */
    boolean isInTree(BuildTree tree) {
        if (cachedBuildId != tree.buildId.value()) {
            cachedBuildId = tree.buildId.value();
            inCachedTree = tree.containsChange(this);
        }
        return inCachedTree;
    }

    /**
     * Returns the factor by which the other groups raise the odds that this change causes the failures of {@code group}.
     *
     * @param spreadShare the share of a change's other targets that a cause of those groups is expected to break too
     */
    double computePriorFactor(FailureGroup group, double spreadShare) {
        double odds = 0;
        for (Suspicion suspicion : suspicions) {
            odds += suspicion.group == group ? 0 : suspicion.getOwnOdds();
        }
        double risk = MIN_RESIDUAL_RISK + defectPrior * untestedTargetCount / targetCount;
        return 1 + spreadShare * odds / (1 + odds) / risk;
    }

    void addSuspicion(Suspicion suspicion) {
        if (!removed) {
            suspicions.add(suspicion);
        }
    }

    void removeSuspicion(Suspicion suspicion) {
        suspicions.remove(suspicion);
    }

    /** Combines the suspicions, and returns whether the blame has moved far since this last returned true. */
    boolean updateBlame() {
        if (removed) {
            return false;
        }
        mainSuspicion = null;
        double odds = 0;
        for (Suspicion suspicion : suspicions) {
            odds += suspicion.getOwnOdds();
            if (mainSuspicion == null || suspicion.blame > mainSuspicion.blame) {
                mainSuspicion = suspicion;
            }
        }
        blameProbability = mainSuspicion == null ? 0 : Math.max(mainSuspicion.blame, odds / (1 + odds));
        markStale();
        boolean hasMoved = Math.abs(blameProbability - propagatedBlame) > PROPAGATION_THRESHOLD;
        propagatedBlame = hasMoved ? blameProbability : propagatedBlame;
        return hasMoved;
    }

    void markStale() {
        if (!stale) {
            stale = true;
            staleBeliefs.add(this);
        }
    }

    void markReported() {
        stale = false;
    }

    boolean isRemoved() {
        return removed;
    }

    boolean isLanded() {
        return mainlineIndex != Long.MAX_VALUE;
    }

    /** Drops every reference to other changes. */
    void markRemoved() {
        removed = true;
        blameProbability = 0;
        untestedTargetCount = 0;
        mainSuspicion = null;
        entries.clear();
        suspicions.clear();
    }
}
