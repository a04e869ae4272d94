package io.mergeq.core.verdicts;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.Internal;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import java.util.List;
import java.util.stream.Stream;

/** Applies the holds that the planner begins and ends. Both commands skip a change whose state has changed since the proposal. */
@Internal
public final class PlannerHolds {
    private final QueueState state;
    private final HoldManager holds;

    PlannerHolds(QueueState state, HoldManager holds) {
        this.state = state;
        this.holds = holds;
    }

    /** Returns whether {@link Command.HoldChanges} would hold {@code change}. */
    private boolean canHoldChange(PendingChange change) {
        return (change.holdReason == null || change.holdReason == HoldReason.PARENT_HELD)
                && !change.urgent
                && !change.isPrioritized()
                && !state.mainline.isLanding(change.getId());
    }

    public void holdChanges(Command.HoldChanges command) throws CommandRejectedException {
        if (!command.reason().isPlannerHold()) {
            throw new CommandRejectedException(
                    Rejection.Reason.INVALID_ARGUMENT, "reason must be a planner's hold, got " + command.reason());
        }
        // A hold reads the dependents of its change, so the last change goes first.
        streamChanges(command.changes())
                .filter(this::canHoldChange)
                .sorted(PendingChange.QUEUE_ORDER.reversed())
                .toList()
                .forEach(change -> holds.holdChange(change, command.reason()));
    }

    public void releaseChanges(Command.ReleaseChanges command) {
        holds.releaseChanges(streamChanges(command.changes())
                .filter(change -> change.holdReason != null && change.holdReason.isPlannerHold())
                .toList());
    }

    private Stream<PendingChange> streamChanges(List<ChangeId> ids) {
        return ids.stream().distinct().flatMap(id -> Stream.ofNullable(state.findUndecidedChange(id)));
    }
}
