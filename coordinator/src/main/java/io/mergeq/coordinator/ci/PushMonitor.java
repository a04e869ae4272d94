package io.mergeq.coordinator.ci;

import io.mergeq.core.command.Command;
import io.mergeq.core.legacy.CommandVersions;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Records an outage while the {@link BranchPusher} makes no progress, so that runs that cannot be pushed hold no slots of other queues. It
 * is a separate step, because a remote that hangs blocks the pusher. Thread-safe.
 */
final class PushMonitor implements CiStep {
    /** A longer push only makes the runs of the next one wait for their slots again. */
    private static final long MIN_OUTAGE_DELAY_MS = 20_000;

    private final CiQueue queue;
    private final long minDelayMs;
    private final LongSupplier clockMs;
    private Runnable changeListener = () -> {};

    /** When the pusher began the work that it has not completed since, or {@link #IDLE}. */
    private volatile long blockedSinceMs = IDLE;

    private long lastAttemptAtMs;

    /** At least twice the duration of the latest successful attempt, or a slow merge would always lose its run. */
    private volatile long delayMs;

    /** The attempt after a failed push waits for {@code pushIntervalMs}. */
    PushMonitor(CiQueue queue, long pushIntervalMs, LongSupplier clockMs) {
        this.queue = queue;
        this.minDelayMs = MIN_OUTAGE_DELAY_MS + pushIntervalMs;
        this.delayMs = minDelayMs;
        this.clockMs = clockMs;
    }

    /** Sets what to call when a step may be due. */
    void setChangeListener(Runnable listener) {
        changeListener = listener;
    }

    /** Records that the pusher needs the remote. Only the pusher calls the methods that record. */
    void recordAttempt() {
        lastAttemptAtMs = clockMs.getAsLong();
        if (blockedSinceMs == IDLE) {
            blockedSinceMs = lastAttemptAtMs;
            changeListener.run();
        }
    }

    /** Records that the latest attempt has succeeded. */
    void recordProgress() {
        delayMs = Math.max(minDelayMs, 2 * (clockMs.getAsLong() - lastAttemptAtMs));
        recordIdle();
    }

    /** Records that the pusher has no work. */
    void recordIdle() {
        if (blockedSinceMs != IDLE) {
            blockedSinceMs = IDLE;
            changeListener.run();
        }
    }

    /** Returns whether an attempt has had no success yet. */
    boolean isBlocked() {
        return blockedSinceMs != IDLE;
    }

    Optional<String> findProblem() {
        return hasOutage(blockedSinceMs)
                ? Optional.of("no run can start on the team's CI: no push to the remote has succeeded for over "
                        + minDelayMs / 1_000 + " s; check the remote, and the other problems of 'mergeq status'")
                : Optional.empty();
    }

    @Override
    public long runStep() {
        long sinceMs = blockedSinceMs;
        CiQueueState state = CiQueueState.readState(queue);
        boolean hasOutage = hasOutage(sinceMs);
        Command update = new Command.SetCiOutage(hasOutage);
        if (hasOutage != state.ledger().hasOutage()
                && CommandVersions.findRejection(update, state.rulesVersion()) == null) {
            queue.executeCommands(List.of(update));
        }
        return hasOutage || sinceMs == IDLE ? IDLE : Math.max(0, sinceMs + delayMs - clockMs.getAsLong());
    }

    private boolean hasOutage(long sinceMs) {
        return sinceMs <= clockMs.getAsLong() - delayMs;
    }
}
