package io.mergeq.verification.log;

import static io.mergeq.verification.log.ViolationException.requireTrue;

import io.mergeq.api.events.LogEvent;
import io.mergeq.core.model.FinalState;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** P1. It also ensures that every change id that the other checks resolve is known. */
final class FinalStateCheck implements PromiseCheck {
    private final LogState state;

    FinalStateCheck(LogState state) {
        this.state = state;
    }

    @Override
    public Promise getPromise() {
        return new Promise("P1", "Every accepted change ends in exactly one final state");
    }

    @Override
    public void onEvent(LogEvent event) {
        if (event instanceof LogEvent.ChangeAccepted accepted) {
            requireTrue(
                    !state.cluster.acceptedChangeIds.contains(accepted.change()),
                    "change %s is accepted twice",
                    accepted.change());
            requireAccepted(accepted.parent());
            return;
        }
        requireAccepted(event.findChangeId());
        if (event instanceof LogEvent.ChangeReleased released) {
            requireTrue(state.heldChangeIds.contains(released.change()), "change %s is not held", released.change());
        }
        if (event instanceof LogEvent.ChangeMoved moved) {
            requireAccepted(moved.before());
            requireTrue(isInQueue(moved.change()), "moved change %s is not in the queue", moved.change());
            requireTrue(
                    moved.before() == null
                            || (isInQueue(moved.before()) && !moved.before().equals(moved.change())),
                    "before must be another change in the queue, got %s",
                    String.valueOf(moved.before()));
        }
        if (event instanceof LogEvent.BuildFunded funded) {
            Objects.requireNonNullElse(funded.members(), List.<String>of()).forEach(this::requireAccepted);
            funded.assumesLanded().forEach(this::requireAccepted);
            funded.assumesNotLanded().forEach(this::requireAccepted);
        }
    }

    @Override
    public void onChangeResolved(LoggedChange change, FinalState finalState) {
        requireTrue(change.isPending(), "change %s is already final", change);
    }

    @Override
    public void onLogEnd() {
        requireTrue(state.heldChangeIds.isEmpty(), "the changes %s are still held", state.heldChangeIds);
        requireTrue(
                state.pendingChanges.isEmpty(),
                "%d changes are not final, including %s",
                state.pendingChanges.size(),
                state.pendingChanges.stream().limit(3).toList());
    }

    private void requireAccepted(@Nullable String changeId) {
        requireTrue(changeId == null || state.isKnownChange(changeId), "change %s was never accepted", changeId);
    }

    private boolean isInQueue(String changeId) {
        return state.pendingChanges.contains(state.getChange(changeId));
    }
}
