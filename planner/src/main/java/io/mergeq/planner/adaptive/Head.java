package io.mergeq.planner.adaptive;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.state.PendingChange;
import io.mergeq.planner.PlannerParameters;
import io.mergeq.planner.enumeration.DependencyOutcomes;
import io.mergeq.planner.inference.ChangeBelief;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The planner's state for one change in the {@link PlanningWindow}. */
final class Head {
    static final Comparator<Head> QUEUE_ORDER = (left, right) -> Long.compare(left.rank, right.rank);

    private static final double MIN_PROBABILITY = 1e-6;
    private static final double ABSOLUTE_TOLERANCE = 5e-4;
    private static final double RELATIVE_TOLERANCE = 0.15;

    final PendingChange change;
    final ChangeId id;
    final long rank;
    final long acceptedAtMs;
    final ChangeBelief belief;
    final int targetCount;

    /** The bit that stands for this head in {@link #dependencies} and {@link #dependents} of the others. */
    final int bit;

    final BitSet dependencies = new BitSet();
    final BitSet dependents = new BitSet();

    /** The newest dependencies, and the newest on each target. Every other one is a dependency of one of these. */
    final List<Head> nearDependencies = new ArrayList<>();

    final List<Head> children = new ArrayList<>(0);
    final List<TrackedBuild> builds = new ArrayList<>(2);
    final DelayCurve delayCurve = new DelayCurve();
    final HeadEntry fundingEntry;
    final HeadEntry preemptionEntry;

    /** A pseudo-random value. The sum over a path's excluded dependencies identifies the path. */
    final long pathKey;

    @Nullable
    Head parent;

    @Nullable
    CandidateStream candidates;

    int dependencyCount;
    int dependentCount;

    /** The number of dependencies that have landed. */
    int landedDependencyCount;

    /** The mean share of the smaller target set that this head has in common with a dependency. */
    double overlap = 1;

    boolean due;
    boolean outdated;
    double drift;

    /** A running build of a dependent that has reported this head's failure, and is kept running to repeat it for the verdict. */
    private @Nullable TrackedBuild repetition;

    /** The builds proposed in the latest round that have not been applied yet. */
    int proposedBuildCount;

    /** The design of the probe that was proposed last. */
    @Nullable
    ProbeDesign probeDesign;

    int finishedProbeCount;
    boolean urgent;

    /** When the change was accepted, or last returned from a hold. */
    long queuedAtMs;

    int holdCount;

    /** Whether the errors of a failed build have pointed to this change. */
    boolean hinted;

    /** See {@link PassRequirement#initializePassCount}. */
    int initialPassCount = 1;

    /** Whether the evidence suffices to fail the change, once a failed build's assumptions hold. */
    boolean rejectable;

    boolean resolved;
    long evaluatedAtMs;
    double durationMs;
    double informationRate;
    double cancelProbability;

    /** The probability that a failure which a dependency causes hides the head's own. */
    double maskingShare = 1;

    /** The factor by which running builds that have not failed yet lower the risk of an undiscovered cause. */
    double untestedRiskFactor = 1;

    double conflictRiskFactor = 1;

    /** The probability that the head's own running builds find a conflict that it has. */
    double conflictDetection;

    /** The expected number of running probes of dependents that exercise any one of the head's possible conflicts. */
    double poolCoverage;

    /** The risk of a conflict that neither running builds of the head nor those probes will locate. */
    double uncoveredConflictRisk;

    /** When a running build is expected to say more about this change; infinite if none runs. */
    double nextResultAtMs = Double.POSITIVE_INFINITY;

    // Copies of the belief's probabilities, so that the evaluation of a dependent reads one object.
    double attributedRisk;
    double defectRisk;
    double conflictRisk;

    private double ownProbability = 1;
    private double landProbability = 1;
    private DependencyOutcomes<Head> outcomesGivenParent;
    private DependencyOutcomes<Head> outcomes;

    Head(PendingChange change, ChangeBelief belief, int bit) {
        this.change = change;
        this.id = change.getId();
        this.belief = belief;
        this.rank = belief.getRank();
        this.targetCount = belief.getTargetCount();
        this.bit = bit;
        this.acceptedAtMs = change.getAcceptedAtMs();
        this.queuedAtMs = acceptedAtMs;
        this.urgent = isUrgent(change);
        this.pathKey = HashCommon.murmurHash3(change.getSequence() + 1);
        this.fundingEntry = new HeadEntry(this, rank);
        this.preemptionEntry = new HeadEntry(this, ~rank);
        this.outcomes = new DependencyOutcomes<>(this, 1);
        this.outcomesGivenParent = outcomes;
    }

    /** Returns a value that identifies the path that omits {@code excluded}. */
    static long computePathKey(List<Head> excluded) {
        long key = 0;
        for (int index = 0; index < excluded.size(); index++) {
            key += excluded.get(index).pathKey;
        }
        return key;
    }

    static boolean isUrgent(PendingChange change) {
        return change.isUrgent() || change.isPrioritized();
    }

    static List<PendingChange> getChanges(List<Head> heads) {
        return heads.stream().map(head -> head.change).toList();
    }

