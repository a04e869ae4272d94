package io.mergeq.core.state;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.DeferredFailure;
import io.mergeq.core.model.HoldHistory;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.PassRecord;
import io.mergeq.core.model.QueuePosition;
import io.mergeq.core.model.SequenceSet;
import io.mergeq.core.model.TargetSet;
import io.mergeq.core.model.Verdict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A live view of a change in the dependency graph. Only the state machine mutates it. */
public final class PendingChange {
    public static final Comparator<PendingChange> QUEUE_ORDER =
            (first, second) -> Long.compare(first.getRank(), second.getRank());

    /** A total order that no hold or move changes, from rules version 4 on. */
    public static final Comparator<PendingChange> ACCEPTANCE_ORDER = Comparator.comparingLong(
                    PendingChange::getAcceptedAtMs)
            .thenComparingLong(
                    change -> change.holdHistory == null ? change.sequence : change.holdHistory.firstSequence());

    /** The number of cancelled or lost builds retained per change. Older ones remain only in the event log. */
    static final int MAX_INCONCLUSIVE_BUILDS = 32;

    /** Exceeds every sequence. */
    private static final long RANKS_PER_SEQUENCE = 1L << 31;

    private ChangeSpec spec;
    private long sequence;
    private final long acceptedAtMs;
    private QueuePosition position;

    @Internal
    public final List<PendingChange> pendingChildren = new ArrayList<>();

    /** The dependents with a path that omits this change. {@link OmissionIndex} maintains it and {@link #indexedOmissions}. */
    final List<PendingChange> omittingDependents = new ArrayList<>();

    /** The changes that landed ahead of this one although their payloads name it. */
    @Internal
    public final List<ChangeId> landedReferrers = new ArrayList<>();

    @Internal
    public final List<Build> runningBuilds = new ArrayList<>();

    final List<Build> cancellingBuilds = new ArrayList<>();

    /** The builds in the {@link GroupLedger} of which this change is a member. */
    @Internal
    public final List<Build> groups = new ArrayList<>(0);

    @Internal
    public final List<Build> conclusiveBuilds = new ArrayList<>();

    @Internal
    public final List<Build> inconclusiveBuilds = new ArrayList<>();

    /** Also counts evicted builds. A snapshot omits those, so no result of a command may depend on it. */
    @Internal
    public final LossCounter lossCounter = new LossCounter();

    @Internal
    public Conflicts conflicts = new Conflicts(this, List.of());

    /** The dependencies whose {@link #omittingDependents} list this change. */
    SequenceSet indexedOmissions = SequenceSet.EMPTY;

    @Nullable
    @Internal
    public DependencyGraph graph;

    @Nullable
    @Internal
    public PendingChange pendingParent;

    @Nullable
    @Internal
    public HoldReason holdReason;

    @Nullable
    @Internal
    public HoldHistory holdHistory;

    @Nullable
    @Internal
    public DeferredFailure deferredFailure;

    @Internal
    public List<AttributionCheck> retainedChecks = List.of();

    @Internal
    public PassRecord passRecord = PassRecord.EMPTY;

    @Internal
    public int requiredPassCount = 1;

    @Internal
    public int fundedBuildCount;

    @Internal
    public boolean urgent;

    @Internal
    public boolean unconfirmed;

    @Nullable
    @Internal
    public String separationReason;

    /** The smallest index that an urgency has moved the change ahead of, or null if it is at its {@link #getPosition}. */
    @Nullable
    @Internal
    public Long moveBarrier;

    /** Marks the change during a {@link ConflictSearch}. */
    boolean visited;

    /** Whether the change is outside the graph: final or held. */
    @Internal
    public boolean resolved;

    @Internal
    public PendingChange(ChangeSpec spec, long sequence, long acceptedAtMs) {
        this.spec = spec;
        this.sequence = sequence;
        this.acceptedAtMs = acceptedAtMs;
        this.position = QueuePosition.createAt(sequence);
    }

    @Internal
    public static SequenceSet collectSequences(List<PendingChange> changes) {
        return SequenceSet.of(changes.stream().mapToLong(PendingChange::getSequence));
    }

    public ChangeId getId() {
        return spec.id();
    }

    public ChangeSpec getSpec() {
        return spec;
    }

    /** Returns the index in the order of acceptances and releases. A move does not change it. */
    public long getSequence() {
        return sequence;
    }

    /** Returns whether a restore or a recovery has held the change, and nobody has confirmed since that it should still land. */
    public boolean isUnconfirmed() {
        return unconfirmed;
    }

    public QueuePosition getPosition() {
        return position;
    }

    /** Returns the position for a snapshot: null if it follows from the sequence, as it does before rules version 5. */
    @Internal
    public @Nullable QueuePosition getStoredPosition() {
        return position.equals(QueuePosition.createAt(sequence)) ? null : position;
    }

    /** The index of a change in the graph may change only through {@link DependencyGraph#moveChange}. */
    @Internal
    public void setPosition(QueuePosition newPosition) {
        position = newPosition;
    }

