package io.mergeq.planner;

import io.mergeq.core.command.Command;
import io.mergeq.core.event.Transition;
import io.mergeq.core.state.PendingChange;
import java.util.List;

/**
 * Proposes commands for one queue, or for all queues of a cluster. It performs no I/O and runs on the thread that applies commands.
 *
 * <p>The caller passes every transition to {@link #observeTransition} before it applies the next command. It calls
 * {@link #planRound} after a batch of transitions and at {@link #getNextRoundAtMs}, but only once every command of the
 * previous round has been applied, rejected or dropped.
 */
public interface Planner {
    void observeTransition(Transition transition);

    /**
     * Does a small part of the next round's work, and returns whether none remains. Calling it is optional, under the
     * conditions of {@link #planRound}. It lets the caller apply other commands between the parts of a long round.
     */
    default boolean prepareRound(long nowMs) {
        return true;
    }

    /**
     * Returns the commands to apply in order: {@code FailChange}, {@code PreemptBuild} and {@code FundBuild}. After a
     * round that was not empty, another round may have more.
     */
    List<Command> planRound(long nowMs);

    /** Returns when a round is due even without a transition, or {@link Long#MAX_VALUE}. */
    default long getNextRoundAtMs() {
        return Long.MAX_VALUE;
    }

    /** Returns the estimated probability that {@code change} lands. It works without any call of {@link #planRound}. */
    double getLandProbability(PendingChange change);

    /** Says before each round whether a check or a confirming build waits for the workers of a required job. */
    default void setSlotAwaited(boolean isSlotAwaited) {}

    /** Returns whether the policy currently ends the holds for verification. Otherwise those changes are released at once. */
    default boolean verifiesChanges() {
        return false;
    }

    /** Sets the terms of the next round. Until the first call, the queue has the cluster to itself. */
    default void setAllowance(SlotAllowance allowance) {}

    /** Returns what the latest round could not fund. The queue gets another round once other queues have freed enough slots. */
    default SlotDemand getDemand() {
        return SlotDemand.ANY;
    }
}
