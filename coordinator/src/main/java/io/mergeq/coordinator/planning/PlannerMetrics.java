package io.mergeq.coordinator.planning;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.TimeGauge;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The duration of planning rounds, and the planner's lag and defects. Reading them never waits for the planner's thread. */
final class PlannerMetrics implements MeterBinder {
    private final LongSupplier lagMs;
    private final PlannerHealth health;
    private volatile @Nullable Timer rounds;

    PlannerMetrics(LongSupplier lagMs, PlannerHealth health) {
        this.health = health;
        this.lagMs = lagMs;
    }

    void recordRound(long durationMs) {
        Timer timer = rounds;
        if (timer != null) {
            timer.record(Duration.ofMillis(durationMs));
        }
    }

    @Override
    public void bindTo(MeterRegistry registry) {
        TimeGauge.builder("mergeq.planner.lag", lagMs::getAsLong, TimeUnit.MILLISECONDS)
                .description("Age of the oldest committed entry that the planner has not applied")
                .register(registry);
        FunctionCounter.builder("mergeq.planner.failures", health, PlannerHealth::getFailureCount)
                .description("Exceptions after which a planner was rebuilt")
                .register(registry);
        FunctionCounter.builder("mergeq.planner.guard.activations", health, PlannerHealth::getActivationCount)
                .description("Overdue changes for which the progress guard overruled the policy")
                .register(registry);
        rounds = Timer.builder("mergeq.planning.round")
                .description("Duration of planning rounds, including their preparation")
                .serviceLevelObjectives(Stream.of(1, 5, 10, 25, 50, 100, 250, 1_000, 10_000)
                        .map(Duration::ofMillis)
                        .toArray(Duration[]::new))
                .register(registry);
    }
}
