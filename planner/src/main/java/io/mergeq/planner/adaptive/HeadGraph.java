package io.mergeq.planner.adaptive;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.state.PendingChange;
import io.mergeq.planner.inference.ChangeBelief;
import io.mergeq.planner.inference.OutcomeModel;
import it.unimi.dsi.fastutil.objects.ObjectRBTreeSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The dependency graph of the changes in the {@link PlanningWindow}. */
final class HeadGraph {
    private static final int NEAR_DEPENDENCY_COUNT = 24;

    private final Map<ChangeId, Head> heads = new HashMap<>();
    private final ObjectRBTreeSet<Head> orderedHeads = new ObjectRBTreeSet<>(Head.QUEUE_ORDER);
    private final BitSet usedBits = new BitSet();
    private final List<@Nullable Head> headsByBit = new ArrayList<>();

    /** Returns the heads in queue order. */
    Collection<Head> getHeads() {
        return orderedHeads;
    }

    @Nullable
    Head findFirstHead() {
        return orderedHeads.isEmpty() ? null : orderedHeads.first();
    }

    @Nullable
    Head findHead(ChangeId id) {
        return heads.get(id);
    }

    Head getHead(ChangeId id) {
        return Objects.requireNonNull(heads.get(id));
    }

    /** Returns a new array of the dependencies of {@code head}, in no particular order. */
    Head[] listDependencies(Head head) {
        return listHeads(head.dependencies, head.dependencyCount);
    }

    Head[] listDependents(Head head) {
        return listHeads(head.dependents, head.dependentCount);
    }

    /** Adds {@code change}, after all of its dependencies. It has dependents among its {@code neighbors} after a move. */
    Head addHead(PendingChange change, ChangeBelief belief, List<OutcomeModel.Neighbor> neighbors) {
        Head head = new Head(change, belief, usedBits.nextClearBit(0));
        usedBits.set(head.bit);
        if (head.bit == headsByBit.size()) {
            headsByBit.add(null);
        }
        headsByBit.set(head.bit, head);
        heads.put(head.id, head);
        orderedHeads.add(head);
        double sharedSum = 0;
        double maxSharedSum = Double.MIN_NORMAL;
        for (OutcomeModel.Neighbor neighbor : neighbors) {
            Head other = getHead(neighbor.change().getId());
            if (other.rank > head.rank) {
                addEdge(other, head, true);
                other.builds.forEach(tracked -> tracked.addDependency(head));
            } else {
                addEdge(head, other, head.dependencyCount < NEAR_DEPENDENCY_COUNT || neighbor.isPredecessor());
                sharedSum += (double) neighbor.sharedTargetCount() / other.targetCount;
                maxSharedSum += Math.min(1, (double) head.targetCount / other.targetCount);
            }
        }
        Collections.reverse(head.nearDependencies);
        head.overlap = Math.min(1, sharedSum / maxSharedSum);
        return head;
    }

    private static void addEdge(Head dependent, Head dependency, boolean isNear) {
        dependent.dependencies.set(dependency.bit);
        dependent.dependencyCount++;
        dependency.dependents.set(dependent.bit);
        dependency.dependentCount++;
        if (isNear) {
            dependent.nearDependencies.add(dependency);
        }
        if (dependent.change.getPendingParent() == dependency.change) {
            dependent.parent = dependency;
            dependency.children.add(dependent);
        }
    }

    void removeHead(Head head) {
        for (Head dependency : listDependencies(head)) {
            dependency.dependents.clear(head.bit);
            dependency.dependentCount--;
        }
        for (Head dependent : listDependents(head)) {
            dependent.dependencies.clear(head.bit);
            dependent.dependencyCount--;
        }
        head.children.forEach(child -> child.parent = null);
        if (head.parent != null) {
            head.parent.children.remove(head);
        }
        heads.remove(head.id);
        orderedHeads.remove(head);
        headsByBit.set(head.bit, null);
        usedBits.clear(head.bit);
        head.markResolved();
    }

    private Head[] listHeads(BitSet bits, int count) {
        Head[] result = new Head[count];
        int bit = -1;
        for (int index = 0; index < count; index++) {
            bit = bits.nextSetBit(bit + 1);
            result[index] = Objects.requireNonNull(headsByBit.get(bit));
        }
        return result;
    }
}
