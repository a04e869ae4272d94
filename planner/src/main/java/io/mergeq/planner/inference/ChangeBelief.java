package io.mergeq.planner.inference;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailedTest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the builds so far say about one change. */
public final class ChangeBelief {
    /** The attributed risk must move this far before the other groups that suspect the change are solved again. */
    private static final double PROPAGATION_THRESHOLD = 0.1;

    /** Two changes with up to about this many targets are expected to share only one. */
    private static final double NARROW_TARGET_COUNT = 8;

    private static final double MIN_RESIDUAL_RISK = 0.005;

    final ChangeSpec spec;

    /** The number of changes that entered the model earlier. */
    final long ordinal;

    final long acceptedAtMs;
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

    /** The memory that the change and its entries have been charged. */
    long chargedBytes;

    long mainlineIndex = Long.MAX_VALUE;

    /** For a discarded change, the last build that can contain it. */
    long lastBuildId = Long.MAX_VALUE;

    /** The evidence from before the change was held, if it was. */
    @Nullable
    RetainedEvidence retainedEvidence;

    CauseCollector.@Nullable Visit visit;

    /** Temporary storage of {@link OutcomeModel}. */
    int sharedTargetCount;

    boolean isPredecessor;

    private final long rank;
    private final Collection<ChangeBelief> staleBeliefs;

    // The weight of a pair is the product of these factors of its narrower and its wider change.
    private double narrowFactor = 1;
    private double wideFactor = 1;

    private double initialPairWeight = 1;
    private double conflictOddsPerWeight;
    private @Nullable Suspicion mainSuspicion;
    private @Nullable Suspicion prerequisiteSuspicion;
    private double attributedRisk;
    private double verdictRisk;
    private double intermittentRisk;
    private double propagatedRisk;
    private double parentLandProbability = 1;
    private long cachedBuildId = -1;
    private boolean inCachedTree;
    private boolean stale;
    private boolean removed;

    ChangeBelief(ChangeSpec spec, long rank, long ordinal, long acceptedAtMs, Collection<ChangeBelief> staleBeliefs) {
        this.spec = spec;
        this.rank = rank;
        this.ordinal = ordinal;
        this.acceptedAtMs = acceptedAtMs;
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
        return 1 - attributedRisk - getUntestedDefectProbability() - getUntestedConflictProbability();
    }

    public void raiseIntermittentPrior(double minProbability) {
        intermittentPrior = Math.max(intermittentPrior, minProbability);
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
        return (1 - attributedRisk) * parentLandProbability;
    }

    /** Returns the probability that this change is unsound in a way that has already failed a build. */
    public double getAttributedRisk() {
        return attributedRisk;
    }

    /** Like {@link #getAttributedRisk}, from the results of builds alone, without their hints. */
    public double getVerdictRisk() {
        return verdictRisk;
    }

    /** Returns the share of {@link #getAttributedRisk} that is due to conflicts with dependencies. */
    public double getConflictShare() {
        return mainSuspicion == null ? 0 : mainSuspicion.getConflictShare();
    }

    /** Returns the part of {@link #getVerdictRisk} that a passed build would not rule out. */
    public double getIntermittentProbability() {
        return intermittentRisk;
    }

    /** Returns the probability of an undiscovered defect, which a build without any dependency would find. */
    public double getUntestedDefectProbability() {
        return untestedTargetCount == 0 ? 0 : (1 - attributedRisk) * defectPrior * untestedTargetCount / targetCount;
    }

    /** Returns the probability of an undiscovered conflict with a dependency. */
    public double getUntestedConflictProbability() {
        return (1 - attributedRisk) * conflictOddsPerWeight * initialPairWeight * getUntestedConflictShare();
    }

    /** Returns the share of the possible conflicts that no passed build has ruled out. */
    public double getUntestedConflictShare() {
        return Math.max(0, Math.min(1, untestedPairWeight / initialPairWeight));
    }

    public double getFlakeProbability() {
        return Math.min(0.9, flakePrior + Math.max(0, excessFlakeRate));
    }

    /** Returns the failures that most likely are due to this change, or null if none does. */
    public @Nullable FailureGroup findMainGroup() {
        return mainSuspicion == null ? null : mainSuspicion.group;
    }