    /** Returns the key of {@link #QUEUE_ORDER}. Every dependency has a smaller one. Only a move or a release changes it. */
    public long getRank() {
        return computeRank(position.index(), moveBarrier);
    }

    @Internal
    public static long computeRank(long index, @Nullable Long barrier) {
        return barrier == null ? (index + 1) * RANKS_PER_SEQUENCE - 1 : barrier * RANKS_PER_SEQUENCE + index;
    }

    public long getAcceptedAtMs() {
        return acceptedAtMs;
    }

    /** Returns why the change is held, or null while it is in the graph. */
    public @Nullable HoldReason getHoldReason() {
        return holdReason;
    }

    /** Returns the stored history, or for a change without one, that of a hold at its acceptance. */
    public HoldHistory getHoldHistory() {
        return holdHistory != null ? holdHistory : HoldHistory.createInitial(sequence, acceptedAtMs);
    }

    /** Returns whether the change has returned from a hold. */
    public boolean wasReleased() {
        return holdHistory != null && holdHistory.firstSequence() != sequence;
    }

    /** Returns whether a pass of this change lands it only after a check of the mainline: see {@link Displacement#MAINLINE}. */
    public boolean isAwaitingCheck() {
        return !urgent
                && !isPrioritized()
                && ((holdHistory != null && holdHistory.awaitsCheck())
                        || (graph != null
                                && !position.mayOvertake()
                                && graph.displacements.hasBlockingPredecessor(this)));
    }

    /** Returns whether the latest failure of this change did not count because its builds lacked {@code dependency}. */
    public boolean isAwaitingPrerequisite(PendingChange dependency) {
        return holdHistory != null
                && holdHistory.mayAwaitChange(dependency.getId())
                && ACCEPTANCE_ORDER.compare(dependency, this) < 0;
    }

    /** Returns whether a failure of this change waits for the leader's decision. It then gets only confirming builds. */
    public boolean isFailureDeferred() {
        return deferredFailure != null;
    }

    /** Returns the deferred failure if git has refused this change. The change does not land meanwhile. */
    public Verdict.@Nullable Failed findDeferredRejection() {
        return deferredFailure == null ? null : deferredFailure.rejection();
    }

    /** Returns the checks that {@link AttributionCommand.RetainChecks} has named last, without the targets of other changes. */
    public List<AttributionCheck> getRetainedChecks() {
        return retainedChecks;
    }

    /** Returns the number of groups of overlapping builds that were lost. It may be smaller after a restart. */
    public int getLossIncidentCount() {
        return lossCounter.getIncidentCount();
    }

    /** Returns the number of matching passes that the change needs to land: see {@link Command.RequirePasses}. */
    public int getRequiredPassCount() {
        return requiredPassCount;
    }

    /** Returns, for users, why the change lands only from a build of its own, or null if it may land in a group. */
    public @Nullable String findSeparationReason() {
        return separationReason;
    }

    /** Returns the groups of which this change is a member, in funding order, while they are unfinished or can land. */
    public List<Build> getGroups() {
        return Collections.unmodifiableList(groups);
    }

    /** Returns whether it is in the graph, or held only until probes have tested it. */
    public boolean needsBuilds() {
        return holdReason == null || holdReason == HoldReason.UNVERIFIED;
    }

    /** Returns whether the change has been a member of any build, whatever its result. */
    public boolean hasHadBuild() {
        return fundedBuildCount > 0;
    }

    /** Returns whether one of {@link #getBuilds} is not invalidated. */
    @Internal
    public boolean hasValidBuild() {
        Predicate<Build> isValid = build -> build.getRecord().cancelReason() != CancelReason.INVALIDATED;
        return !runningBuilds.isEmpty()
                || !conclusiveBuilds.isEmpty()
                || cancellingBuilds.stream().anyMatch(isValid)
                || inconclusiveBuilds.stream().anyMatch(isValid);
    }

    public boolean isUrgent() {
        return urgent;
    }

    /** Returns whether the change was moved ahead, because it or a stack descendant is urgent. */
    public boolean isPrioritized() {
        return moveBarrier != null;
    }

    /** Returns the stack parent while that is pending. It is always one of {@link #getDependencies}. */
    public @Nullable PendingChange getPendingParent() {
        return pendingParent;
    }

    /** Returns the pending stack ancestors in queue order. */
    public List<PendingChange> getPendingAncestors() {
        List<PendingChange> ancestors = new ArrayList<>();
        for (PendingChange ancestor = pendingParent; ancestor != null; ancestor = ancestor.pendingParent) {
            ancestors.add(ancestor);
        }
        Collections.reverse(ancestors);
        return ancestors;
    }

    /** Returns the changes whose {@link #getPendingParent} is this one, in queue order. */
    public List<PendingChange> getPendingChildren() {
        return pendingChildren.stream().sorted(QUEUE_ORDER).toList();
    }

