package io.mergeq.codehost.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class WorkQueueTest {
    private final WorkQueue work = new WorkQueue();

    @Test
    void immediateNumbersPrecedeOverdueOnesAndRepetitionsAreMerged() throws InterruptedException {
        work.scheduleNumber(1, Duration.ofNanos(1));
        work.scheduleNumber(2, Duration.ofHours(1));
        work.scheduleNumber(3, Duration.ofHours(1));
        work.scheduleNumber(3, Duration.ZERO);
        work.scheduleNumber(3, Duration.ofHours(1));
        assertThat(work.takeNumbers(10)).containsExactly(3L, 1L);
    }

    @Test
    void numberScheduledWhileActiveIsTakenAgainOnlyAfterItsRelease() throws InterruptedException {
        work.scheduleNumber(1, Duration.ZERO);
        assertThat(work.takeNumbers(10)).containsExactly(1L);
        work.scheduleNumber(1, Duration.ZERO);
        work.scheduleNumber(2, Duration.ZERO);
        assertThat(work.takeNumbers(10)).containsExactly(2L);
        work.releaseNumber(1);
        assertThat(work.takeNumbers(10)).containsExactly(1L);
    }
}
