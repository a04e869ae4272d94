package io.mergeq.core;

import java.util.HashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Moves changes out of the dependency graph and back. A change is held whenever its stack parent is. */
final class HoldManager {
    private final QueueState state;
    private final BuildManager builds;
    private final Consumer<PendingChange> evaluationScheduler;

    HoldManager(QueueState state, BuildManager builds, Consumer<PendingChange> evaluationScheduler) {
        this.state = state;
        this.builds = builds;
        this.evaluationScheduler = evaluationScheduler;
    }

    /** Holds {@code root} and its stack descendants. If {@code root} is already held, only its reason changes. */
    void holdChange(PendingChange root, HoldReason reason) {
        NavigableSet<PendingChange> worklist = new TreeSet<>(PendingChange.QUEUE_ORDER);
        for (PendingChange change = root; change != null; change = worklist.pollFirst()) {
            HoldReason ownReason = change == root ? reason : HoldReason.PARENT_HELD;
            boolean inGraph = change.holdReason == null;
            change.holdReason = ownReason;
            state.events.add(new MainlineEvent.ChangeHeld(change.getId(), ownReason));
            if (inGraph) {
                builds.invalidateBuilds(change);
                for (PendingChange dependent : change.dependents) {
                    builds.refuteBuilds(dependent, change, false);
                    evaluationScheduler.accept(dependent);
                    if (dependent.pendingParent == change) {
                        worklist.add(dependent);
                    }
                }
                state.graph.removeChange(change);
                state.mainline.heldChanges.put(change.getId(), change);
            }
        }
    }

    /** Releases, in queue order, the held changes that {@code filter} selects, except those whose parent stays held. */
    void releaseChanges(Predicate<PendingChange> filter) {
        for (PendingChange change : state.mainline.getHeldChanges()) {
            if (!hasHeldParent(change) && (change.holdReason == HoldReason.PARENT_HELD || filter.test(change))) {
                releaseChange(change);
            }
        }
    }

    /** Releases {@code root} and its stack descendants, so that a verdict of {@code root} reaches them. */
    void releaseStack(PendingChange root) {
        Set<ChangeId> releasedIds = new HashSet<>();
        for (PendingChange change : state.mainline.getHeldChanges()) {
            if (change == root || releasedIds.contains(change.getSpec().parent())) {
                releasedIds.add(change.getId());
                releaseChange(change);
            }
        }
    }

    /** Holds {@code change} if it is in the graph, and makes it affect every target. */
    void widenTargets(PendingChange change) {
        if (change.holdReason == null) {
            holdChange(change, HoldReason.GRAPH_EXTENDED);
        }
        change.widenTargets();
        state.pendingSubmissions.computeIfPresent(
                change.getId(),
                (id, old) -> new Submission(change.getSpec(), old.payload(), old.submitter(), old.contentDigest()));
    }

    boolean hasHeldParent(PendingChange change) {
        return state.mainline.heldChanges.containsKey(change.getSpec().parent());
    }

    private void releaseChange(PendingChange change) {
        state.mainline.heldChanges.remove(change.getId());
        change.resetForRelease(state.nextSequence++);
        state.graph.addChange(change);
        state.events.add(new MainlineEvent.ChangeReleased(
                change.getId(), change.getSequence(), change.getSpec().targets()));
    }
}
