package io.mergeq.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ElectionTimeoutTest {
    private long nowMs;
    private final ElectionTimeout timeout = new ElectionTimeout(Duration.ofMillis(600), () -> nowMs);

    @Test
    void hasTheConfiguredValueWhileTicksAreOnTime() {
        assertThat(timeout.getTimeoutMs()).isEqualTo(600);
        runTicks(100);
        nowMs += timeout.getTickInterval().toMillis();

        assertThat(timeout.getTimeoutMs()).isEqualTo(600);
    }

    @Test
    void excludesAPauseUntilTheProcessHasRunForOneTimeout() {
        runTicks(100);
        long lastContactMs = nowMs;

        nowMs += 5_000;
        assertThat((long) timeout.getTimeoutMs()).isGreaterThan(nowMs - lastContactMs);
        runTicks(ElectionTimeout.TICK_COUNT / 2);
        assertThat((long) timeout.getTimeoutMs()).isGreaterThan(nowMs - lastContactMs);
        runTicks(ElectionTimeout.TICK_COUNT / 2);
        assertThat(timeout.getTimeoutMs()).isEqualTo(600);
    }

    private void runTicks(int count) {
        for (int index = 0; index < count; index++) {
            nowMs += timeout.getTickInterval().toMillis();
            timeout.recordTick();
        }
    }
}
