package io.mergeq.core.state;

import static io.mergeq.core.command.Rejection.Reason.INVALID_ARGUMENT;
import static io.mergeq.core.command.Rejection.Reason.STALE_MAINLINE;

import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.LandingRange;
import io.mergeq.core.model.MainlineRollback;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rollbacks of the remote. While one is open, nothing lands and the queue keeps its tip.
 *
 * @param acceptedLosses the landings whose loss an operator has accepted
 */
public record RollbackState(@Nullable MainlineRollback openRollback, List<LandingRange> acceptedLosses) {
    public static final RollbackState EMPTY = new RollbackState(null, List.of());

    public RollbackState {
        acceptedLosses = List.copyOf(acceptedLosses);
    }

    /** Returns whether the landing with {@code mainlineIndex} is lost in the open rollback. */
    public boolean isLossUnresolved(long mainlineIndex) {
        return openRollback != null && containsIndex(openRollback.lostLandings(), mainlineIndex);
    }

    public boolean isLossAccepted(long mainlineIndex) {
        return containsIndex(acceptedLosses, mainlineIndex);
    }

    /** Returns the landings of {@link #acceptedLosses} and of the open rollback. */
    List<LandingRange> listLosses() {
        return openRollback == null
                ? acceptedLosses
                : Stream.concat(acceptedLosses.stream(), openRollback.lostLandings().stream())
                        .toList();
    }

    /** A decision outlasts a further move of the remote only if the same landings are lost. */
    @Internal
    public RollbackState withRollback(MainlineRollback rollback) {
        MainlineRollback.Action action =
                openRollback != null && openRollback.lostLandings().equals(rollback.lostLandings())
                        ? openRollback.action()
                        : null;
        return new RollbackState(rollback.withAction(action), acceptedLosses);
    }

    @Internal
    public RollbackState withoutRollback() {
        return new RollbackState(null, acceptedLosses);
    }

    RollbackState withDecision(Control.ResolveRollback decision) throws CommandRejectedException {
        if (openRollback == null) {
            throw new CommandRejectedException(INVALID_ARGUMENT, "the remote has no unresolved rollback");
        }
        if (!openRollback.remoteCommit().equals(decision.remoteCommit())) {
            throw new CommandRejectedException(
                    INVALID_ARGUMENT,
                    "the remote is at " + openRollback.remoteCommit() + ", not at remote_commit "
                            + decision.remoteCommit());
        }
        return new RollbackState(openRollback.withAction(decision.action()), acceptedLosses);
    }

    /** Returns the state after the queue has followed the remote to {@code commit}, or throws if it may not. */
    @Internal
    public RollbackState withFollowedMove(String commit) throws CommandRejectedException {
        if (openRollback == null) {
            return this;
        }
        if (openRollback.action() != MainlineRollback.Action.ACCEPT_LOSS
                || !openRollback.remoteCommit().equals(commit)) {
            throw createOpenRollbackError();
        }
        return new RollbackState(null, listLosses());
    }

    @Internal
    public void requireNoRollback() throws CommandRejectedException {
        if (openRollback != null) {
            throw createOpenRollbackError();
        }
    }

    private static CommandRejectedException createOpenRollbackError() {
        return new CommandRejectedException(STALE_MAINLINE, "the remote has an unresolved rollback");
    }

    private static boolean containsIndex(List<LandingRange> ranges, long mainlineIndex) {
        return ranges.stream().anyMatch(range -> range.containsIndex(mainlineIndex));
    }
}
