package io.mergeq.core.queue;

import io.mergeq.core.Internal;
import io.mergeq.core.QueueState;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.ledger.BuildManager;
import io.mergeq.core.mainline.HoldReason;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Moves changes out of the dependency graph and back. A change is held whenever its stack parent is. */
@Internal
public final class HoldManager {
    private final QueueState state;
    private final BuildManager builds;
    private final Consumer<PendingChange> evaluationScheduler;

    HoldManager(QueueState state, BuildManager builds, Consumer<PendingChange> evaluationScheduler) {
        this.state = state;
        this.builds = builds;
        this.evaluationScheduler = evaluationScheduler;
    }

    /**
     * Holds {@code root} and its stack descendants. If {@code root} is already held, only its reason changes. A contained change
     * that is being retried waits for its containers again, whatever {@code reason} is.
     */
    public void holdChange(PendingChange root, HoldReason reason) {
        NavigableSet<PendingChange> worklist = new TreeSet<>(PendingChange.QUEUE_ORDER);
        for (PendingChange change = root; change != null; change = worklist.pollFirst()) {
            List<ChangeId> containers = change.getHoldHistory().separableContainers();
            boolean isContained = containers.stream().anyMatch(id -> state.findUndecidedChange(id) != null);
            HoldReason ownReason =
                    isContained ? HoldReason.CONTAINED : change == root ? reason : HoldReason.PARENT_HELD;
            boolean inGraph = change.holdReason == null;
            change.holdReason = ownReason;
            if (state.rulesVersion >= RulesVersion.V4) {
                change.holdHistory = change.getHoldHistory().withHold(state.timeMs, ownReason);
            }
            if (isContained && inGraph) {
                change.holdHistory = change.getHoldHistory().withAwaitedChanges(containers);
            }
            state.events.add(new MainlineEvent.ChangeHeld(change.getId(), ownReason));
            if (inGraph) {
                builds.invalidateBuilds(change);
                for (PendingChange dependent : change.getDependents()) {
                    if (dependent.fundedBuildCount > 0) {
                        builds.refuteBuilds(dependent, change, false);
                        evaluationScheduler.accept(dependent);
                    }
                }
                worklist.addAll(change.pendingChildren);
                state.graph.removeChange(change);
                state.mainline.heldChanges.put(change.getId(), change);
            }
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
    void holdForPrerequisites(PendingChange change, List<PendingChange> prerequisites) {
        holdChange(change, HoldReason.PREREQUISITE_HELD);
        if (state.rulesVersion >= RulesVersion.V4 && change.holdReason == HoldReason.PREREQUISITE_HELD) {
            change.holdHistory = change.getHoldHistory()
                    .withAwaitedChanges(
                            prerequisites.stream().map(PendingChange::getId).toList());
        }
    }

    /** Gives the holds from before rules version 4 a history, as if they began now. */
    public void initializeHistories() {
        state.mainline
                .heldChanges
                .values()
                .forEach(change -> change.holdHistory = HoldHistory.createInitial(change.getSequence(), state.timeMs));
    }

    public void retryChange(PendingChange root) throws CommandRejectedException {
        if (root.holdReason == null || hasHeldParent(root)) {
            throw new CommandRejectedException(
                    Rejection.Reason.INVALID_ARGUMENT, "change " + root + " is not held, or its stack parent is");
        }
        if (root.holdReason == HoldReason.CONTAINED) {
            // No rule may take its containers for prerequisites.
            root.holdHistory = root.getHoldHistory().withAwaitedChanges(List.of());
        }
        root.holdHistory = root.getHoldHistory().withRetry();
        releaseChanges(root::equals);
    }

    /** Releases the suspects that are urgent or have no former dependency left, each with its stack descendants. */
    void releaseSuspects() {
        if (state.mainline.heldChanges.values().stream().anyMatch(this::isDueSuspect)) {
            releaseWhile(change ->
                    isDueSuspect(change) || (change.holdReason == HoldReason.PARENT_HELD && !hasHeldParent(change)));
        }
    }

    /** Releases the changes whose hold reason no longer applies, except those whose parent stays held. */
    public void releaseDueChanges() {
        releaseChanges(change -> false);
    }

    /** Like {@link #releaseDueChanges}, and also releases the changes that {@code filter} selects. */
    public void releaseChanges(Predicate<PendingChange> filter) {
        releaseWhile(change -> !hasHeldParent(change) && (isReleaseDue(change) || filter.test(change)));
    }

    /** Releases the changes whose targets are repaired, those that {@code filter} selects, and those that waited for them, in one order. */
    public void releaseRepairedChanges(Predicate<PendingChange> filter) {
        releaseChanges(change -> isRepaired(change)
                || filter.test(change)
                || (state.rulesVersion >= RulesVersion.V4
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
        releaseChanges(change -> verdict.state() != FinalState.LANDED
                && root.getId().equals(change.getSpec().parent()));
    }

    /** Holds {@code change} if it is in the graph, and makes it affect every target. */
    public void widenTargets(PendingChange change) {
        if (change.holdReason == null) {
            holdChange(change, HoldReason.GRAPH_EXTENDED);
        }
        change.widenTargets();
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
    private boolean hasUrgentMember(PendingChange root) {
        for (PendingChange change : state.mainline.heldChanges.values()) {
            PendingChange ancestor = change.urgent ? change : null;
            while (ancestor != null && ancestor != root) {
                ancestor = findHeldParent(ancestor);
            }
            if (ancestor != null) {
                return true;
            }
        }
        return false;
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
            return (!mayBeFix && awaitedIds.stream().anyMatch(state.mainline.heldChanges::containsKey))
                    || PrerequisiteRule.streamHeldPredecessors(state, suspect)
                            .filter(other ->
                                    awaitedIds.isEmpty() || PrerequisiteRule.isHeldOnlyBySuspects(state, other))
                            .anyMatch(other ->
                                    !spec.getSharedTargets(other.getSpec()).isEmpty());
        }
        // A later change that has moved ahead is no former dependency, and a stream of them would prolong the hold
        // without limit.
        return state.graph.hasConflictingChangeAhead(
                        suspect,
                        other -> state.rulesVersion < RulesVersion.V4 || other.getSequence() < suspect.getSequence())
                || state.mainline.heldChanges.values().stream()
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
        return state.mainline.heldChanges.get(change.getSpec().parent());
    }

    /** A parent that was released once follows its held child in queue order, so one pass may not suffice. */
    private void releaseWhile(Predicate<PendingChange> filter) {
        int previousCount = 0;
        while (previousCount != state.mainline.heldChanges.size()) {
            previousCount = state.mainline.heldChanges.size();
            for (PendingChange change : listInReleaseOrder()) {
                if (filter.test(change)) {
                    releaseChange(change);
                }
            }
        }
    }

    private List<PendingChange> listInReleaseOrder() {
        return state.rulesVersion < RulesVersion.V4
                ? state.mainline.getHeldChanges()
                : state.mainline.heldChanges.values().stream()
                        .sorted(PendingChange.ACCEPTANCE_ORDER)
                        .toList();
    }

    private boolean isReleaseDue(PendingChange change) {
        return switch (Objects.requireNonNull(change.holdReason)) {
            case PARENT_HELD, GRAPH_EXTENDED -> true;
            case REWRITE_CONFLICT, SUSPECTED, PREREQUISITE_HELD, CONTAINED -> false;
            case MAINLINE_BROKEN -> state.mainline.isVerified() && isRepaired(change);
            case MAINLINE_UNVERIFIED, MAINLINE_REWRITTEN -> state.mainline.isVerified();
        };
    }

    private void releaseChange(PendingChange change) {
        state.mainline.heldChanges.remove(change.getId());

        change.resetForRelease(state.nextSequence++);
        state.addToGraph(change);
        if (change.holdHistory != null) {
            change.holdHistory = change.holdHistory.withAwaitsCheck(RetryOrder.mustAwaitCheck(state, change));
        }
        state.events.add(new MainlineEvent.ChangeReleased(
                change.getId(), change.getSequence(), change.getSpec().targets()));
    }
}
