package io.mergeq.codehost.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class WorkQueueTest {
    private final WorkQueue work = new WorkQueue(2);

    @Test
    void immediateNumbersPrecedeOverdueOnesAndRepetitionsAreMerged() {
        work.scheduleNumber(1, Duration.ofNanos(1));
        work.scheduleNumber(2, Duration.ofHours(1));
        work.scheduleNumber(3, Duration.ofHours(1));
        work.scheduleNumber(3, Duration.ZERO);
        work.scheduleNumber(3, Duration.ofHours(1));
        assertThat(work.takeNumbers(10)).containsExactly(3L, 1L);
    }

    @Test
    void bulkNumbersAreLimitedSoThatImmediateOnesDoNotWait() {
        work.scheduleNumber(1, Duration.ofNanos(1));
        work.scheduleBulkNumber(2);
        work.scheduleBulkNumber(3);
        work.scheduleBulkNumber(4);
        assertThat(work.takeNumbers(10)).containsExactly(2L, 3L);
        work.scheduleNumber(5, Duration.ZERO);
        assertThat(work.takeNumbers(10)).containsExactly(5L);
        work.releaseNumber(2);
        assertThat(work.takeNumbers(10)).containsExactly(4L);
    }

    @Test
    void numberScheduledWhileActiveIsTakenAgainOnlyAfterItsRelease() {
        work.scheduleNumber(1, Duration.ZERO);
        assertThat(work.takeNumbers(10)).containsExactly(1L);
        work.scheduleNumber(1, Duration.ZERO);
        work.scheduleNumber(2, Duration.ZERO);
        assertThat(work.takeNumbers(10)).containsExactly(2L);
        work.releaseNumber(1);
        assertThat(work.takeNumbers(10)).containsExactly(1L);
    }
}
