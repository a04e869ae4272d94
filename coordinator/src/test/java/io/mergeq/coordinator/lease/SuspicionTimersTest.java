package io.mergeq.coordinator.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.loop.VirtualEventLoop;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SuspicionTimersTest {
    private static final WorkerSession SESSION = new WorkerSession(new SessionId("session"), "worker", 1, 60_000, true);

    private final VirtualEventLoop loop = new VirtualEventLoop();
    private final SuspicionTimers timers = new SuspicionTimers(loop);

    @BeforeEach
    void suspectSession() {
        timers.observeEntry(10, 1, true);
        timers.observeEvent(new QueueEvent.SessionSuspicionChanged(SESSION));
        loop.advanceTime(30_000);
    }

    @Test
    void continuesOnceTheNextLeaderHasAppliedItsFirstEntry() {
        assertThat(timers.getSuspectedDurationMs(SESSION, 5)).isZero();
        timers.observeEntry(12, 5, true);
        assertThat(timers.getSuspectedDurationMs(SESSION, 5)).isEqualTo(30_000);
    }

    @Test
    void restartsWhenTheTermOfAnEarlierReleaseEnds() {
        timers.observeEntry(12, 2, false);
        loop.advanceTime(20_000);
        timers.observeEntry(14, 3, true);
        loop.advanceTime(1_000);

        assertThat(timers.getSuspectedDurationMs(SESSION, 3)).isEqualTo(1_000);
    }

    @Test
    void restartsAfterATermWithoutEntries() {
        timers.observeEntry(13, 3, true);

        assertThat(timers.getSuspectedDurationMs(SESSION, 3)).isZero();
    }

    @Test
    void countsFromTheLatestSuspicion() {
        WorkerSession renewed = new WorkerSession(SESSION.id(), "worker", 1, 60_000, false);
        timers.observeEvent(new QueueEvent.SessionSuspicionChanged(renewed));
        assertThat(timers.getSuspectedDurationMs(renewed, 1)).isZero();

        timers.observeEvent(new QueueEvent.SessionSuspicionChanged(SESSION));
        loop.advanceTime(1_000);
        assertThat(timers.getSuspectedDurationMs(SESSION, 1)).isEqualTo(1_000);
    }
}
