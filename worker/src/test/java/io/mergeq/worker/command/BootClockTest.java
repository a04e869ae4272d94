package io.mergeq.worker.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class BootClockTest {
    @Test
    void countsASuspensionOnceAndNeverGoesBack() {
        AtomicLong monotonicNs = new AtomicLong(105);
        AtomicLong uptimeNs = new AtomicLong(100);
        BootClock clock = new BootClock(monotonicNs::get, uptimeNs::get);
        assertThat(clock.getNowNs()).isEqualTo(105);

        uptimeNs.set(1_000);
        assertThat(clock.getNowNs()).isEqualTo(1_000);

        monotonicNs.addAndGet(7);
        assertThat(clock.getNowNs()).as("before the uptime's next tick").isEqualTo(1_007);

        uptimeNs.set(0);
        assertThat(clock.getNowNs()).as("without a readable uptime").isEqualTo(1_007);
    }
}
