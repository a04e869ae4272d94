package io.mergeq.core.state;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.Internal;
import java.util.Set;
import java.util.stream.Stream;

/** Queries about the undecided changes that contain the commits of another change. */
public final class Containers {
    private Containers() {}

    /** The hold of a suspect and a planner's hold end by themselves. After a rewrite conflict, {@code change} may have removed commits too. */
    public static boolean areContainersHeld(QueueView queue, PendingChange change) {
        return streamContainers(queue, change)
                .map(PendingChange::getHoldReason)
                .allMatch(reason -> reason != null
                        && reason != HoldReason.SUSPECTED
                        && !reason.isPlannerHold()
                        && reason != HoldReason.REWRITE_CONFLICT);
    }

    /** Returns the undecided containers of {@code change}, which is held for them. */
    @Internal
    public static Stream<PendingChange> streamContainers(QueueView queue, PendingChange change) {
        return change.getHoldHistory().awaitedChanges().stream()
                .flatMap(id -> Stream.ofNullable(queue.findUndecidedChange(id)));
    }

    /** Returns whether {@code change}, which is not held for its containers, would have to wait for one. */
    @Internal
    public static boolean hasEarlierContainer(QueueState state, PendingChange change) {
        return streamSeparableContainers(state, change)
                .anyMatch(container -> !state.getRules().orderRules().returnsDisplacedChanges()
                        || container.getPosition().precedes(change.getPosition()));
    }

    /** Returns whether {@code change} is the container of a held change, which would lose its index with it. */
    public static boolean isAwaitedContainer(QueueView queue, PendingChange change) {
        return queue.getMainline()
                .streamHeldChanges(HoldReason.CONTAINED)
                .anyMatch(other -> isHeldFor(other, change.getId()));
    }

    @Internal
    public static boolean isHeldFor(PendingChange change, ChangeId container) {
        return change.holdReason == HoldReason.CONTAINED
                && change.getHoldHistory().awaitedChanges().contains(container);
    }

    /** Returns the undecided containers ahead of which {@code change} may land. */
    public static Stream<PendingChange> streamSeparableContainers(QueueView queue, PendingChange change) {
        return change.getHoldHistory().separableContainers().stream()
                .flatMap(id -> Stream.ofNullable(queue.findUndecidedChange(id)));
    }

    /** Returns whether {@code change} contains one of {@code others}, or is contained in one. One push must not have both. */
    public static boolean isNestedWithAny(PendingChange change, Set<PendingChange> others) {
        return change.graph != null
                && change.graph.displacements.listContainedChangesInGraph().stream()
                        .anyMatch(contained -> contained.getHoldHistory().separableContainers().stream()
                                .map(change.graph::findChange)
                                .anyMatch(container -> container != null
                                        && (contained == change
                                                ? others.contains(container)
                                                : container == change && others.contains(contained))));
    }
}
