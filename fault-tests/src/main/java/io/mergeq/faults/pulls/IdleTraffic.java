package io.mergeq.faults.pulls;

import io.mergeq.config.LoopbackPorts;
import io.mergeq.verification.cluster.CheckResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Counts the requests that idle queues send to Gitea during {@code duration}. */
record IdleTraffic(Duration duration) {
    /** A queue reads its recent pull requests again for some time. */
    private static final Duration SETTLING_TIME = Duration.ofSeconds(30);

    /** A periodic request occurs once more in one of two equally long intervals. */
    private static final int TOLERANCE_PER_ENDPOINT = 1;

    /** Returns the traffic of the queue on {@code gitea}, and then that of the release {@code baselineLauncher} on another Gitea. */
    List<RequestLog.Traffic> measureTraffic(GiteaServer gitea, Path baselineDirectory, Optional<Path> baselineLauncher)
            throws IOException, InterruptedException {
        if (baselineLauncher.isEmpty()) {
            return List.of(measureTraffic("idle", gitea, waitForInterval()));
        }
        GiteaServer baselineHost = new GiteaServer(baselineDirectory.resolve("gitea"), LoopbackPorts.findFreeRange(1));
        Deployment.Settings settings = new Deployment.Settings(
                1,
                1,
                Optional.of(Duration.ZERO),
                false,
                List.of("--workers=0"),
                baselineLauncher.get().toString());
        try (Deployment baseline = new Deployment(baselineDirectory, baselineHost, settings)) {
            baseline.connectHost();
            long startMs = waitForInterval();
            return List.of(
                    measureTraffic("idle", gitea, startMs), measureTraffic("idle baseline", baselineHost, startMs));
        }
    }

    /** Compares the elements of a result of {@link #measureTraffic}, if it has a baseline. */
    static Optional<CheckResult> compareTraffic(List<RequestLog.Traffic> traffic) {
        if (traffic.size() < 2) {
            return Optional.empty();
        }
        long count = traffic.get(0).apiCount() + traffic.get(0).gitCount();
        long baselineCount = traffic.get(1).apiCount() + traffic.get(1).gitCount();
        return Optional.of(CheckResult.of(
                "idle",
                "code host",
                count
                        <= baselineCount
                                + (long) TOLERANCE_PER_ENDPOINT
                                        * traffic.get(1).endpoints().size(),
                "the idle queue sent " + count + " requests, and the baseline " + baselineCount));
    }

    /** Returns the start of an interval that has just ended. */
    private long waitForInterval() throws InterruptedException {
        Thread.sleep(SETTLING_TIME.toMillis());
        long startMs = System.currentTimeMillis();
        Thread.sleep(duration.toMillis());
        return startMs;
    }

    private RequestLog.Traffic measureTraffic(String phase, GiteaServer gitea, long startMs) {
        return gitea.readRequestLog().computeTraffic(phase, startMs, startMs + duration.toMillis(), 0);
    }
}
