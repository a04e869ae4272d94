package io.mergeq.core.state;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeList;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.QueuePosition;
import io.mergeq.core.model.SequenceSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The pending changes in queue order, overall and for each target. A change depends on every earlier one that shares a target
 * with it. {@link Conflicts} derives these edges, so memory is linear in the changes and their targets.
 */
@Internal
public final class DependencyGraph {
    public final OmissionIndex omissions = new OmissionIndex(this);
    public final DisplacementIndex displacements = new DisplacementIndex();

    /** At least the changes with a failed build that counts. It is derived state, so no result may depend on its order. */
    private final Set<PendingChange> failingChanges = new LinkedHashSet<>();

    final TargetQueue allChanges = new TargetQueue();

    /** The changes that have had a build. */
    final TargetQueue builtChanges = new TargetQueue();

    private final TargetQueue wildcardChanges = new TargetQueue();
    private final Map<String, TargetQueue> queuesByTarget =
            new HashMap<>(Map.of(ChangeSpec.ALL_TARGETS, wildcardChanges));
    private final Map<ChangeId, PendingChange> changesById = new HashMap<>();
    private final Map<Long, PendingChange> changesBySequence = new HashMap<>();
    private final Map<String, Set<PendingChange>> changesByAuthor = new HashMap<>();

    /** Whether {@link MoveManager} must compare the order with the urgencies. */
    public boolean orderStale;

    private long stepCount;
    private long reorderingCount;

    /** See {@link QueueView#getGraphStepCount}. */
    public long getStepCount() {
        return stepCount;
    }

    public void countSteps(long count) {
        stepCount += count;
    }

    /** Returns a number that rises whenever a change moves or leaves the graph. It differs between replicas. */
    public long getReorderingCount() {
        return reorderingCount;
    }

    /** Returns the changes that have had a build, in queue order. */
    public List<PendingChange> getBuiltChanges() {
        return builtChanges;
    }

    /** Returns the changes of {@code queues} that follow {@code change} and have had a build, in queue order. */
    public List<PendingChange> listBuiltChangesBehind(List<TargetQueue> queues, PendingChange change) {
        List<PendingChange> changes =
                new ConflictSearch(this, queues, change.getRank(), Long.MAX_VALUE).collectBuiltChanges();
        changes.sort(PendingChange.QUEUE_ORDER);
        return changes;
    }

    /** Counts a build of {@code member}, which may be held. */
    public void recordFunding(PendingChange member) {
        if (member.fundedBuildCount++ == 0 && member.graph != null) {
            builtChanges.insertChange(member);
        }
    }

    public long estimateIndexBytes() {
        return (long) HeapSizes.INDEXED_TARGET_BYTES * (queuesByTarget.size() - 1);
    }

    public List<PendingChange> getChanges() {
        return allChanges;
    }

    public Collection<PendingChange> getChangesByAuthor(String author) {
        return Collections.unmodifiableCollection(changesByAuthor.getOrDefault(author, Set.of()));
    }

    public TargetQueue getTargetQueue(String target) {
        TargetQueue queue = queuesByTarget.get(target);
        return queue != null ? queue : new TargetQueue();
    }

    @Nullable
    public PendingChange findChange(ChangeId id) {
        return changesById.get(id);
    }

    @Nullable
    public PendingChange findChange(long sequence) {
        return changesBySequence.get(sequence);
    }

    /** Returns the sequences of {@code changes}, possibly without those that have left the graph. */
    public SequenceSet findSequences(ChangeList changes) {
        if (changes instanceof ChangeList.Ids list) {
            return SequenceSet.of(list.ids().stream()
                    .map(changesById::get)
                    .filter(Objects::nonNull)
                    .mapToLong(PendingChange::getSequence));
        }
        return ((ChangeList.Sequences) changes).toSet();
    }

    /** Returns those of {@code sequences} that are in the graph and precede {@code head}, in queue order. */
    public List<PendingChange> listChangesAhead(PendingChange head, SequenceSet sequences) {
        List<PendingChange> changes = new ArrayList<>();
        sequences.forEachSequence(sequence -> {
            PendingChange change = changesBySequence.get(sequence);
            if (change != null && change.getRank() < head.getRank()) {
                changes.add(change);
            }
        });
        changes.sort(PendingChange.QUEUE_ORDER);
        return changes;
    }

    /** Inserts {@code change} at its rank. Its stack parent, if pending, must already be in the graph. */
    public void addChange(PendingChange change) {
        ChangeSpec spec = change.getSpec();
        change.graph = this;
        change.conflicts = new Conflicts(
                change, spec.affectsAllTargets() ? List.of(allChanges) : prepareConflictQueues(spec.targets()));
        forEachContainingQueue(change, queue -> queue.insertChange(change));
        change.pendingParent = spec.parent() == null ? null : changesById.get(spec.parent());
        if (change.pendingParent != null) {
            change.pendingParent.pendingChildren.add(change);
        }
        orderStale |= change.urgent || change.isPrioritized();
        changesById.put(spec.id(), change);
        changesBySequence.put(change.getSequence(), change);
        changesByAuthor
                .computeIfAbsent(spec.author(), unused -> new LinkedHashSet<>())
                .add(change);
    }

