package io.mergeq.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the queue knows about its git remote.
 *
 * @param heldCount the number of pending changes that are held
 * @param landingCount the number of pending changes that are being pushed
 * @param rollback is present while nothing lands, because the remote has moved back
 * @param remoteError why the remote cannot be used; absent while it can
 */
public record MainlineStatus(
        @Nullable String commit,
        Health health,
        int heldCount,
        int landingCount,
        @Nullable Breakage breakage,
        @Nullable Rewrite lastRewrite,
        @Nullable Rollback rollback,
        @Nullable String remoteError) {
    /** What builds of the mainline alone have shown. */
    public enum Health {
        HEALTHY,
        UNVERIFIED,
        BROKEN
    }

    /**
     * The failed build of the mainline alone.
     *
     * @param afterDirectPush whether the mainline has commits that no build has passed. If not, the cause is probably outside the repository
     */
    public record Breakage(@Nullable String commit, String build, List<String> targets, boolean afterDirectPush) {}

    /**
     * A move of the remote that awaits an operator's decision.
     *
     * @param remoteCommit the remote's tip
     * @param lostChanges the oldest of the {@code lostCount} landed changes that the remote lacks
     * @param action the decision that is being carried out
     */
    public record Rollback(
            String remoteCommit,
            long lostCount,
            List<String> lostChanges,
            @Nullable RollbackAction action) {}

    /** How an operator ends a rollback. */
    public enum RollbackAction {
        PUSH,
        ACCEPT_LOSS
    }

    /** A push that removed {@code oldCommit} from the mainline. */
    public record Rewrite(String oldCommit, String commit, long detectedAtMs) {}
}
