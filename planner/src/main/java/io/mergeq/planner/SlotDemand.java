package io.mergeq.planner;

/**
 * What a queue still needed at the end of its latest round.
 *
 * @param minFreeSlotCount the number of free slots from which another round would fund a build
 * @param value the value of the best build that has no slot, or 0
 * @param mayPreempt whether a build of another queue may be preempted for it
 * @param cancellingCount the slots that the queue's cancelling builds will soon free
 */
public record SlotDemand(int minFreeSlotCount, double value, boolean mayPreempt, int cancellingCount) {
    /** Requests a round whenever a slot is free. */
    public static final SlotDemand ANY = new SlotDemand(1, 0, false, 0);

    public static final SlotDemand NONE = new SlotDemand(Integer.MAX_VALUE, 0, false, 0);

    /** Returns this demand for a queue that also needs a round once {@code freeSlotCount} slots are free. */
    public SlotDemand withRoundAt(int freeSlotCount) {
        return new SlotDemand(Math.min(minFreeSlotCount, freeSlotCount), value, mayPreempt, cancellingCount);
    }
}
