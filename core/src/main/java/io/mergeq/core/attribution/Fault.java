package io.mergeq.core.attribution;

import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildSpec;
import io.mergeq.core.queue.ChangeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A failure of the mainline or of one worker. It lasts until a later check of {@code targets} passes.
 *
 * @param trigger see {@link AttributionCheck#trigger}
 * @param build the latest build that showed the fault
 * @param workerName the worker that ran {@code build}
 */
public record Fault(
        List<String> targets, ChangeId trigger, BuildId build, String workerName, long sinceMs, long nextCheckAtMs) {
    private static final long MIN_BACKOFF_MS = 1_000;
    private static final long MAX_BACKOFF_MS = 60_000;

    /** The backoff prolongs a fault by at most the inverse of this share of its duration. */
    private static final int DURATION_PER_BACKOFF = 16;

    public Fault {
        targets = List.copyOf(targets);
    }

    /** Returns the fault that {@code build} has shown at {@code nowMs}, as a continuation of {@code previous}. */
    public static Fault of(
            @Nullable Fault previous, BuildSpec build, List<String> targets, ChangeId trigger, long nowMs) {
        long sinceMs = previous == null ? nowMs : previous.sinceMs;
        long backoffMs = Math.max(MIN_BACKOFF_MS, Math.min(MAX_BACKOFF_MS, (nowMs - sinceMs) / DURATION_PER_BACKOFF));
        return new Fault(targets, trigger, build.id(), build.workerName(), sinceMs, nowMs + backoffMs);
    }

    public Fault withNextCheckAt(long timeMs) {
        return new Fault(targets, trigger, build, workerName, sinceMs, timeMs);
    }

    public boolean isClearedBy(AttributionCheck passedCheck) {
        return passedCheck.build().isAfter(build) && targets.stream().allMatch(passedCheck::coversTarget);
    }
}
