package io.mergeq.core.model;

/**
 * What operators and landings have set for one queue.
 *
 * @param fenceEpoch the latest epoch that has excluded its predecessor from the queue's remote, and has recorded its landings
 * @param confirmationRequired whether the changes have been held for a confirmation since {@code fenceEpoch} was recorded
 */
public record ControlState(
        long fenceEpoch,
        boolean confirmationRequired,
        LandingPauses pauses,
        MoveLimit moveLimit,
        TestQuarantines testQuarantines) {
    @Internal
    public static final ControlState EMPTY =
            new ControlState(0, false, LandingPauses.NONE, MoveLimit.EMPTY, TestQuarantines.NONE);

    public ControlState withPauses(LandingPauses newPauses) {
        return new ControlState(fenceEpoch, confirmationRequired, newPauses, moveLimit, testQuarantines);
    }

    public ControlState withConfirmationRequired() {
        return new ControlState(fenceEpoch, true, pauses, moveLimit, testQuarantines);
    }

    public ControlState withMoveLimit(MoveLimit limit) {
        return new ControlState(fenceEpoch, confirmationRequired, pauses, limit, testQuarantines);
    }

    public ControlState withTestQuarantines(TestQuarantines quarantines) {
        return new ControlState(fenceEpoch, confirmationRequired, pauses, moveLimit, quarantines);
    }

    @Internal
    public ControlState withFenceEpoch(long epoch) {
        return new ControlState(epoch, false, pauses, moveLimit, testQuarantines);
    }
}
