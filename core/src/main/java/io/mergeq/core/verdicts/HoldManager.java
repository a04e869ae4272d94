package io.mergeq.core.verdicts;

import io.mergeq.core.builds.BuildManager;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Fault;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.HoldHistory;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.MainlineBreakage;
import io.mergeq.core.model.Submission;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.AttributionState;
import io.mergeq.core.state.Containers;
import io.mergeq.core.state.DisplacedChanges;
import io.mergeq.core.state.HeldChanges;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Moves changes out of the dependency graph and back. A change is held whenever its stack parent is. */
@Internal
public final class HoldManager {
    private final QueueState state;
    private final HeldChanges heldChanges;
    private final BuildManager builds;
    private final FailureRules failureRules;
    private final QueueOrder order;
    private final Consumer<PendingChange> evaluationScheduler;

    /** What {@link #isDueSuspect} reads, apart from the containers of a held change. */
    private record SuspectInputs(
            long reorderingCount,
            long holdCount,
            @Nullable MainlineBreakage breakage,
            @Nullable Fault fault,
            boolean isFullBuildTimeout) {}

    /** The latest inputs under which no suspect was due. A new rules version gets new managers. */
    private @Nullable SuspectInputs evaluatedInputs;

    HoldManager(
            QueueState state,
            BuildManager builds,
            FailureRules failureRules,
            QueueOrder order,
            Consumer<PendingChange> evaluationScheduler) {
        this.state = state;
        this.heldChanges = state.mainline.heldChanges;
        this.builds = builds;
        this.failureRules = failureRules;
        this.order = order;
        this.evaluationScheduler = evaluationScheduler;
    }

    /**
     * Holds {@code root} and its stack descendants. If {@code root} is already held, only its reason changes. A contained change
     * that is being retried waits for its earlier containers again, whatever {@code reason} is.
     */
    public void holdChange(PendingChange root, HoldReason reason) {
        NavigableSet<PendingChange> worklist = new TreeSet<>(PendingChange.QUEUE_ORDER);
        for (PendingChange change = root; change != null; change = worklist.pollFirst()) {
            List<ChangeId> containers = change.getHoldHistory().separableContainers();
            boolean isContained = (change == root && reason == HoldReason.CONTAINED && !containers.isEmpty())
                    || Containers.hasEarlierContainer(state, change);
            HoldReason ownReason =
                    isContained ? HoldReason.CONTAINED : change == root ? reason : HoldReason.PARENT_HELD;
            boolean inGraph = change.holdReason == null;
            heldChanges.putChange(change, ownReason);
            if (state.getRules().orderRules().recordsHoldHistory()) {
                change.holdHistory = change.getHoldHistory().withHold(state.getTimeMs(), ownReason);
            }
            if (isContained && (inGraph || state.getRules().orderRules().returnsDisplacedChanges())) {
                change.holdHistory = change.getHoldHistory().withAwaitedChanges(containers);
            }
            state.events.add(new MainlineEvent.ChangeHeld(change.getId(), ownReason));
            if (inGraph) {
                builds.invalidateBuilds(change);
                for (PendingChange dependent : change.getDependents()) {
                    order.revokeOvertaking(dependent);
                    if (dependent.fundedBuildCount > 0) {
                        builds.refuteBuilds(dependent, change, false);
                        evaluationScheduler.accept(dependent);
                    }
                }
                worklist.addAll(change.pendingChildren);
                state.graph.removeChange(change);
            }
            order.recordHold(change, ownReason);
        }
    }

    public void holdSuspect(ChangeId id) throws CommandRejectedException {
        PendingChange change = state.requirePendingChange(id);
        if (change.urgent || change.isPrioritized() || state.mainline.isLanding(id)) {
            throw new CommandRejectedException(
                    Rejection.Reason.INVALID_ARGUMENT, "change " + id + " is urgent or landing, so it cannot be held");
        }
        holdChange(change, HoldReason.SUSPECTED);
    }

