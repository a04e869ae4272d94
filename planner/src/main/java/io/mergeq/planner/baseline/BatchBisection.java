package io.mergeq.planner.baseline;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.GroupLedger;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Halves a failed group once every change that it assumed to land has landed. Until then one of those may be the cause, so its members
 * wait. A new leader knows no failed group, and forms it again.
 */
final class BatchBisection {
    /** The first or second half of a failed group. */
    record Half(BuildId group, boolean isFirst) {}

    /** {@code awaitedChanges} are the included changes that have not landed yet. */
    private record Failure(BuildId group, List<PendingChange> members, Set<ChangeId> awaitedChanges) {}

    private final QueueView queue;
    private final List<Failure> failures = new ArrayList<>();
    private final Set<ChangeId> waitingMembers = new HashSet<>();
    private final Map<ChangeId, Half> halves = new HashMap<>();

    BatchBisection(QueueView queue) {
        this.queue = queue;
    }

    /** Records the failure of {@code group}, none of whose assumptions has turned out wrong. */
    void recordFailure(Build group) {
        Set<ChangeId> awaitedChanges =
                new HashSet<>(group.getSpec().assumesLanded().listIds(queue));
        List<PendingChange> members = GroupLedger.listPendingMembers(group);
        // If a member moved just before the funding, the changes behind it may wait for it.
        awaitedChanges.removeIf(id -> {
            PendingChange change = queue.findPendingChange(id);
            return change == null || members.stream().anyMatch(member -> member.getRank() < change.getRank());
        });
        Failure failure = new Failure(group.getId(), members, awaitedChanges);
        failure.members.forEach(member -> waitingMembers.add(member.getId()));
        if (!trySplit(failure)) {
            failures.add(failure);
        }
    }

    void recordLanding(ChangeId id) {
        halves.remove(id);
        failures.removeIf(failure -> failure.awaitedChanges.remove(id) && trySplit(failure));
    }

    /** Discards the failures whose tree has change {@code id}, which has left the queue without landing, or has moved. */
    void discardFailuresWith(ChangeId id) {
        failures.removeIf(failure -> {
            boolean isInTree = failure.awaitedChanges.contains(id)
                    || failure.members.stream()
                            .anyMatch(member -> member.getId().equals(id));
            if (isInTree) {
                failure.members.forEach(member -> waitingMembers.remove(member.getId()));
            }
            return isInTree;
        });
        halves.remove(id);
    }

    boolean isWaiting(PendingChange change) {
        return waitingMembers.contains(change.getId());
    }

    /** Returns null if {@code change} was in no group that has been split. */
    @Nullable
    Half findHalf(PendingChange change) {
        return halves.get(change.getId());
    }

    private boolean trySplit(Failure failure) {
        if (!failure.awaitedChanges.isEmpty()) {
            return false;
        }
        for (int index = 0; index < failure.members.size(); index++) {
            ChangeId id = failure.members.get(index).getId();
            waitingMembers.remove(id);
            if (queue.findPendingChange(id) != null) {
                halves.put(id, new Half(failure.group, index < failure.members.size() / 2));
            }
        }
        return true;
    }
}
