package io.mergeq.planner.adaptive;

import io.mergeq.core.PendingChange;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.planner.inference.ChangeBelief;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The planner's mirror of the dependency graph. */
final class HeadGraph {
    private final Map<ChangeId, Head> heads = new Object2ObjectLinkedOpenHashMap<>();
    private final IdentityHashMap<ChangeBelief, Head> headsByBelief = new IdentityHashMap<>();

    /** Returns the heads in queue order. */
    Collection<Head> getHeads() {
        return heads.values();
    }

    @Nullable
    Head findHead(ChangeId id) {
        return heads.get(id);
    }

    Head getHead(ChangeBelief belief) {
        return Objects.requireNonNull(headsByBelief.get(belief));
    }

    /** Adds {@code change}, after all of its dependencies. */
    Head addHead(PendingChange change, ChangeBelief belief) {
        Head[] dependencies = new Head[change.getDependencies().size()];
        int index = 0;
        for (PendingChange dependency : change.getDependencies()) {
            dependencies[index++] = Objects.requireNonNull(heads.get(dependency.getId()));
        }
        PendingChange parent = change.getPendingParent();
        Head head = new Head(change, belief, dependencies, parent == null ? null : heads.get(parent.getId()));
        for (Head dependency : dependencies) {
            dependency.dependents.add(head);
        }
        heads.put(change.getId(), head);
        headsByBelief.put(belief, head);
        return head;
    }

    void removeHead(Head head) {
        heads.remove(head.id);
        headsByBelief.remove(head.belief);
        for (Head dependency : head.getDependencies()) {
            dependency.dependents.remove(Collections.binarySearch(dependency.dependents, head, Head.QUEUE_ORDER));
        }
        for (Head dependent : head.dependents) {
            dependent.observeResolvedDependency(head);
        }
        head.markResolved();
    }
}