    /** Returns a mask of the 64 joint samples of {@link #findMainGroup} in which this change is unsound. */
    public long getUnsoundSamples() {
        return mainSuspicion == null ? 0 : mainSuspicion.samples;
    }

    /** Returns the target on which this change most likely fails, or null if the failed builds name no target. */
    public @Nullable String findFailingTarget() {
        TargetState target = mainSuspicion == null ? null : mainSuspicion.group.target;
        return target == null ? null : target.name;
    }

    /** Returns the test that this change most likely fails, or null if the failed builds name none. */
    public @Nullable FailedTest findFailingTest() {
        FailureGroup group = findMainGroup();
        return group == null || group.target == null || group.test.isEmpty()
                ? null
                : new FailedTest(/* target= */ group.target.name, /* name= */ group.test, "");
    }

    /** Returns the probability that this change has failed a build only because that omitted one of its dependencies. */
    public double getPrerequisiteProbability() {
        return prerequisiteSuspicion == null ? 0 : prerequisiteSuspicion.prerequisiteProbability;
    }

    public ConflictEstimate estimateConflict() {
        return retainEvidence().estimateConflict();
    }

    /** Returns what the failures so far say about this change, for its return from a hold. */
    public RetainedEvidence retainEvidence() {
        return RetainedEvidence.of(this, mainSuspicion, retainedEvidence);
    }

    /** {@code similarityExponent} says how much likelier a conflict is between changes with similar numbers of targets. */
    void setTargetCount(int count, double similarityExponent) {
        untestedTargetCount = count;
        narrowFactor = Math.pow(Math.max(NARROW_TARGET_COUNT, count), similarityExponent - 1);
        wideFactor = Math.pow(Math.max(NARROW_TARGET_COUNT, count), -similarityExponent);
    }

    /** Divides {@code probability} among the partners of all entries. */
    void setConflictPrior(double probability) {
        initialPairWeight = Math.max(1 / NARROW_TARGET_COUNT, untestedPairWeight);
        conflictOddsPerWeight = probability / initialPairWeight;
    }

    /** Returns a weight for a conflict on one target, whose sum over the shared targets is similar for all pairs. */
    double getPairWeight(ChangeBelief partner) {
        return narrowFactor * wideFactor > partner.narrowFactor * partner.wideFactor
                ? narrowFactor * partner.wideFactor
                : partner.narrowFactor * wideFactor;
    }

    /** Returns the share of one target of {@code partner} in the weight of all pairs of this change. */
    double getPairShare(ChangeBelief partner) {
        return getPairWeight(partner) / initialPairWeight;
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

    /** Combines the suspicions, and returns whether the attributed risk has moved far since this last returned true. */
    boolean updateRisk() {
        if (removed) {
            return false;
        }
        mainSuspicion = null;
        prerequisiteSuspicion = null;
        double odds = 0;
        verdictRisk = 0;
        intermittentRisk = 0;
        for (Suspicion suspicion : suspicions) {
            odds += suspicion.getOwnOdds();
            if (suspicion.verdictRisk > verdictRisk) {
                verdictRisk = suspicion.verdictRisk;
                intermittentRisk = suspicion.intermittentRisk;
            }
            if (mainSuspicion == null || suspicion.attributedRisk > mainSuspicion.attributedRisk) {
                mainSuspicion = suspicion;
            }
            if (suspicion.prerequisiteProbability > getPrerequisiteProbability()) {
                prerequisiteSuspicion = suspicion;
            }
        }
        double maxVerdictRisk = verdictRisk;
        verdictRisk = Math.max(verdictRisk, odds / (1 + odds));
        // The further groups add as much to the risk with hints as to the risk without.
        attributedRisk =
                mainSuspicion == null ? 0 : Math.min(1, mainSuspicion.attributedRisk + verdictRisk - maxVerdictRisk);
        markStale();
        boolean hasMoved = Math.abs(attributedRisk - propagatedRisk) > PROPAGATION_THRESHOLD;
        propagatedRisk = hasMoved ? attributedRisk : propagatedRisk;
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
        attributedRisk = 0;
        untestedTargetCount = 0;
        mainSuspicion = null;
        prerequisiteSuspicion = null;
        entries.clear();
        suspicions.clear();
    }
}