    /**
     * Returns the queues that hold the conflicting changes: that of the changes which affect all targets, and then the distinct ones of its
     * targets, in no defined order. A change that itself affects all targets has only the queue of all changes. A final or held one has none.
     */
    public List<TargetQueue> getConflictQueues() {
        return conflicts.getQueues();
    }

    public boolean hasDependencies() {
        return conflicts.hasDependencies();
    }

    /** Returns whether an unresolved dependency affects {@code target}. */
    public boolean hasDependencyOn(String target) {
        return conflicts.hasDependencyOn(target);
    }

    /** Returns whether {@code other} is an unresolved dependency. */
    public boolean dependsOn(PendingChange other) {
        return !resolved && !other.resolved && other.getRank() < getRank() && spec.sharesTarget(other.spec);
    }

    /** Tests the unresolved dependencies up to the first mismatch. One may be tested once for each shared target. */
    public boolean allDependenciesMatch(Predicate<PendingChange> predicate) {
        return conflicts.allDependenciesMatch(predicate);
    }

    /** Counts the unresolved dependencies, without reading a queue of {@link #getConflictQueues} that is longer than all others together. */
    public int countDependencies() {
        return conflicts.countDependencies();
    }

    /** Computes the unresolved dependencies in queue order, in time linear in {@link #getConflictQueues}. */
    public List<PendingChange> getDependencies() {
        return listNearestDependencies(Integer.MAX_VALUE);
    }

    /** Computes the last {@code limit} of {@link #getDependencies}, in time linear in {@code limit} for each target. */
    public List<PendingChange> listNearestDependencies(int limit) {
        return conflicts.listNearestDependencies(limit);
    }

    /** Like {@link #getDependencies}, for the pending changes that depend on this one. */
    public List<PendingChange> getDependents() {
        return conflicts.listDependents();
    }

    /** Returns the builds of this head that run and have no cancel request. */
    public List<Build> getRunningBuilds() {
        return Collections.unmodifiableList(runningBuilds);
    }

    /** Returns {@link #getRunningBuilds}, and then the {@link #getGroups} that run and have no cancel request. */
    public List<Build> listRunningBuildsAndGroups() {
        return groups.isEmpty()
                ? getRunningBuilds()
                : Stream.concat(
                                runningBuilds.stream(),
                                groups.stream()
                                        .filter(group -> group.getRecord().state() == BuildState.RUNNING))
                        .toList();
    }

    /** Returns the builds of this head that passed or failed, in completion order. */
    public List<Build> getConclusiveBuilds() {
        return Collections.unmodifiableList(conclusiveBuilds);
    }

    /** Returns the retained builds of this head that were lost, cancelled or discarded, in completion order. */
    public List<Build> getInconclusiveBuilds() {
        return Collections.unmodifiableList(inconclusiveBuilds);
    }

    /** Returns the retained builds and groups of this change in funding order. */
    public List<BuildRecord> getBuildRecords() {
        return Stream.concat(getBuilds().stream(), groups.stream())
                .sorted(Build.FUNDING_ORDER)
                .map(Build::getRecord)
                .toList();
    }

    /** Returns a copy of the retained builds. {@link #addBuild} restores them from this order. */
    public List<Build> getBuilds() {
        List<Build> builds = new ArrayList<>(runningBuilds);
        builds.addAll(cancellingBuilds);
        builds.addAll(conclusiveBuilds);
        builds.addAll(inconclusiveBuilds);
        return builds;
    }

    /** Returns the targets whose breakage can fail this change: its own, and the added dependencies that its builds report. */
    public List<String> listInputTargets() {
        return TargetSet.computeUnion(
                spec.targets(),
                getBuilds().stream()
                        .flatMap(build -> build.getRecord().addedDependencies().stream())
                        .toList());
    }

    @Internal
    public void widenTargets() {
        spec = spec.withAdditionalTargets(List.of(ChangeSpec.ALL_TARGETS));
    }

    @Internal
    public void resetForRelease(long newSequence) {
        sequence = newSequence;
        moveBarrier = null;
        holdReason = null;
        resolved = false;
    }

    @Internal
    public void addBuild(Build build) {
        getBuildList(build.getRecord()).add(build);
        if (graph != null && build.getRecord().result() == BuildResult.FAILED) {
            graph.addFailingChange(this);
        }
        if (BuildFailure.isAttributableLoss(build)) {
            lossCounter.addLoss(build);
        }
        if (inconclusiveBuilds.size() > MAX_INCONCLUSIVE_BUILDS) {
            inconclusiveBuilds.remove(0);
        }
    }

    @Internal
    public void removeBuild(Build build) {
        getBuildList(build.getRecord()).remove(build);
    }

    private List<Build> getBuildList(BuildRecord build) {
        BuildResult result = build.result();
        if (result == null) {
            return build.state() == BuildState.RUNNING ? runningBuilds : cancellingBuilds;
        }
        return result.isConclusive() && build.cancelReason() != CancelReason.INVALIDATED
                ? conclusiveBuilds
                : inconclusiveBuilds;
    }

    @Override
    public String toString() {
        return spec.id().value();
    }
}
