package io.mergeq.planner.adaptive;

import io.mergeq.core.PendingChange;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.planner.inference.OutcomeModel;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The dependency graph of the changes in the {@link PlanningWindow}. */
final class HeadGraph {
    private static final int NEAR_DEPENDENCY_COUNT = 24;

    private final Map<ChangeId, Head> heads = new LinkedHashMap<>();
    private final BitSet usedBits = new BitSet();
    private final List<@Nullable Head> headsByBit = new ArrayList<>();

    /** Returns the heads in queue order. */
    Collection<Head> getHeads() {
        return heads.values();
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

    /** Adds {@code change} to the graph and to {@code model}, after all of its dependencies. */
    Head addHead(PendingChange change, OutcomeModel model) {
        Head head = new Head(change, model.addChange(change.getSpec()), usedBits.nextClearBit(0));
        usedBits.set(head.bit);
        if (head.bit == headsByBit.size()) {
            headsByBit.add(null);
        }
        headsByBit.set(head.bit, head);
        heads.put(head.id, head);
        double sharedSum = 0;
        double maxSharedSum = Double.MIN_NORMAL;
        for (OutcomeModel.Dependency edge : model.findDependencies(head.belief)) {
            Head dependency = getHead(edge.change().getId());
            head.dependencies.set(dependency.bit);
            dependency.dependents.set(head.bit);
            dependency.dependentCount++;
            if (head.dependencyCount++ < NEAR_DEPENDENCY_COUNT || edge.isPredecessor()) {
                head.nearDependencies.add(dependency);
            }
            sharedSum += (double) edge.sharedTargetCount() / dependency.targetCount;
            maxSharedSum += Math.min(1, (double) head.targetCount / dependency.targetCount);
        }
        Collections.reverse(head.nearDependencies);
        head.overlap = Math.min(1, sharedSum / maxSharedSum);
        PendingChange parent = change.getPendingParent();
        if (parent != null) {
            head.parent = getHead(parent.getId());
            head.parent.children.add(head);
        }
        return head;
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
