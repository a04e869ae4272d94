package io.mergeq.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.loop.VirtualEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PlanningDelayMonitorTest {
    private final VirtualEventLoop loop = new VirtualEventLoop();
    private final List<CompletableFuture<Long>> calls = new ArrayList<>();
    private final PlanningDelayMonitor monitor = new PlanningDelayMonitor(loop, () -> {
        calls.add(new CompletableFuture<>());
        return calls.get(calls.size() - 1);
    });

    @Test
    void reusesAnAnswerUntilItIsTooOld() {
        monitor.getDelayMs();
        loop.advanceTime(1);
        calls.get(0).complete(5_000L);
        loop.advanceTime(1);

        assertThat(monitor.getDelayMs()).isEqualTo(5_000);
        loop.advanceTime(PlanningDelayMonitor.REFRESH_INTERVAL_MS + PlanningDelayMonitor.MAX_AGE_MS + 1);
        assertThat(calls).hasSize(1);
        assertThat(monitor.getDelayMs()).isZero();
    }

    @Test
    void countsAnUnansweredCallAsDelayAndAQuickFailureAsNone() {
        monitor.getDelayMs();
        loop.advanceTime(1_500);
        assertThat(monitor.getDelayMs()).isEqualTo(1_500);

        calls.get(0).complete(0L);
        loop.advanceTime(2 * PlanningDelayMonitor.REFRESH_INTERVAL_MS);
        assertThat(monitor.getDelayMs()).isEqualTo(1_500);
        loop.advanceTime(1);
        calls.get(1).completeExceptionally(new UnsupportedOperationException());
        loop.advanceTime(1);

        assertThat(monitor.getDelayMs()).isLessThanOrEqualTo(2);
    }
}