    /** Holds {@code change}, whose failure does not count while {@code prerequisites} are missing from its builds. */
    public void holdForPrerequisites(PendingChange change, List<PendingChange> prerequisites) {
        holdChange(change, HoldReason.PREREQUISITE_HELD);
        if (state.getRules().orderRules().recordsHoldHistory() && change.holdReason == HoldReason.PREREQUISITE_HELD) {
            change.holdHistory = change.getHoldHistory()
                    .withAwaitedChanges(
                            prerequisites.stream().map(PendingChange::getId).toList());
            order.recordPrerequisites(change, prerequisites);
        }
    }

    /** Gives the holds from before rules version 4 a history, as if they began now. */
    public void initializeHistories() {
        for (PendingChange change : heldChanges.getChanges()) {
            change.holdHistory = HoldHistory.createInitial(change.getSequence(), state.getTimeMs());
            heldChanges.addReleaseCandidate(change);
        }
    }

    public void retryChange(PendingChange root) throws CommandRejectedException {
        if (root.holdReason == null || hasHeldParent(root)) {
            throw new CommandRejectedException(
                    Rejection.Reason.INVALID_ARGUMENT, "change " + root + " is not held, or its stack parent is");
        }
        releaseForRetry(root);
    }

    void releaseForRetry(PendingChange root) {
        if (root.holdReason == HoldReason.CONTAINED) {
            // No rule may take its containers for prerequisites.
            root.holdHistory = root.getHoldHistory().withAwaitedChanges(List.of());
        }
        root.holdHistory = root.getHoldHistory().withRetry();
        releaseChanges(List.of(root));
    }

    /** Releases the suspects that are urgent or have no former dependency left, each with its stack descendants. */
    void releaseSuspects() {
        SuspectInputs inputs = new SuspectInputs(
                state.graph.getReorderingCount(),
                heldChanges.getModificationCount(),
                state.attribution.breakage,
                state.attribution.mainlineFault,
                state.attribution.isFullBuildTimeout);
        if (inputs.equals(evaluatedInputs)
                && heldChanges.streamContainedChanges().findAny().isEmpty()) {
            return;
        }
        List<PendingChange> suspects = Stream.concat(
                        heldChanges.streamChanges(HoldReason.SUSPECTED),
                        heldChanges.streamChanges(HoldReason.PREREQUISITE_HELD))
                .toList();
        state.graph.countSteps(suspects.size());
        if (suspects.stream().noneMatch(this::isDueSuspect)) {
            evaluatedInputs = inputs;
        } else {
            boolean releasesAnyChild = state.getRules().orderRules().returnsDisplacedChanges();
            releaseWhile(
                    suspects,
                    change -> isDueSuspect(change)
                            || (!hasHeldParent(change)
                                    && (releasesAnyChild
                                            ? isReleaseDue(change)
                                            : change.holdReason == HoldReason.PARENT_HELD)));
        }
    }

    /** Releases the changes whose hold reason no longer applies, except those whose parent stays held. */
    public void releaseDueChanges() {
        releaseChanges(List.of());
    }

    /** Like {@link #releaseDueChanges}, and also releases the changes that {@code filter} selects. It reads every held change. */
    public void releaseChanges(Predicate<PendingChange> filter) {
        releaseChanges(heldChanges.getChanges(), filter);
    }

    /** Like {@link #releaseDueChanges}, and also releases the held {@code changes}. */
    void releaseChanges(List<PendingChange> changes) {
        releaseChanges(changes, Set.copyOf(changes)::contains);
    }

    private void releaseChanges(Collection<PendingChange> candidates, Predicate<PendingChange> filter) {
        releaseWhile(candidates, change -> !hasHeldParent(change) && (isReleaseDue(change) || filter.test(change)));
    }

    /** Releases the changes whose targets are repaired, those that {@code filter} selects, and those that waited for them, in one order. */
    public void releaseRepairedChanges(Predicate<PendingChange> filter) {
        releaseChanges(change -> isRepaired(change)
                || filter.test(change)
                || (state.getRules().orderRules().recordsHoldHistory()
                        && change.holdReason == HoldReason.PREREQUISITE_HELD
                        && isDueSuspect(change)));
    }

