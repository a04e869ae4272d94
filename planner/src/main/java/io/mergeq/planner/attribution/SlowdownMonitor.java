package io.mergeq.planner.attribution;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.verdict.FailureAssessor;
import io.mergeq.planner.verdict.Failures;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a slowdown from a build that is too large for the timeout. Both time out on the mainline alone and pass in parts, so only
 * the passes from before the timeouts differ. A change that hangs is neither, which a check of all its targets shows.
 */
final class SlowdownMonitor implements Monitor {
    /** A longer slowdown counts as permanent, so that the change becomes final. */
    private static final long MAX_SLOWDOWN_MS = 24 * 3_600_000;

    private static final int MAX_TARGET_COUNT = 200_000;
    private static final int MAX_TIMED_OUT_CHECKS = 64;

    private record Pass(BuildId build, long durationMs) {}

    private final QueueView queue;
    private final FailureAssessor assessor;
    private final Map<String, Pass> fastestPassesByTarget = new HashMap<>();

    private final Queue<Build> timedOutChecks = new ArrayDeque<>();

    /** A monitor that starts from a snapshot has missed the earlier passes. Until this time, it assumes that each build has fit. */
    private final long passesKnownAtMs;

    private int maxPassedTargetCount;

    SlowdownMonitor(QueueView queue, FailureAssessor assessor) {
        this.queue = queue;
        this.assessor = assessor;
        this.passesKnownAtMs = queue.getLastBuildId() == 0 ? Long.MIN_VALUE : queue.getTimeMs() + MAX_SLOWDOWN_MS;
    }

    @Override
    public void observeResult(Build build, @Nullable BuildFailure failure) {
        if (build.getRecord().result() == BuildResult.PASSED && !build.getSpec().skipsTargets()) {
            if (fastestPassesByTarget.size() > MAX_TARGET_COUNT) {
                fastestPassesByTarget.clear();
            }

            Pass pass = new Pass(build.getId(), build.getRecord().getDurationMs());
            for (String target : build.getTargets()) {
                fastestPassesByTarget.merge(
                        target, pass, (old, latest) -> latest.durationMs < old.durationMs ? latest : old);
            }
            maxPassedTargetCount = Math.max(
                    maxPassedTargetCount,
                    build.affectsAllTargets()
                            ? Integer.MAX_VALUE
                            : build.getTargets().size());
        } else if (build.getKind() == BuildKind.MAINLINE_CHECK
                && build.getRecord().isTimeout()) {
            timedOutChecks.add(build);
            if (timedOutChecks.size() > MAX_TIMED_OUT_CHECKS) {
                timedOutChecks.remove();
            }
        }
    }

    /** Returns whether {@code failure} is a timeout of several targets, and no check shows that the mainline has it too. */
    boolean needsUnsplitCheck(BuildFailure failure) {
        int targetCount = failure.getTargets().size();
        if (!failure.build().getRecord().isTimeout()
                || targetCount == 1
                || targetCount > CheckSizeLimit.MAX_TARGET_COUNT) {
            return false;
        }
        Set<String> targets = Set.copyOf(failure.getTargets());
        List<BuildFailure> failures = Failures.listFailures(failure.build().getHead());
        return timedOutChecks.stream()
                .noneMatch(check -> Objects.equals(check.getSpec().job(), failure.getJob())
                        && failures.stream().anyMatch(other -> check.getId().isAfter(other.getId()))
                        && targets.containsAll(check.getTargets()));
    }

    /** Returns whether {@code change}, whose failure is confirmed, must neither fail nor be held before such a check has ended. */
    boolean awaitsUnsplitCheck(PendingChange change) {
        return assessor.getConfirmation(change).mayBeSlowdown()
                && Failures.listFailures(change).stream()
                        .filter(failure -> failure.build().getRecord().isTimeout())
                        .allMatch(this::needsUnsplitCheck);
    }

    /** Returns whether {@code change}, whose failure is confirmed, must be held instead. */
    boolean isHoldDue(PendingChange change) {
        if (!assessor.getConfirmation(change).mayBeSlowdown()) {
            return false;
        }
        long startMs = change.getHoldHistory().slowdownStartMs();
        return startMs == 0 ? hasFitIntoTimeout(change) : queue.getTimeMs() - startMs < MAX_SLOWDOWN_MS;
    }

    /** Returns whether as many targets have passed in one build, or these in builds that together took less than the timeout. */
    private boolean hasFitIntoTimeout(PendingChange change) {
        List<String> targets = change.listInputTargets();
        if (targets.size() <= maxPassedTargetCount || queue.getTimeMs() < passesKnownAtMs) {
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
