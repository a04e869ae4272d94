package io.mergeq.planner.grouping;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.state.PendingChange;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the policy knows of one change, in the queue or outside it. */
final class ModeledChange {
    static final Comparator<ModeledChange> QUEUE_ORDER = Comparator.comparingLong(change -> change.rank);

    private static final int LATE_SETBACK_WEIGHT = 4;

    final ChangeSpec spec;
    final long acceptedAtMs;

    /** When its latency began to count. The time for which a change of low priority was deferred does not. */
    long waitingSinceMs;

    long enteredAtMs;

    /** The number of changes that entered the model earlier. */
    final long ordinal;

    final ModeledTarget[] targets;

    /** For each target, whether it has passed in a build with this change. */
    final boolean[] isCleared;

    /** The changes with a common target. Some may have become final since {@link #listNeighbors}. */
    final ArrayList<ModeledChange> neighbors = new ArrayList<>();

    /** At least the untested pairs with this change. */
    final ArrayList<ChangePair> pairs = new ArrayList<>();

    /** The running and passed builds that can land this change, or could before they reported a failure. */
    final List<ModeledBuild> landingBuilds = new ArrayList<>(2);

    int unclearedCount;
    int initialPartnerCount;

    /** The memory that the model has been charged for the change. */
    long chargedBytes;

    long rank;
    long mainlineIndex = Long.MAX_VALUE;
    long resolvedAtMs;

    /** Whether the change is in the dependency graph. */
    boolean isQueued;

    /** Whether the policy may build it: it is in the graph or held for its verification, and so are its ancestors. */
    boolean isBuildable;

    @Nullable
    Group group;

    /** Null unless the change is in the queue only for its verdict. Every path then omits it. */
    @Nullable
    VerdictAttempt attempt;

    /** The attempts that have ended because they kept a passed build waiting. Each doubles the time that the next one gets. */
    int interruptionCount;

    boolean hasPassedAttempt;
    /** Whether another leader has begun the attempt, on evidence that this one may lack. */
    boolean hasRestoredAttempt;

    // The priors.
    double defectPrior;
    double conflictPrior;
    double flakeHazard;

    // The posteriors that the change has caused a failure, that it can never land, and its greatest blame in one
    // cluster.
    double blame;
    double failureRisk;
    double topBlame;

    @Nullable
    FailureCluster blamedCluster;

    @Nullable
    ModeledChange blamedPartner;

    /** A cluster in which the change probably has a defect. */
    @Nullable
    FailureCluster provenCluster;

    /** The target that the latest failed build with this member has named, if the change affects it. */
    @Nullable
    ModeledTarget lastFailedTarget;

    // Whether the rates have counted a cause of this change.
    boolean hasPrerequisite;
    boolean hasConflict;

    // The risks of an undiscovered defect, an undiscovered conflict and a cancellation; their total with the blame; and
    // that of the stack.
    double defectRisk;
    double conflictRisk;
    boolean isConflictRiskOutdated;
    double cancelRisk;
    double ownRisk;
    double stackRisk;
    double hazard;

    double verifiedRisk;
    double weight = 1;
    double ageFactor = 1;
    long nextWeighingAtMs = Long.MIN_VALUE;

    /** The failed builds of this member since its latest pass. */
    int failureCount;

    /** Like {@link #failureCount}, with the failures that an outage or a broken mainline explains. */
    int totalFailureCount;

    /** The finished probes and the failed groups of this member, and its returns to a hold. Nothing resets it. */
    int setbackCount;

    /** For how many build durations it has been the oldest change that could be built. */
    double frontTime;

    int lostBuildCount;
    // Whether the change has not merged in a build since its latest pass, and in any build.
    boolean hasMergeFailure;
    boolean hadMergeFailure;

    boolean wasSuspect;

    boolean hasMainlineFault;

    /** Whether one of its required jobs has no worker. */
    boolean lacksWorker;

    long lastFailureAtMs = Long.MIN_VALUE;

    /** When the latest finished build of this member was funded, if that has passed. */
    long lastPassFundedAtMs = Long.MIN_VALUE;

    /** The probability that the likeliest of {@link #landingBuilds} lands the change. */
    double coverage;

    int runningTestCount;

    /** Whether a probe runs that has no other member. A second one could be its duplicate. */
    boolean hasSoloProbe;

    /** The probability that every running build of the change fails for another change's cause. */
    double testNeed = 1;

    /** The changes with which it has shared a probe since it last had no running test. */
    final List<ModeledChange> probeMates = new ArrayList<>(0);

    long idleSinceMs;
    boolean isAdmissible;

    /** Whether the change is held or in the queue only for its verdict, and no release for its landing has been proposed. */
    boolean awaitsAdmission;
    /** Whether no later neighbor may overtake the change: see {@link AcceptanceOrder}. */
    boolean keepsOrder;
    /** Whether a fault of the mainline has taken the change out of the queue. */
    boolean wasDisplaced;
    /** Whether this member has had an {@linkplain AcceptanceOrder#isOwnFailure own failure} in a merge, or in two builds. */
    boolean hasOwnFailure;
    /** The latest build with an own failure. One alone may be a flake. */
    private @Nullable BuildId ownFailureBuild;

    // Temporary storage.
    long treeMark;
    long visitMark;
    long optionMark;
    long memberMark;

    private @Nullable PendingChange pending;
    private @Nullable ModeledChange parent;

