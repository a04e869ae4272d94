package io.mergeq.planner.prior;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildSpec;
import java.util.HashMap;
import java.util.Map;

/** Learns how much slot time a cancellation saves. On a CI that cannot stop its runs, it saves none. */
public final class CancellationPrior {
    private static final int WINDOW_SIZE = 100;

    /** The policy's constants were fitted with delays below this share of a build's remaining time. */
    private static final double MAX_SHORT_DELAY_SHARE = 0.2;

    /** Some builds fail before their expected end, so the delays of builds that never stop early reach only about this share. */
    private static final double MIN_FULL_DELAY_SHARE = 0.7;

    /** No build is expected to end within less than this share of the mean duration. */
    private static final double MIN_REMAINING_SHARE = 0.1;

    private record Request(long timeMs, double elapsedMs) {}

    private final DurationPrior durations;
    private final Map<BuildId, Request> requests = new HashMap<>();

    // Both are in mean durations. The initial sample keeps one slow cancellation from deciding.
    private final MovingAverage delay = new MovingAverage(0, 2, WINDOW_SIZE);
    private final MovingAverage remainingTime = new MovingAverage(1, 2, WINDOW_SIZE);

    public CancellationPrior(DurationPrior durations) {
        this.durations = durations;
    }

    public void observeRequest(BuildSpec build, long timeMs) {
        requests.put(build.id(), new Request(timeMs, (double) (timeMs - build.fundedAtMs())));
    }

    /** Returns whether {@code build} had a request. */
    public boolean observeCompletion(BuildId build, long timeMs) {
        Request request = requests.remove(build);
        if (request != null && durations.isMeanKnown()) {
            double delayMs = (double) (timeMs - request.timeMs);
            double durationMs = Math.max(durations.getMeanMs(), request.elapsedMs + delayMs);
            delay.addSample(delayMs / durationMs);
            remainingTime.addSample(Math.max(MIN_REMAINING_SHARE, 1 - request.elapsedMs / durationMs));
        }
        return request != null;
    }

    /** Returns the number of builds that have a request and still hold their slots. */
    public int countRequests() {
        return requests.size();
    }

    /** Returns the share of a build's remaining slot time that its cancellation frees, from 0 to 1. */
    public double getFreedShare() {
        double delayShare = delay.getMean() / remainingTime.getMean();
        double freedShare = (MIN_FULL_DELAY_SHARE - delayShare) / (MIN_FULL_DELAY_SHARE - MAX_SHORT_DELAY_SHARE);
        return Math.max(0, Math.min(1, freedShare));
    }
}
