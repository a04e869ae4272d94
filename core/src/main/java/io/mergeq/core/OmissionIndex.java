package io.mergeq.core;

import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.queue.ChangeSpec;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Finds the heads with a build that a landing contradicts. Nearly every build assumes that a dependency lands, so the
 * index saves a landing from reading the builds of all its dependents. It is derived state, which snapshots omit.
 *
 * <p>A path omits few dependencies, and each of them lists its head. A probe omits nearly all, so its head is listed by
 * target instead, until a landing has contradicted the probe on that target.
 */
final class OmissionIndex {
    private final Map<String, Set<PendingChange>> probedHeadsByTarget = new HashMap<>();

    void addBuild(Build build) {
        PendingChange head = build.getHead();
        if (build.getKind() != BuildKind.PROBE) {
            for (PendingChange dependency : head.dependencies) {
                if (!build.includesDependency(dependency) && dependency.omittingDependents.lastIndexOf(head) < 0) {
                    dependency.omittingDependents.add(head);
                }
            }
        } else if (!head.dependencies.isEmpty()) {
            head.probed = true;
            for (String target : head.getSpec().targets()) {
                probedHeadsByTarget
                        .computeIfAbsent(target, unused -> new HashSet<>())
                        .add(head);
            }
        }
    }

    /** Removes {@code change}, which must still have its edges. */
    void removeChange(PendingChange change) {
        change.omittingDependents.clear();
        change.dependencies.forEach(dependency -> dependency.omittingDependents.remove(change));
        removeProbedHead(change);
    }

    private void removeProbedHead(PendingChange change) {
        if (change.probed) {
            change.probed = false;
            for (String target : change.getSpec().targets()) {
                updateProbedHeads(target, heads -> heads.remove(change));
            }
        }
    }

    /**
     * Returns, in queue order, at least the dependents with a build that the landing of {@code change} contradicts on a
     * new target. The caller must record those contradictions.
     */
    Collection<PendingChange> pollContradictedHeads(PendingChange change) {
        Set<PendingChange> result = new TreeSet<>(PendingChange.QUEUE_ORDER);
        result.addAll(change.omittingDependents);
        if (change.getSpec().affectsAllTargets()) {
            change.dependents.stream().filter(head -> head.probed).forEach(result::add);
            result.stream().filter(head -> head.pendingParent == null).forEach(this::removeProbedHead);
            return result;
        }
        Consumer<Set<PendingChange>> collector = heads -> heads.removeIf(head -> {
            if (head.getSequence() <= change.getSequence()) {
                return false;
            }
            result.add(head);
            // A probe includes the stack ancestors of its head, so their landing does not contradict it.
            return head.pendingParent == null;
        });
        updateProbedHeads(ChangeSpec.ALL_TARGETS, collector);
        change.getSpec().targets().forEach(target -> updateProbedHeads(target, collector));
        return result;
    }

    private void updateProbedHeads(String target, Consumer<Set<PendingChange>> mutation) {
        probedHeadsByTarget.computeIfPresent(target, (unused, heads) -> {
            mutation.accept(heads);
            return heads.isEmpty() ? null : heads;
        });
    }
}
