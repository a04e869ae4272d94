package io.mergeq.planner.adaptive;

import io.mergeq.core.Build;
import io.mergeq.core.PendingChange;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.planner.enumeration.DependencyOutcomes;
import io.mergeq.planner.inference.ChangeBelief;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The planner's state for one pending change. */
final class Head {
    /** A change is failed only once the probability that this is a false rejection is at most this. */
    static final double MAX_FALSE_REJECTION_PROBABILITY = 0.012;

    private static final double MIN_PROBABILITY = 1e-6;
    private static final double ABSOLUTE_TOLERANCE = 5e-4;
    private static final double RELATIVE_TOLERANCE = 0.15;
    private static final int MAX_LINEAR_SEARCH_SIZE = 32;

    static final Comparator<Head> QUEUE_ORDER = (left, right) -> Long.compare(left.sequence, right.sequence);

    final PendingChange change;
    final ChangeId id;
    final long sequence;
    final long acceptedAtMs;
    final ChangeBelief belief;
    private Head[] dependencies;
    private double[] sharedFractions;
    final List<Head> dependents = new ArrayList<>();
    final List<TrackedBuild> builds = new ArrayList<>(2);
    final DelayCurve delayCurve = new DelayCurve();
    final HeadEntry fundingEntry;
    final HeadEntry preemptionEntry;

    /** A pseudo-random value. The sum over a path's excluded dependencies identifies the path. */
    private final long pathKey;

    @Nullable
    Head parent;

    @Nullable
    CandidateStream candidates;

    boolean due;
    boolean outdated;
    double drift;

    /** The builds proposed in the latest round that have not been applied yet. */
    int proposedBuildCount;

    boolean everFunded;
    boolean urgent;
    boolean oldest;
    boolean suspect;
    boolean resolved;
    long evaluatedAtMs;
    double durationMs;
    double cancelProbability;

    /** The factor by which running builds that have not failed yet lower the risk of an undiscovered cause. */
    double untestedRiskFactor = 1;

    /** When a running build is expected to say more about this change; infinite if none runs. */
    double nextResultAtMs = Double.POSITIVE_INFINITY;

    private boolean hasResolvedDependency;
    private double ownProbability = 1;
    private double landProbability = 1;
    private DependencyOutcomes<Head> outcomesGivenParent;
    private DependencyOutcomes<Head> outcomes;

    Head(PendingChange change, ChangeBelief belief, Head[] dependencies, @Nullable Head parent) {
        this.change = change;
        this.id = change.getId();
        this.belief = belief;
        this.sequence = change.getSequence();
        this.acceptedAtMs = change.getAcceptedAtMs();
        this.urgent = change.isUrgent();
        this.dependencies = dependencies;
        this.sharedFractions = new double[dependencies.length];
        for (int index = 0; index < dependencies.length; index++) {
            sharedFractions[index] = belief.getSharedFraction(dependencies[index].belief);
        }
        this.parent = parent;
        this.pathKey = HashCommon.murmurHash3(change.getSequence() + 1);
        this.fundingEntry = new HeadEntry(this, change.getSequence());
        this.preemptionEntry = new HeadEntry(this, -change.getSequence());
        this.outcomes = new DependencyOutcomes<>(this, 1);
        this.outcomesGivenParent = outcomes;
    }

    /** Returns a value that identifies the path that omits {@code excluded}. */
    static long computePathKey(List<Head> excluded) {
        long key = 0;
        for (Head dependency : excluded) {
            key += dependency.pathKey;
        }
        return key;
    }

    /** Returns the pending dependencies, in queue order. The caller must not mutate the array. */
    Head[] getDependencies() {
        if (hasResolvedDependency) {
            removeResolvedDependencies();
        }
        return dependencies;
    }

    /** Defers the removal of {@code dependency}, so that hundreds of simultaneous landings cost one pass. */
    void observeResolvedDependency(Head dependency) {
        hasResolvedDependency = true;
        if (parent == dependency) {
            parent = null;
        }
    }

    /** Drops every reference to other heads. */
    void markResolved() {
        resolved = true;
        dependencies = new Head[0];
        dependents.clear();
        builds.clear();
        candidates = null;
        parent = null;
    }

    /** Returns the fraction of the targets of the dependency at {@code index} that builds of this head exercise. */
    double getSharedFraction(int index) {
        return sharedFractions[index];
    }

    int getDependencyIndex(Head dependency) {
        Head[] pending = getDependencies();
        if (pending.length > MAX_LINEAR_SEARCH_SIZE) {
            return Arrays.binarySearch(pending, dependency, QUEUE_ORDER);
        }
        // A linear search compares references, so it reads none of the other heads.
        int index = 0;
        while (pending[index] != dependency) {
            index++;
        }
        return index;
    }

    void addBuild(Build build) {
        builds.add(new TrackedBuild(build, this));
        everFunded = true;
    }

    void markEvaluated(long nowMs) {
        evaluatedAtMs = nowMs;
        outdated = false;
        drift = 0;
        builds.removeIf(build -> !build.isRelevant());
    }

    /** Returns the land probability that dependents' streams use. */
    double getLandProbability() {
        return landProbability;
    }

    DependencyOutcomes<Head> getOutcomes() {
        return outcomes;
    }

    DependencyOutcomes<Head> getOutcomesGivenParent() {
        return outcomesGivenParent;
    }

    /** Returns whether the evidence suffices to fail the change, once a failed build's assumptions hold. */
    boolean isRejectable() {
        return 1 - belief.getBlameProbability() <= MAX_FALSE_REJECTION_PROBABILITY;
    }

    /** Adopts the belief's probability if that has moved enough to reorder paths, and returns whether it has. */
    boolean publishProbability() {
        double unblamed = 1 - belief.getBlameProbability();
        double sound = unblamed - (unblamed - belief.getSoundProbability()) * untestedRiskFactor;
        double own = Bounds.clamp(sound * (1 - cancelProbability), MIN_PROBABILITY, 1 - MIN_PROBABILITY);
        suspect = SuspectGroups.isSuspect(this);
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

    private void removeResolvedDependencies() {
        hasResolvedDependency = false;
        int pendingCount = 0;
        for (int index = 0; index < dependencies.length; index++) {
            if (!dependencies[index].resolved) {
                dependencies[pendingCount] = dependencies[index];
                sharedFractions[pendingCount++] = sharedFractions[index];
            }
        }
        dependencies = Arrays.copyOf(dependencies, pendingCount);
    }

    private static boolean exceedsTolerance(double left, double right) {
        return Math.abs(left - right)
                > ABSOLUTE_TOLERANCE
                        + RELATIVE_TOLERANCE * Bounds.min(Bounds.min(left, right), 1 - Bounds.max(left, right));
    }
}
