package io.mergeq.planner.attribution;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.state.AttributionView;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.verdict.PassHistory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The number of targets that one check may have. A union of targets can exceed the build timeout although each of them passes,
 * so such a check halves the limit, and a second in a row reduces it to 1. A check that passes in less than half of that time
 * raises it again. The mainline may also hang, which only a check of one target shows, so one of those follows each timeout.
 */
final class CheckSizeLimit implements Monitor {
    /** Bounds the size of a command. */
    static final int MAX_TARGET_COUNT = 10_000;

    /** A check that ends without a result after this many build durations may have met a timeout outside the worker. */
    private static final int LONG_CHECK_BUILD_DURATIONS = 2;

    private final QueueView queue;
    private final PassHistory passes;
    private final AttributionView attribution;
    private int targetCount = MAX_TARGET_COUNT;
    private long timeoutMs;
    private boolean hasLatestCheckTimedOut;

    /** The latest check of several targets that timed out, unless a check has passed since. */
    private @Nullable Build timedOutCheck;

    private BuildId repeatedTimeoutId = BuildId.UNKNOWN;

    CheckSizeLimit(QueueView queue, PassHistory passes) {
        this.queue = queue;
        this.passes = passes;
        this.attribution = queue.getAttribution();
    }

    int getTargetCount() {
        return timedOutCheck == null ? targetCount : 1;
    }

    /** Returns whether {@code check} timed out on one target of a larger check, which had timed out on another worker or the only one. */
    boolean isRepeatedTimeout(BuildId check) {
        return check.equals(repeatedTimeoutId);
    }

    @Override
    public void observeResult(Build build, @Nullable BuildFailure failure) {
        if (build.getKind() != BuildKind.MAINLINE_CHECK) {
            return;
        }
        BuildRecord record = build.getRecord();
        List<String> targets = build.getTargets();
        if (record.result() == BuildResult.PASSED) {
            hasLatestCheckTimedOut &= targets.size() == 1 && timedOutCheck != null;
            timedOutCheck = null;
            if (2 * record.getDurationMs() < timeoutMs) {
                targetCount = Math.min(MAX_TARGET_COUNT, Math.max(targetCount, 2 * targets.size()));
            }
        } else if (targets.size() > 1 && record.failedTargets().isEmpty() && mayHaveTimedOut(record, targets)) {
            // A check that was funded under a higher limit is no second timeout of the current one.
            targetCount = hasLatestCheckTimedOut && targets.size() <= targetCount
                    ? 1
                    : Math.min(targetCount, targets.size() / 2);
            hasLatestCheckTimedOut = true;
            timeoutMs = record.getDurationMs();
            timedOutCheck = record.isTimeout() ? build : timedOutCheck;
        } else if (record.isTimeout() && timedOutCheck != null && repeatsCheck(build, timedOutCheck)) {
            repeatedTimeoutId = build.getId();
        }
    }

    private boolean repeatsCheck(Build check, Build earlierCheck) {
        String workerName = earlierCheck.getSpec().workerName();
        return check.getTargets().stream().allMatch(earlierCheck::listsTarget)
                && (!check.getSpec().workerName().equals(workerName)
                        || !queue.getLedger().hasActiveWorker(check.getSpec().job(), name -> !name.equals(workerName)));
    }

    private boolean mayHaveTimedOut(BuildRecord check, List<String> targets) {
        long meanDurationMs = passes.getMeanDurationMs();
        return check.isTimeout()
                || (check.cancelReason() == null
                        && meanDurationMs > 0
                        && check.getDurationMs() > LONG_CHECK_BUILD_DURATIONS * meanDurationMs
                        && (check.result() == BuildResult.LOST || attribution.hasMainlineFaultOn(targets)));
    }
}
