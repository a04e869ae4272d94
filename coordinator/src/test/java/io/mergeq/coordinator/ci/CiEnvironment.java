package io.mergeq.coordinator.ci;

import io.mergeq.loop.VirtualEventLoop;
import java.util.SplittableRandom;

/** The clock, the randomness and the faults that all parts of a {@link CiSimulation} share. */
final class CiEnvironment {
    final VirtualEventLoop loop = new VirtualEventLoop();
    final SplittableRandom random;
    boolean hasFaults;

    /** False while a wrong setting is expected to release the slots of open runs. */
    boolean checksBudget = true;

    long hostDownUntilMs;
    int requestCount;
    private boolean isCallerDelayed;

    CiEnvironment(long seed) {
        this.random = new SplittableRandom(seed);
    }

    long getNowMs() {
        return loop.getNowMs();
    }

    long drawDelayMs(long maxDelayMs) {
        return random.nextLong(maxDelayMs);
    }

    /** Returns true once in {@code interval} calls on average, until the faults end. */
    boolean injectFault(int interval) {
        return hasFaults && random.nextInt(interval) == 0;
    }

    boolean isHostDown() {
        return getNowMs() < hostDownUntilMs;
    }

    /** Counts a request to the remote, the code host or the CI, which may be slow. */
    void sendRequest() {
        requestCount++;
        delayCaller();
    }

    /** Sometimes blocks the calling step while everything else continues, as a slow network or a pause of its process does. */
    void delayCaller() {
        if (!isCallerDelayed && injectFault(25)) {
            isCallerDelayed = true;
            loop.advanceTime(drawDelayMs(random.nextInt(3) == 0 ? 40_000 : 1_000));
            isCallerDelayed = false;
        }
    }
}
