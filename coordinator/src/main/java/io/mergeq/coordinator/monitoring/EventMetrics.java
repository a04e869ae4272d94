package io.mergeq.coordinator.monitoring;

import io.mergeq.api.ApiJson;
import io.mergeq.coordinator.storage.LoggedEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.QueueName;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** The counters and histograms that events update. Label values are enum constants, never users' text. */
final class EventMetrics {
    private static final List<Duration> LATENCY_BUCKET_BOUNDS = Stream.concat(
                    Stream.of(1, 2, 5, 10, 15, 20, 30, 45).map(Duration::ofSeconds),
                    Stream.of(1, 2, 5, 10, 15, 20, 25, 30, 40, 50, 60, 75, 90, 120, 180, 240, 480)
                            .map(Duration::ofMinutes))
            .toList();

    private final MeterRegistry registry;
    private final Timer landLatency;
    private final Timer clusterLandLatency;

    EventMetrics(MeterRegistry registry) {
        this.registry = registry;
        this.landLatency = createLatencyTimer(registry, "mergeq.land.latency", "the default queue");
        this.clusterLandLatency = createLatencyTimer(registry, "mergeq.cluster.land.latency", "any queue");
        // Prometheus computes no increase for the first sample of a series, so every series starts at 0.
        for (BuildKind kind : BuildKind.values()) {
            for (BuildResult result : BuildResult.values()) {
                countBuilds(kind, result, 0, 0);
            }
        }
    }

    void recordEvent(LoggedEvent logged) {
        if (logged.event() instanceof QueueEvent.BuildFinished finished) {
            countBuilds(
                    finished.build().kind(),
                    finished.report().result(),
                    1,
                    finished.build().job() == null
                            ? logged.timeMs() - finished.build().fundedAtMs()
                            : 0);
        } else if (logged.event() instanceof QueueEvent.JobUpdated updated
                && updated.run().result() != null) {
            countBuilds(
                    updated.run().spec().kind(),
                    updated.run().result(),
                    0,
                    updated.run().getDurationMs());
        } else if (logged.event() instanceof QueueEvent.ChangeResolved resolved
                && resolved.outcome().verdict().state() == FinalState.LANDED) {
            Duration latency = Duration.ofMillis(logged.timeMs()
                    - resolved.outcome().acceptedAtMs()
                    + resolved.outcome().spec().admissionDelayMs());
            clusterLandLatency.record(latency);
            if (logged.queue().equals(QueueName.DEFAULT)) {
                landLatency.record(latency);
            }
        }
    }

    private static Timer createLatencyTimer(MeterRegistry registry, String name, String scope) {
        return Timer.builder(name)
                .description("Time from qualifying to landing in " + scope)
                .serviceLevelObjectives(LATENCY_BUCKET_BOUNDS.toArray(Duration[]::new))
                .register(registry);
    }

    private void countBuilds(BuildKind kind, BuildResult result, int buildCount, long slotTimeMs) {
        Tags tags = Tags.of("kind", ApiJson.formatEnum(kind), "result", ApiJson.formatEnum(result));
        Counter.builder("mergeq.builds.finished")
                .description("Builds that released their slots")
                .tags(tags)
                .register(registry)
                .increment(buildCount);
        Counter.builder("mergeq.build.slot.seconds")
                .description("Slot time of finished builds")
                .tags(tags)
                .register(registry)
                .increment(slotTimeMs / 1000.0);
    }
}
