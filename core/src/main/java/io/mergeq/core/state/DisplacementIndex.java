package io.mergeq.core.state;

import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Displacement;
import io.mergeq.core.model.Internal;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the undecided changes that {@link QueueOrder} must read. It is derived state, which snapshots omit. A change must be removed
 * before its position, targets or containers change, or it enters or leaves the graph.
 */
@Internal
public final class DisplacementIndex {
    private static final Comparator<PendingChange> ORIGINAL_ORDER =
            Comparator.comparingLong(change -> change.getPosition().originalIndex());

    private final NavigableSet<PendingChange> displacedChangesInGraph = new TreeSet<>(ORIGINAL_ORDER);
    private final NavigableSet<PendingChange> containedChangesInGraph = new TreeSet<>(ORIGINAL_ORDER);

    // The changes with Displacement.MAINLINE, held or not.
    private final NavigableSet<PendingChange> blockingChanges = new TreeSet<>(ORIGINAL_ORDER);
    private final Map<String, NavigableSet<PendingChange>> blockingChangesByTarget = new HashMap<>();

    public void addChange(PendingChange change) {
        if (!change.resolved && change.getPosition().isDisplaced()) {
            displacedChangesInGraph.add(change);
        }
        if (!change.resolved
                && change.holdHistory != null
                && !change.holdHistory.separableContainers().isEmpty()) {
            containedChangesInGraph.add(change);
        }
        if (change.getPosition().displacement() == Displacement.MAINLINE) {
            blockingChanges.add(change);
            for (String target : change.getSpec().targets()) {
                blockingChangesByTarget
                        .computeIfAbsent(target, unused -> new TreeSet<>(ORIGINAL_ORDER))
                        .add(change);
            }
        }
    }

    public void removeChange(PendingChange change) {
        displacedChangesInGraph.remove(change);
        containedChangesInGraph.remove(change);
        if (blockingChanges.remove(change)) {
            for (String target : change.getSpec().targets()) {
                blockingChangesByTarget.computeIfPresent(target, (unused, changes) -> {
                    changes.remove(change);
                    return changes.isEmpty() ? null : changes;
                });
            }
        }
    }

    /** Returns the displaced changes that are not held, in their original order. */
    public List<PendingChange> listDisplacedChangesInGraph() {
        return List.copyOf(displacedChangesInGraph);
    }

    /** Returns the changes that are not held although other changes have had their commits, in their original order. */
    public List<PendingChange> listContainedChangesInGraph() {
        return List.copyOf(containedChangesInGraph);
    }

    public boolean hasBlockingChange() {
        return !blockingChanges.isEmpty();
    }

    /** Returns whether a fault of the mainline has displaced a change that conflicts with {@code change} and precedes it. */
    boolean hasBlockingPredecessor(PendingChange change) {
        ChangeSpec spec = change.getSpec();
        if (blockingChanges.isEmpty() || spec.affectsAllTargets()) {
            return hasPredecessor(blockingChanges, change);
        }
        return Stream.concat(spec.targets().stream(), Stream.of(ChangeSpec.ALL_TARGETS))
                .anyMatch(target -> hasPredecessor(blockingChangesByTarget.get(target), change));
    }

    private static boolean hasPredecessor(@Nullable NavigableSet<PendingChange> changes, PendingChange change) {
        return changes != null && changes.lower(change) != null;
    }
}
