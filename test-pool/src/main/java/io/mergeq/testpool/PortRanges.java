package io.mergeq.testpool;

import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Disjoint ranges for {@code LoopbackPorts}, each as the environment variables that select it. */
final class PortRanges {
    // Above the default range, which unit tests share, and below the ephemeral ports.
    private static final int MIN_PORT = 20_000;
    private static final int MAX_PORT = 32_000;

    private PortRanges() {}

    static Queue<Map<String, String>> createRanges(int rangeCount) {
        int size = (MAX_PORT - MIN_PORT) / rangeCount;
        Queue<Map<String, String>> ranges = new ConcurrentLinkedQueue<>();
        for (int index = 0; index < rangeCount; index++) {
            int minPort = MIN_PORT + index * size;
            ranges.add(Map.of(
                    "MERGEQ_MIN_FREE_PORT", Integer.toString(minPort),
                    "MERGEQ_MAX_FREE_PORT", Integer.toString(minPort + size)));
        }
        return ranges;
    }
}
