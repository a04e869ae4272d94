package io.mergeq.worker;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.mergeq.api.mapping.SimulationPayloads;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.TestResults;
import io.mergeq.loop.EventLoop;
import io.mergeq.worker.simulated.BuildModel;
import io.mergeq.worker.simulated.SimulatedBuild;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Runs each build as a timer whose duration and result come from the {@link BuildModel}. */
public final class SimulatedExecutor implements BuildExecutor {

    /** The duration keeps a misconfigured worker from losing builds in a tight loop. */
    private static final SimulatedBuild MISSING_COMMAND = new SimulatedBuild(
            new BuildReport(
                    BuildResult.LOST,
                    List.of(),
                    "the coordinators have a repository, but the worker has no build command"),
            Duration.ofSeconds(3),
            Duration.ZERO);

    private static final int MAX_CACHED_PAYLOAD_CHARACTERS = 256 << 10;

    private final EventLoop loop;

    /** The trees of conflicting changes repeat the same payloads. */
    private final Cache<Payload, SimulationSpec> specsByPayload = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_CACHED_PAYLOAD_CHARACTERS)
            .<Payload, SimulationSpec>weigher((payload, spec) -> payload.data().length())
            .build();

    public SimulatedExecutor(EventLoop loop) {
        this.loop = loop;
    }

    @Override
    public RunningBuild startBuild(BuildRequest request, long deadlineMs, Consumer<BuildReport> onStopped) {
        return new TimedBuild(computeBuild(request), deadlineMs, onStopped);
    }

    private SimulatedBuild computeBuild(BuildRequest request) {
        if (request.mainlineCommit() != null) {
            return MISSING_COMMAND;
        }
        try {
            return BuildModel.computeBuild(
                    request,
                    change ->
                            specsByPayload.asMap().computeIfAbsent(change.payload(), SimulationPayloads::fromPayload));
        } catch (IllegalArgumentException e) {
            BuildReport report =
                    new BuildReport(BuildResult.LOST, List.of(), "cannot simulate the build: " + e.getMessage());
            return new SimulatedBuild(report, Duration.ZERO, Duration.ZERO);
        }
    }

    private final class TimedBuild implements RunningBuild {
        private final long cancelDelayMs;
        private final Consumer<BuildReport> onStopped;
        private final long startedAtMs = loop.getNowMs();
        private final List<SimulatedBuild.TimedFailure> failures;
        private long deadlineMs;
        private long stopAtMs = Long.MAX_VALUE;
        private EventLoop.Timer timer = () -> {};

        TimedBuild(SimulatedBuild model, long deadlineMs, Consumer<BuildReport> onStopped) {
            this.cancelDelayMs = model.cancelDelay().toMillis();
            this.deadlineMs = deadlineMs;
            this.onStopped = onStopped;
            this.failures = model.failures();
            scheduleStop(model.duration().toMillis(), model.report());
        }

        @Override
        public void cancelBuild() {
            scheduleStop(cancelDelayMs, BuildReport.of(BuildResult.CANCELLED));
        }

        @Override
        public void abortBuild() {
            scheduleStop(0, BuildReport.SESSION_END);
        }

        @Override
        public void extendDeadline(long deadlineMs) {
            this.deadlineMs = deadlineMs;
        }

        @Override
        public List<FailedTest> listFailedTests() {
            long elapsedMs = loop.getNowMs() - startedAtMs;
            return failures.isEmpty()
                    ? List.of()
                    : TestResults.limitFailedTests(failures.stream()
                            .takeWhile(failure -> failure.delay().toMillis() <= elapsedMs)
                            .map(SimulatedBuild.TimedFailure::test)
                            .toList());
        }

        /** Replaces the report, and stops the build after {@code delayMs} unless it stops sooner anyway. */
        private void scheduleStop(long delayMs, BuildReport report) {
            long nowMs = loop.getNowMs();
            stopAtMs = Math.min(stopAtMs, nowMs + delayMs);
            timer.cancel();
            timer = loop.scheduleTask(
                    stopAtMs - nowMs, () -> onStopped.accept(stopAtMs > deadlineMs ? BuildReport.SESSION_END : report));
        }
    }
}