    /** Holds {@code change}, whose targets time out on the mainline alone, until it is retried. */
    public void holdForSlowdown(PendingChange change) {
        holdChange(change, HoldReason.MAINLINE_BROKEN);
        change.holdHistory = change.getHoldHistory().withSlowdown();
    }

    /** Releases {@code root} and its stack children where they are held, so that a verdict of {@code root} reaches them. */
    void releaseForVerdict(PendingChange root, Verdict verdict) {
        if (root.holdReason != null) {
            releaseChange(root);
        }
        List<PendingChange> orphans = verdict.state() == FinalState.LANDED ? List.of() : heldChanges.listChildren(root);
        orphans.forEach(change -> change.unconfirmed = false);
        releaseChanges(orphans);
    }

    /** Holds {@code change} if it is in the graph, and makes it affect every target. */
    public void widenTargets(PendingChange change) {
        if (change.holdReason == null) {
            builds.getPasses().voidPassesWith(change);
            holdChange(change, HoldReason.GRAPH_EXTENDED);
        }
        state.graph.displacements.removeChange(change);
        change.widenTargets();
        heldChanges.recordModification();
        state.graph.displacements.addChange(change);
        Submission old = state.removePendingSubmission(change.getId());
        state.addPendingSubmission(
                new Submission(change.getSpec(), old.payload(), old.submitter(), old.contentDigest()));
    }

    public boolean hasHeldParent(PendingChange change) {
        return findHeldParent(change) != null;
    }

    private boolean isRepaired(PendingChange change) {
        return change.holdReason == HoldReason.MAINLINE_BROKEN
                && !change.getHoldHistory().isSlowdown()
                && !state.attribution.hasBreakageOn(change.listInputTargets());
    }

    private boolean isDueSuspect(PendingChange change) {
        return change.holdReason != null
                && change.holdReason.isCausedBySuspect()
                && !hasHeldParent(change)
                && (hasUrgentMember(change) || !hasFormerDependency(change));
    }

    /** Returns whether {@code root} or one of its held stack descendants is urgent. */
    boolean hasUrgentMember(PendingChange root) {
        List<PendingChange> stack = new ArrayList<>(List.of(root));
        for (int index = 0; index < stack.size(); index++) {
            stack.addAll(heldChanges.listChildren(stack.get(index)));
        }
        return stack.stream().anyMatch(PendingChange::isUrgent);
    }

    /** A held change keeps its rank. It waits for the stacks of earlier suspects too, which may hold its prerequisite. */
    private boolean hasFormerDependency(PendingChange suspect) {
        ChangeSpec spec = suspect.getSpec();
        if (suspect.holdReason == HoldReason.PREREQUISITE_HELD) {
            List<ChangeId> awaitedIds = suspect.getHoldHistory().listAllAwaitedChanges();
            // It may be the fix of the mainline, so once a suspect that it waited for has returned, it does not wait
            // for the repair.
            boolean mayBeFix = state.attribution.hasBreakageOn(spec.targets())
                    && awaitedIds.stream()
                            .map(state::findPendingChange)
                            .anyMatch(other ->
                                    other != null && other.getHoldHistory().suspectCount() > 0);
            return (!mayBeFix && awaitedIds.stream().anyMatch(id -> heldChanges.findChange(id) != null))
                    || failureRules
                            .streamHeldPredecessors(suspect)
                            .filter(other ->
                                    awaitedIds.isEmpty() || DisplacedChanges.isHeldOnlyBySuspects(state, other))
                            .anyMatch(other ->
                                    !spec.getSharedTargets(other.getSpec()).isEmpty());
        }
        // A later change that has moved ahead is no former dependency, and a stream of them would prolong the hold
        // without limit.
        return state.graph.hasConflictingChangeAhead(
                        suspect, other -> state.getRules().orderRules().isFormerDependency(other, suspect))
                || Stream.concat(
                                heldChanges.streamChanges(HoldReason.SUSPECTED),
                                heldChanges.streamChanges(HoldReason.PARENT_HELD))
                        .anyMatch(other -> isHeldOnlyByEarlierSuspects(other, suspect.getRank())
                                && !spec.getSharedTargets(other.getSpec()).isEmpty());
    }

