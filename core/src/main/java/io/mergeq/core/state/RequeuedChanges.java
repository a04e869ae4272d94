package io.mergeq.core.state;

import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.Displacement;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.QueuePosition;
import java.util.List;

/**
 * A change that the remote refuses is requeued, so that its dependents are built without it. The remote may refuse every change, so
 * the requeued one is still retried with its earlier pass. If that push succeeds, it returns to its index and lands.
 */
public final class RequeuedChanges {
    private RequeuedChanges() {}

    /** Returns the requeued changes in queue order. */
    public static List<PendingChange> listChanges(QueueView queue) {
        return queue.listDisplacedChanges().stream()
                .filter(change -> change.getPosition().displacement() == Displacement.REMOTE)
                .sorted(PendingChange.QUEUE_ORDER)
                .toList();
    }

    /** Returns whether {@code change} is requeued, and could land at its original index. An intent may then have it as its only member. */
    public static boolean canLandFirst(PendingChange change) {
        QueuePosition position = change.getPosition();
        return position.displacement() == Displacement.REMOTE
                && hasIndependentPasses(change)
                && !change.isAwaitingCheck()
                && change.allDependenciesMatch(
                        other -> !other.isPrioritized() && position.precedes(other.getPosition()));
    }

    /** Returns whether {@code change} has its required passes without any pending change. */
    @Internal
    public static boolean hasIndependentPasses(PendingChange change) {
        return change.conclusiveBuilds.stream()
                        .filter(build -> build.getRecord().result() == BuildResult.PASSED
                                && build.isEligibleForLanding()
                                && build.getIncludedDependencies().isEmpty())
                        .count()
                >= change.requiredPassCount;
    }
}
