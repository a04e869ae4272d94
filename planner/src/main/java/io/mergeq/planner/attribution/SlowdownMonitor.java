package io.mergeq.planner.attribution;

import io.mergeq.core.QueueView;
import io.mergeq.core.attribution.BuildFailure;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.PendingChange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a slowdown from a build that is too large for the timeout. Both time out on the mainline alone and pass in parts, so only
 * the passes from before the timeouts differ.
 */
final class SlowdownMonitor implements Monitor {
    /** A longer slowdown counts as permanent, so that the change becomes final. */
    private static final long MAX_SLOWDOWN_MS = 24 * 3_600_000;

    private static final int MAX_TARGET_COUNT = 200_000;

    private record Pass(BuildId build, long durationMs) {}

    private final QueueView queue;
    private final Map<String, Pass> fastestPassesByTarget = new HashMap<>();

    private int maxPassedTargetCount;

    SlowdownMonitor(QueueView queue) {
        this.queue = queue;
    }

    @Override
    public void observeResult(Build build, @Nullable BuildFailure failure) {
        if (build.getRecord().result() == BuildResult.PASSED) {
            if (fastestPassesByTarget.size() > MAX_TARGET_COUNT) {
                fastestPassesByTarget.clear();
            }
            ChangeSpec spec = build.getHead().getSpec();
            Pass pass = new Pass(build.getId(), build.getRecord().getDurationMs());
            for (String target : spec.targets()) {
                fastestPassesByTarget.merge(
                        target, pass, (old, latest) -> latest.durationMs < old.durationMs ? latest : old);
            }
            maxPassedTargetCount = Math.max(
                    maxPassedTargetCount,
                    spec.affectsAllTargets()
                            ? Integer.MAX_VALUE
                            : spec.targets().size());
        }
    }

    /** Returns whether {@code change}, whose failure is confirmed, must be held instead. */
    boolean isHoldDue(PendingChange change) {
        if (!queue.getFailureConfirmation(change).mayBeSlowdown()) {
            return false;
        }
        long startMs = change.getHoldHistory().slowdownStartMs();
        return startMs == 0 ? hasFitIntoTimeout(change) : queue.getTimeMs() - startMs < MAX_SLOWDOWN_MS;
    }

    /** Returns whether as many targets have passed in one build, or these in builds that together took less than the timeout. */
    private boolean hasFitIntoTimeout(PendingChange change) {
        List<String> targets = change.getSpec().targets();
        if (targets.size() <= maxPassedTargetCount) {
            return true;
        }
        long totalMs = targets.stream()
                .flatMap(target -> Stream.ofNullable(fastestPassesByTarget.get(target)))
                .distinct()
                .mapToLong(Pass::durationMs)
                .sum();
        return fastestPassesByTarget.keySet().containsAll(targets)
                && change.getConclusiveBuilds().stream()
                        .map(Build::getRecord)
                        .anyMatch(record -> record.isTimeout() && totalMs < record.getDurationMs());
    }
}
