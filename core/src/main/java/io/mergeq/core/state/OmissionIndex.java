package io.mergeq.core.state;

import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.SequenceSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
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
@Internal
public final class OmissionIndex {
    private final Map<String, Set<PendingChange>> probedHeadsByTarget = new HashMap<>();
    private final Set<PendingChange> probedHeads = new LinkedHashSet<>();

    public void addBuild(Build build) {
        PendingChange head = build.getHead();
        if (build.getKind() != BuildKind.PROBE) {
            addOmissions(head, build.getOmittedDependencies());
        } else if (head.hasDependencies()) {
            probedHeads.add(head);
            for (String target : head.getSpec().targets()) {
                probedHeadsByTarget
                        .computeIfAbsent(target, unused -> new HashSet<>())
                        .add(head);
            }
        }
    }

    /** Records that a build of {@code head} omits {@code dependencies}. */
    public void addOmissions(PendingChange head, List<PendingChange> dependencies) {
        List<PendingChange> unindexed = new ArrayList<>();
        for (PendingChange dependency : dependencies) {
            if (!head.indexedOmissions.contains(dependency.getSequence())) {
                unindexed.add(dependency);
                dependency.omittingDependents.add(head);
            }
        }
        if (!unindexed.isEmpty()) {
            head.indexedOmissions = head.indexedOmissions.union(PendingChange.collectSequences(unindexed));
        }
    }

    /** Removes {@code change}. Its dependencies keep listing it, because finding it in their lists takes linear time. */
    void removeChange(PendingChange change) {
        change.omittingDependents.clear();
        change.indexedOmissions = SequenceSet.EMPTY;
        removeProbedHead(change);
    }

    private void removeProbedHead(PendingChange change) {
        if (probedHeads.remove(change)) {
            for (String target : change.getSpec().targets()) {
                updateProbedHeads(target, heads -> heads.remove(change));
            }
        }
    }

    /**
     * Returns, in queue order, the dependents that the landing of {@code change} affects. The caller must record the
     * contradictions. The index of a restored replica has other surplus entries, so only the builds decide the result.
     */
    public List<PendingChange> pollAffectedHeads(PendingChange change) {
        return pollCandidates(change).stream()
                .filter(head -> isAffectedByLanding(head, change))
                .toList();
    }

    /** Returns whether a path of {@code head} omits {@code dependency}, or a probe is still valid on a target that they share. */
    private static boolean isAffectedByLanding(PendingChange head, PendingChange dependency) {
        List<String> sharedTargets = head.getSpec().getSharedTargets(dependency.getSpec());
        return head.getBuilds().stream()
                .filter(build -> build.getRecord().cancelReason() != CancelReason.INVALIDATED)
                .anyMatch(build -> build.getKind() == BuildKind.PROBE
                        ? !sharedTargets.stream().allMatch(build.getRecord()::isContradictedOn)
                        : !build.includesDependency(dependency));
    }

    private Collection<PendingChange> pollCandidates(PendingChange change) {
        Set<PendingChange> result = new TreeSet<>(PendingChange.QUEUE_ORDER);
        change.omittingDependents.stream()
                .filter(head -> !head.resolved && head.getRank() > change.getRank())
                .forEach(result::add);
        if (change.getSpec().affectsAllTargets()) {
            probedHeads.stream()
                    .filter(head -> head.getRank() > change.getRank())
                    .forEach(result::add);
            result.stream().filter(head -> !hasProbeWith(head, change)).forEach(this::removeProbedHead);
            return result;
        }
        Consumer<Set<PendingChange>> collector = heads -> heads.removeIf(head -> {
            if (head.getRank() <= change.getRank()) {
                return false;
            }
            result.add(head);
            return !hasProbeWith(head, change);
        });
        updateProbedHeads(ChangeSpec.ALL_TARGETS, collector);
        change.getSpec().targets().forEach(target -> updateProbedHeads(target, collector));
        return result;
    }

    private static boolean hasProbeWith(PendingChange head, PendingChange dependency) {
        return head.getBuilds().stream()
                .anyMatch(build -> build.getKind() == BuildKind.PROBE && build.includesDependency(dependency));
    }

    private void updateProbedHeads(String target, Consumer<Set<PendingChange>> mutation) {
        probedHeadsByTarget.computeIfPresent(target, (unused, heads) -> {
            mutation.accept(heads);
            return heads.isEmpty() ? null : heads;
        });
    }
}