    static List<ChangeId> getIds(List<Head> heads) {
        return heads.isEmpty() ? List.of() : heads.stream().map(head -> head.id).toList();
    }

    @Nullable
    TrackedBuild findBuild(BuildId buildId) {
        return builds.stream()
                .filter(tracked -> tracked.build.getId().equals(buildId))
                .findFirst()
                .orElse(null);
    }

    /** Returns whether {@code failing}, a running build of a dependent, is or becomes this head's {@link #repetition}. */
    boolean claimRepetition(TrackedBuild failing) {
        if (repetition == null || repetition.build.getRecord().cancelReason() != null) {
            FailedTest test = belief.findFailingTest();
            boolean repeats = test != null
                    && failing.build.includesDependency(change)
                    && failing.failedTests.stream().anyMatch(test::isSameTest);
            repetition = repeats ? failing : null;
            outdated |= repeats;
        }
        return repetition == failing;
    }

    boolean expectsRepetition() {
        return repetition != null && repetition.build.getRecord().state() == BuildState.RUNNING;
    }

    /** Returns the stack parent of {@code dependency} if that is a dependency of this head too. */
    @Nullable
    Head findParentAmongDependencies(Head dependency) {
        Head other = dependency.parent;
        return other != null && dependencies.get(other.bit) ? other : null;
    }

    /** Returns the outcomes of {@code dependency}, given that its parent lands if that is a dependency too. */
    DependencyOutcomes<Head> getOutcomes(Head dependency) {
        return findParentAmongDependencies(dependency) == null ? dependency.outcomes : dependency.outcomesGivenParent;
    }

    /** Estimates the fraction of the targets of {@code dependency} that builds of this head exercise. */
    double estimateSharedFraction(Head dependency) {
        return Bounds.max(1, overlap * Math.min(targetCount, dependency.targetCount)) / dependency.targetCount;
    }

    /** Returns the probability that {@code dependency} hides the result of a build of this head that includes it, or is withdrawn. */
    double estimateExposure(Head dependency) {
        double fraction = estimateSharedFraction(dependency);
        double failingFraction = fraction;
        String target = dependency.attributedRisk > 0.01 ? dependency.belief.findFailingTarget() : null;
        if (target != null) {
            failingFraction = change.getSpec().affectsTarget(target) ? 1 : 0;
        }
        double exposure = (dependency.defectRisk + dependency.conflictRisk) * fraction
                + dependency.attributedRisk * failingFraction;
        return Bounds.min(0.99, dependency.cancelProbability + maskingShare * exposure);
    }

    void updateUncoveredRisk(PlannerParameters parameters) {
        double risk = conflictRisk + parameters.suspicionWeight() * Bounds.min(attributedRisk, 1 - attributedRisk) / 2;
        uncoveredConflictRisk = risk * (1 - conflictDetection) * Math.exp(-poolCoverage / parameters.poolSaturation());
    }

    void markEvaluated(long nowMs) {
        evaluatedAtMs = nowMs;
        outdated = false;
        drift = 0;
        for (TrackedBuild tracked : builds) {
            if (tracked.build.getRecord().state() != BuildState.RUNNING) {
                tracked.markStopped();
            }
        }
        builds.removeIf(build -> !build.isRelevant());
    }

    /** Drops every reference to other heads. */
    void markResolved() {
        resolved = true;
        nearDependencies.clear();
        children.clear();
        builds.forEach(TrackedBuild::markStopped);
        builds.clear();
        candidates = null;
        repetition = null;
        parent = null;
    }

    /** Returns the land probability that dependents' streams use. */
    double getLandProbability() {
        return landProbability;
    }

    boolean isLikelyToLand() {
        return landProbability >= 0.5;
    }

    /** Adopts the belief's probability if that has moved enough to reorder paths, and returns whether it has. */
    boolean publishProbability(PlannerParameters parameters) {
        belief.setParentLandProbability(parent == null ? 1 : parent.landProbability);
        attributedRisk = belief.getAttributedRisk();
        defectRisk = belief.getUntestedDefectProbability() * untestedRiskFactor;
        conflictRisk = belief.getUntestedConflictProbability() * conflictRiskFactor;
        double sound = 1 - attributedRisk - defectRisk - conflictRisk;
        sound += rejectable ? 0 : parameters.intermittentLandShare() * belief.getIntermittentProbability();
        double own = Bounds.clamp(sound * (1 - cancelProbability), MIN_PROBABILITY, 1 - MIN_PROBABILITY);
        double joint = Bounds.max(MIN_PROBABILITY, parent == null ? own : own * parent.landProbability);
        if (landProbability < 1
                && !exceedsTolerance(own, ownProbability)
                && !exceedsTolerance(joint, landProbability)) {
            return false;
        }
        ownProbability = own;
        landProbability = joint;
        outcomesGivenParent = new DependencyOutcomes<>(this, own);
        outcomes = parent == null ? outcomesGivenParent : new DependencyOutcomes<>(this, joint);
        return true;
    }

    private static boolean exceedsTolerance(double left, double right) {
        return Math.abs(left - right)
                > ABSOLUTE_TOLERANCE
                        + RELATIVE_TOLERANCE * Bounds.min(Bounds.min(left, right), 1 - Bounds.max(left, right));
    }
}