    ModeledChange(PendingChange pending, long ordinal, ModeledTarget[] targets, @Nullable ModeledChange parent) {
        this.pending = pending;
        this.spec = pending.getSpec();
        this.acceptedAtMs = pending.getAcceptedAtMs();
        this.waitingSinceMs = acceptedAtMs;
        this.ordinal = ordinal;
        this.targets = targets;
        this.isCleared = new boolean[targets.length];
        this.unclearedCount = targets.length;
        this.parent = parent;
        readPosition();
    }

    static double toHazard(double probability) {
        return probability == 0 ? 0 : -Math.log(1 - Math.min(probability, 0.9999));
    }

    static List<ChangeId> listIds(List<ModeledChange> changes) {
        return changes.stream().map(change -> change.spec.id()).toList();
    }

    /** Returns the state machine's view of this change, which must be undecided. */
    PendingChange getPending() {
        if (pending == null) {
            throw new IllegalStateException("change " + spec.id() + " is final");
        }
        return pending;
    }

    boolean isUndecided() {
        return pending != null;
    }

    boolean isLanded() {
        return mainlineIndex != Long.MAX_VALUE;
    }

    boolean isRejected() {
        return pending == null && !isLanded();
    }

    boolean isHeldForVerification() {
        return pending != null && pending.getHoldReason() == HoldReason.UNVERIFIED;
    }

    /** Returns the stack parent while that is undecided. */
    @Nullable
    ModeledChange getParent() {
        return parent != null && parent.isUndecided() ? parent : null;
    }

    /** Returns the index of {@code target} in {@link #targets}, or a negative number if the change does not affect it. */
    int findIndex(ModeledTarget target) {
        return spec.affectsAllTargets() ? 0 : Collections.binarySearch(spec.targets(), target.name);
    }

    boolean affectsTarget(ModeledTarget target) {
        return findIndex(target) >= 0;
    }

    /** Returns the term of this change in the signature of a path. */
    long getHash() {
        return HashCommon.murmurHash3(ordinal + 1);
    }

    /** Returns the undecided changes with a common target. */
    List<ModeledChange> listNeighbors() {
        neighbors.removeIf(neighbor -> neighbor.pending == null);
        return neighbors;
    }

    /** Records a running build of this member, which other changes and flakes fail with {@code buildHazard}. */
    void addRunningTest(double buildHazard, GroupingParameters parameters) {
        runningTestCount += buildHazard < parameters.testHazardLimit ? 1 : 0;
        testNeed *= -Math.expm1(-buildHazard);
    }

    void recordPass(ModeledBuild build) {
        lastPassFundedAtMs = build.fundedAtMs;
        if (build.isProbe) {
            recordSetback();
        }
        failureCount = 0;
        totalFailureCount = 0;

        lostBuildCount = 0;
        hasPassedAttempt |= attempt != null;
        hasMergeFailure = false;
    }

    void recordFailure(long nowMs, boolean isEvidence) {
        lastPassFundedAtMs = Long.MIN_VALUE;
        lastFailureAtMs = nowMs;
        failureCount += isEvidence ? 1 : 0;
        totalFailureCount++;
    }

    /** {@code build} may be recorded while it runs and again at its end. */
    void recordOwnFailure(BuildId build) {
        hasOwnFailure |= ownFailureBuild != null && !ownFailureBuild.equals(build);
        ownFailureBuild = build;
    }

    /** Each setback of a change that is late counts several times. */
    void recordSetback() {
        setbackCount += ChangeRisks.isLate(this) ? LATE_SETBACK_WEIGHT : 1;
    }

    void beginAttempt() {
        attempt = new VerdictAttempt();
        hasRestoredAttempt = false;
    }

    boolean isQueuedForLanding() {
        return isQueued && attempt == null;
    }

    /** Returns whether both changes are undecided, and this one was accepted first. */
    boolean precedes(ModeledChange other) {
        return pending != null
                && other.pending != null
                && PendingChange.ACCEPTANCE_ORDER.compare(pending, other.pending) < 0;
    }

    void readPosition() {
        isQueued = getPending().getHoldReason() == null;
        rank = getPending().getRank();
        awaitsAdmission = !isQueuedForLanding();
        isBuildable &= isQueued || isHeldForVerification();
        wasDisplaced |=
                getPending().getPosition().isDisplaced() && getPending().getHoldReason() != HoldReason.UNVERIFIED;
        if (!isQueued) {
            group = null;
            attempt = null;
            wasSuspect = false;
        }
    }

    /** Takes the change for tested on all its targets, and with all its partners. */
    void assumeVerified() {
        Arrays.fill(isCleared, true);
        unclearedCount = 0;
        pairs.forEach(pair -> pair.isTested = true);
        pairs.clear();
    }

    /** Drops every reference to other changes and to builds. */
    void markFinal(long timeMs) {
        pending = null;
        parent = null;
        resolvedAtMs = timeMs;
        isQueued = false;
        isBuildable = false;
        isAdmissible = false;
        keepsOrder = false;
        group = null;
        attempt = null;
        blamedCluster = null;
        blamedPartner = null;
        provenCluster = null;
        landingBuilds.clear();
        probeMates.clear();
        neighbors.clear();
        neighbors.trimToSize();
        pairs.clear();
        pairs.trimToSize();
    }

    @Override
    public String toString() {
        return spec.id().value();
    }
}