    /** Any other hold of {@code change} or of an ancestor may last until the suspect with {@code rank} is released. */
    private boolean isHeldOnlyByEarlierSuspects(PendingChange change, long rank) {
        for (PendingChange member = change; member != null; member = findHeldParent(member)) {
            if (member.getRank() >= rank
                    || (member.holdReason != HoldReason.SUSPECTED && member.holdReason != HoldReason.PARENT_HELD)) {
                return false;
            }
        }
        return true;
    }

    private @Nullable PendingChange findHeldParent(PendingChange change) {
        return heldChanges.findChange(change.getSpec().parent());
    }

    /**
     * Releases the changes that match {@code filter}, in passes over the release order. Such a change must be due, or be one of {@code
     * candidates}. A parent that was released once follows its held child in queue order, so one pass may not suffice. An
     * unconfirmed change stays held when its other hold ends.
     */
    private void releaseWhile(Collection<PendingChange> candidates, Predicate<PendingChange> filter) {
        Comparator<PendingChange> releaseOrder = state.getRules().orderRules().getReleaseOrder();
        List<PendingChange> remainingChanges = new ArrayList<>(candidates);
        remainingChanges.addAll(listDueCandidates());
        boolean hasReleased = true;
        while (hasReleased && remainingChanges.stream().anyMatch(filter)) {
            hasReleased = false;
            NavigableSet<PendingChange> pass = new TreeSet<>(releaseOrder);
            pass.addAll(remainingChanges);
            remainingChanges.clear();
            for (PendingChange change = pass.pollFirst(); change != null; change = pass.pollFirst()) {
                boolean isSelected = filter.test(change);
                if (isSelected && !change.unconfirmed) {
                    for (PendingChange child : heldChanges.listChildren(change)) {
                        (releaseOrder.compare(child, change) > 0 ? pass : remainingChanges).add(child);
                    }
                    releaseChange(change);
                    hasReleased = true;
                    continue;
                }
                if (isSelected && change.holdReason != HoldReason.UNCONFIRMED) {
                    holdChange(change, HoldReason.UNCONFIRMED);
                }
                remainingChanges.add(change);
            }
        }
    }

    private List<PendingChange> listDueCandidates() {
        AttributionState attribution = state.attribution;
        var health = new HeldChanges.MainlineHealth(
                state.mainline.isVerified(),
                attribution.breakage != null,
                attribution.mainlineFault,
                attribution.isFullBuildTimeout);
        return heldChanges.listReleaseCandidates(health, change -> !hasHeldParent(change) && isReleaseDue(change));
    }

    /** {@link HeldChanges#listReleaseCandidates} must learn of every modification of what this method reads. */
    private boolean isReleaseDue(PendingChange change) {
        return switch (Objects.requireNonNull(change.holdReason)) {
            case PARENT_HELD, GRAPH_EXTENDED -> true;
            case REWRITE_CONFLICT, SUSPECTED, PREREQUISITE_HELD, CONTAINED, COMMIT_MISSING, UNVERIFIED, DEFERRED ->
                false;
            case UNCONFIRMED -> !change.unconfirmed;
            case MAINLINE_BROKEN -> state.mainline.isVerified() && isRepaired(change);
            case MAINLINE_UNVERIFIED, MAINLINE_REWRITTEN -> state.mainline.isVerified();
        };
    }

    private void releaseChange(PendingChange change) {
        heldChanges.removeChange(change);
        change.resetForRelease(state.allocateSequences(1));
        order.recordRelease(change);
        state.addToGraph(change);
        failureRules.recordRelease(change);
        state.events.add(new MainlineEvent.ChangeReleased(
                change.getId(), change.getSequence(), change.getSpec().targets()));
    }
}
