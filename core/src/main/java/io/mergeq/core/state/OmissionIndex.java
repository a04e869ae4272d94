package io.mergeq.core.state;

import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.SequenceSet;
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
 * target instead, until a landing has contradicted the probe on that target. A head whose paths omit very many, as after the
 * return of a backlog, is a candidate at every landing, so that memory stays linear.
 */
@Internal
public final class OmissionIndex {
    private static final int MAX_INDEXED_OMISSIONS = 256;
    private static final int MIN_WIDE_TARGET_COUNT = 256;

    private final DependencyGraph graph;
    private final Map<String, Set<PendingChange>> probedHeadsByTarget = new HashMap<>();
    private final Set<PendingChange> probedHeads = new LinkedHashSet<>();
    private final Set<PendingChange> unindexedHeads = new LinkedHashSet<>();
    private long maxIncludedSequence = -1;

    OmissionIndex(DependencyGraph graph) {
        this.graph = graph;
    }

    /** Returns false only if no build of a single change includes {@code change}, as after its release. */
    public boolean mayBeIncluded(PendingChange change) {
        return change.getSequence() <= maxIncludedSequence;
    }

    public void addBuild(Build build) {
        PendingChange head = build.getHead();
        maxIncludedSequence =
                Math.max(maxIncludedSequence, build.getIncludedSequences().findLastSequence());
        if (build.getKind() != BuildKind.PROBE) {
            addOmissions(head, build.getOmittedSequences());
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
    public void addOmissions(PendingChange head, SequenceSet dependencies) {
        if (dependencies.size() > MAX_INDEXED_OMISSIONS) {
            unindexedHeads.add(head);
        } else if (dependencies.size() > 0 && !unindexedHeads.contains(head)) {
            graph.countSteps(dependencies.size());
            List<PendingChange> unindexed =
                    graph.listChangesAhead(head, dependencies.difference(head.indexedOmissions));
            unindexed.forEach(dependency -> dependency.omittingDependents.add(head));
            head.indexedOmissions = head.indexedOmissions.union(PendingChange.collectSequences(unindexed));
        }
    }

    /** Removes {@code change}. Its dependencies keep listing it, because finding it in their lists takes linear time. */
    void removeChange(PendingChange change) {
        change.omittingDependents.clear();
        change.indexedOmissions = SequenceSet.EMPTY;
        unindexedHeads.remove(change);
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
        return head.getBuilds().stream()
                .filter(build -> build.getRecord().cancelReason() != CancelReason.INVALIDATED)
                .anyMatch(build -> build.getKind() == BuildKind.PROBE
                        ? !build.listValidTargets(dependency).isEmpty()
                        : !build.includesDependency(dependency));
    }

    private Collection<PendingChange> pollCandidates(PendingChange change) {
        Set<PendingChange> result = new TreeSet<>(PendingChange.QUEUE_ORDER);
        change.omittingDependents.stream()
                .filter(head -> !head.resolved && head.getRank() > change.getRank())
                .forEach(result::add);
        unindexedHeads.stream().filter(head -> head.dependsOn(change)).forEach(result::add);
        if (change.getSpec().affectsAllTargets()) {
            probedHeads.stream()
                    .filter(head -> head.getRank() > change.getRank())
                    .forEach(result::add);
            result.stream().filter(head -> !hasProbeWith(head, change)).forEach(this::removeProbedHead);
            return result;
        }
        if (change.getSpec().targets().size() > Math.max(MIN_WIDE_TARGET_COUNT, probedHeads.size())) {
            // The lists of its targets would repeat each head.
            probedHeads.stream().filter(head -> head.dependsOn(change)).forEach(result::add);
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
