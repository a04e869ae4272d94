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
        Freezes freezes,
        MoveLimit moveLimit,
        TestQuarantines testQuarantines) {
    @Internal
    public static final ControlState EMPTY =
            new ControlState(0, false, LandingPauses.NONE, Freezes.NONE, MoveLimit.EMPTY, TestQuarantines.NONE);

    /** Returns whether a pause has reached its end time, or a freeze window its start or end. */
    public boolean isPauseUpdateDue(long timeMs) {
        return freezes.isUpdateDue(timeMs) || !pauses.withoutExpired(timeMs).equals(pauses);
    }

    public ControlState withFreezes(Freezes newFreezes) {
        return new ControlState(fenceEpoch, confirmationRequired, pauses, newFreezes, moveLimit, testQuarantines);
    }

    public ControlState withPauses(LandingPauses newPauses) {
        return new ControlState(fenceEpoch, confirmationRequired, newPauses, freezes, moveLimit, testQuarantines);
    }

    public ControlState withConfirmationRequired() {
        return new ControlState(fenceEpoch, true, pauses, freezes, moveLimit, testQuarantines);
    }

    public ControlState withMoveLimit(MoveLimit limit) {
        return new ControlState(fenceEpoch, confirmationRequired, pauses, freezes, limit, testQuarantines);
    }

    public ControlState withTestQuarantines(TestQuarantines quarantines) {
        return new ControlState(fenceEpoch, confirmationRequired, pauses, freezes, moveLimit, quarantines);
    }

    @Internal
    public ControlState withFenceEpoch(long epoch) {
        return new ControlState(epoch, false, pauses, freezes, moveLimit, testQuarantines);
    }
}
