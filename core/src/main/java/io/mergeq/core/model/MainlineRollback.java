package io.mergeq.core.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A move of the mainline that the queue does not follow on its own, because the fence has moved back with it, or because it is a
 * switch to another branch. A failover to a replica that lags looks like a deliberate mirror push, so an operator decides.
 *
 * @param remoteCommit the remote's tip
 * @param newBranch the remote's default branch, if the fence names another one
 * @param lostLandings the landed changes that {@code remoteCommit} lacks
 * @param lostChanges the ids of the oldest of them
 * @param action the operator's decision, if any
 */
public record MainlineRollback(
        String remoteCommit,
        @Nullable String newBranch,
        List<LandingRange> lostLandings,
        List<ChangeId> lostChanges,
        @Nullable Action action) {
    /** How an operator ends a rollback. */
    public enum Action {
        /** The coordinators push the recorded tip again, as a fast-forward. */
        PUSH,
        /** The queue follows the remote, as after a force-push. */
        ACCEPT_LOSS
    }

    public MainlineRollback {
        lostLandings = List.copyOf(lostLandings);
        lostChanges = List.copyOf(lostChanges);
    }

    public long countLostChanges() {
        return lostLandings.stream()
                .mapToLong(range -> range.endIndex() - range.startIndex())
                .sum();
    }

    public MainlineRollback withAction(@Nullable Action newAction) {
        return new MainlineRollback(remoteCommit, newBranch, lostLandings, lostChanges, newAction);
    }
}
