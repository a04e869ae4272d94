package io.mergeq.faults;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The traffic from one node to another. Faults of both nodes may overlap on it. It is thread-safe. */
final class Link {
    /** The delay of a fault that holds all data until it is removed. */
    static final long BLOCKED = Long.MAX_VALUE;

    private final List<Long> delaysMs = new ArrayList<>();
    private int resetCount;

    synchronized void recordReset() {
        resetCount++;
    }

    synchronized int getResetCount() {
        return resetCount;
    }

    synchronized void addFault(Long delayMs) {
        delaysMs.add(delayMs);
    }

    synchronized void removeFault(Long delayMs) {
        delaysMs.remove(delayMs);
        notifyAll();
    }

    /** Returns when data that is sent now may be delivered. */
    synchronized void awaitDelivery() throws InterruptedException {
        long startNanos = System.nanoTime();
        while (!delaysMs.isEmpty()) {
            long remainingMs =
                    Collections.max(delaysMs) - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
            if (remainingMs <= 0) {
                return;
            }
            wait(remainingMs);
        }
    }
}