    public void removeChange(PendingChange change) {
        orderStale |= change.isPrioritized();
        reorderingCount++;
        changesById.remove(change.getId());
        changesBySequence.remove(change.getSequence());
        changesByAuthor.computeIfPresent(change.getSpec().author(), (unused, authorChanges) -> {
            authorChanges.remove(change);
            return authorChanges.isEmpty() ? null : authorChanges;
        });
        omissions.removeChange(change);
        failingChanges.remove(change);
        forEachContainingQueue(change, queue -> queue.removeChange(change));
        if (!change.getSpec().affectsAllTargets()
                && getTargetQueues(change).stream().anyMatch(TargetQueue::isEmpty)) {
            for (String target : change.getSpec().targets()) {
                queuesByTarget.computeIfPresent(target, (unused, queue) -> queue.isEmpty() ? null : queue);
            }
        }
        change.pendingChildren.forEach(child -> child.pendingParent = null);
        change.pendingChildren.clear();
        if (change.pendingParent != null) {
            change.pendingParent.pendingChildren.remove(change);
            change.pendingParent = null;
        }
        change.graph = null;
        change.conflicts = new Conflicts(change, List.of());
        change.resolved = true;
    }

    void addFailingChange(PendingChange change) {
        failingChanges.add(change);
    }

    /** Returns the failed builds of the dependents that include {@code change}, in no defined order. */
    Stream<Build> streamFailedBuildsIncluding(PendingChange change) {
        return failingChanges.stream()
                .filter(head -> head.getRank() > change.getRank())
                .flatMap(head -> head.conclusiveBuilds.stream())
                .filter(build -> build.includesDependency(change) && BuildFailure.hasFailedCommand(build));
    }

    /** Moves {@code change} to the rank of {@code position} and {@code moveBarrier}, and returns the change that then follows it. */
    @Nullable
    public PendingChange moveChange(PendingChange change, QueuePosition position, @Nullable Long moveBarrier) {
        reorderingCount++;
        forEachContainingQueue(change, queue -> queue.removeChange(change));
        displacements.removeChange(change);
        change.setPosition(position);
        change.moveBarrier = moveBarrier;
        displacements.addChange(change);
        forEachContainingQueue(change, queue -> queue.insertChange(change));
        return allChanges.getChangesBehind(change).stream().findFirst().orElse(null);
    }

    /** Returns whether a change that shares a target with {@code change}, which need not be in the graph, precedes it and matches {@code filter}. */
    public boolean hasConflictingChangeAhead(PendingChange change, Predicate<PendingChange> filter) {
        ChangeSpec spec = change.getSpec();
        Predicate<TargetQueue> hasMatch =
                queue -> queue.getChangesAhead(change).stream().anyMatch(filter);
        return spec.affectsAllTargets()
                ? hasMatch.test(allChanges)
                : hasMatch.test(wildcardChanges)
                        || spec.targets().stream().map(this::getTargetQueue).anyMatch(hasMatch);
    }

    /** Returns at least the changes whose only dependency on one of their targets is {@code change}. */
    public List<PendingChange> listSuccessors(PendingChange change) {
        Set<PendingChange> successors = new LinkedHashSet<>();
        for (TargetQueue queue : change.getConflictQueues()) {
            for (PendingChange successor : queue.getChangesBehind(change)) {
                successors.add(successor);
                if (!change.getSpec().affectsAllTargets() || successor.getSpec().affectsAllTargets()) {
                    break;
                }
            }
        }
        return List.copyOf(successors);
    }

    /** Returns the queue of the changes on all targets, and then the distinct queues of {@code targets}, which no other target shares. */
    private List<TargetQueue> prepareConflictQueues(List<String> targets) {
        TargetQueue newQueue = new TargetQueue();
        IdentityHashMap<TargetQueue, List<String>> targetsByQueue = new IdentityHashMap<>(2);
        List<TargetQueue> sharedQueues = new ArrayList<>();
        for (String target : targets) {
            TargetQueue queue = Objects.requireNonNullElse(queuesByTarget.putIfAbsent(target, newQueue), newQueue);
            List<String> queueTargets = targetsByQueue.computeIfAbsent(queue, unused -> new ArrayList<>(1));
            if (queueTargets.isEmpty()) {
                sharedQueues.add(queue);
            }
            queueTargets.add(target);
        }
        newQueue.targetCount = targetsByQueue.getOrDefault(newQueue, List.of()).size();
        List<TargetQueue> queues = new ArrayList<>(List.of(wildcardChanges));
        for (TargetQueue queue : sharedQueues) {
            List<String> queueTargets = Objects.requireNonNull(targetsByQueue.get(queue));
            if (queueTargets.size() == queue.targetCount) {
                queues.add(queue);
            } else {
                TargetQueue copy = queue.splitTargets(queueTargets.size());
                queueTargets.forEach(target -> queuesByTarget.put(target, copy));
                queues.add(copy);
            }
        }
        return queues;
    }

    /** Returns the queues of the targets that {@code change}, which is in the graph, lists. */
    List<TargetQueue> getTargetQueues(PendingChange change) {
        return change.getSpec().affectsAllTargets()
                ? List.of(wildcardChanges)
                : change.getConflictQueues()
                        .subList(1, change.getConflictQueues().size());
    }

    private void forEachContainingQueue(PendingChange change, Consumer<TargetQueue> action) {
        action.accept(allChanges);
        if (change.hasHadBuild()) {
            action.accept(builtChanges);
        }
        getTargetQueues(change).forEach(action);
    }
}
