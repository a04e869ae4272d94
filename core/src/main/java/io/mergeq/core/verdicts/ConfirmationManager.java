package io.mergeq.core.verdicts;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.Internal;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import java.util.List;

/**
 * Holds the undecided changes of a log that has lost entries, because one of those entries may have cancelled or landed any of them.
 * An {@linkplain PendingChange#isUnconfirmed unconfirmed} change is held, unless it is a member of the intent that was open already.
 */
@Internal
public final class ConfirmationManager {
    private final QueueState state;
    private final HoldManager holds;

    ConfirmationManager(QueueState state, HoldManager holds) {
        this.state = state;
        this.holds = holds;
    }

    public void requireConfirmation() {
        state.controls = state.controls.withConfirmationRequired();
        state.getPendingAndHeldChanges().forEach(change -> change.unconfirmed = true);
        holdChanges(state.getPendingAndHeldChanges().stream()
                .filter(change -> !state.mainline.isLanding(change.getId()))
                .toList());
    }

    /** Holds the unconfirmed ones among {@code members}, whose intent was abandoned. */
    public void holdMembers(List<ChangeId> members) {
        holdChanges(members.stream()
                .map(state::findPendingChange)
                .filter(change -> change != null && change.unconfirmed)
                .toList());
    }

    /** Ignores the elements of {@code ids} that are final or need no confirmation, so that a request can be repeated. */
    public void confirmChanges(List<ChangeId> ids) {
        for (ChangeId id : ids) {
            PendingChange change = state.findUndecidedChange(id);
            if (change != null) {
                change.unconfirmed = false;
                state.mainline.heldChanges.addReleaseCandidate(change);
            }
        }
        holds.releaseDueChanges();
        for (ChangeId id : ids) {
            PendingChange change = state.findUndecidedChange(id);
            if (change != null && change.holdReason == HoldReason.UNCONFIRMED) {
                holds.holdChange(change, HoldReason.PARENT_HELD);
            }
        }
    }

    /**
     * The hold replaces any other, except those that follow from a change's commits. The last change comes first, so that none is held
     * a second time for its stack parent.
     */
    private void holdChanges(List<PendingChange> changes) {
        for (PendingChange change :
                changes.stream().sorted(PendingChange.QUEUE_ORDER.reversed()).toList()) {
            if (change.holdReason != HoldReason.CONTAINED && change.holdReason != HoldReason.REWRITE_CONFLICT) {
                holds.holdChange(change, HoldReason.UNCONFIRMED);
            }
        }
    }
}
