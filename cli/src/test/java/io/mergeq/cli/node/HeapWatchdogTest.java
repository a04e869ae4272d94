package io.mergeq.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapWatchdogTest {
    private final HeapWatchdog watchdog = new HeapWatchdog();
    private long timeMs;
    private long collectionTimeMs;

    @ParameterizedTest
    @CsvSource({"1000, 0.93, true", "1000, 0.8, false", "100, 0.93, false"})
    void heapIsFullOnlyIfContinuousCollectionsFreeAlmostNothing(
            long collectionMsPerSecond, double retainedShare, boolean expected) {
        assertThat(addSamples(30, collectionMsPerSecond, retainedShare)).isFalse();
        assertThat(addSamples(100, collectionMsPerSecond, retainedShare)).isEqualTo(expected);
    }

    @Test
    void shortPeakIsNoFullHeap() {
        assertThat(addSamples(60, 1_000, 0.7)).isFalse();
        assertThat(addSamples(15, 1_000, 0.98)).isFalse();
        assertThat(addSamples(60, 1_000, 0.7)).isFalse();
    }

    private boolean addSamples(int count, long collectionMsPerSecond, double retainedShare) {
        boolean isFull = false;
        for (int index = 0; index < count; index++) {
            timeMs += 1_000;
            collectionTimeMs += collectionMsPerSecond;
            isFull |= watchdog.addSample(new HeapWatchdog.Sample(timeMs, collectionTimeMs, retainedShare));
        }
        return isFull;
    }
}
