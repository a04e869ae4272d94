package io.mergeq.planner.adaptive;

import io.mergeq.core.Build;
import io.mergeq.core.Command;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildRecord;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.ledger.BuildState;
import io.mergeq.core.ledger.CancelReason;
import io.mergeq.planner.prior.DurationPrior;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The builds that could be funded for one head, most valuable first: its lazy stream of unfunded paths, merged with
 * hedges of its running paths and with a probe. It also finds the head's least valuable running build.
 */
final class CandidateStream {
    private static final double MIN_PATH_SCORE = Math.log(0.001);

    /** The share of a head's risk that one build exercises; the rest is conflicts with changes that it omits. */
    private static final double SURVIVAL_EVIDENCE_SHARE = 0.9;

    /** The least value of a build that replaces one on a silent worker: enough to get an idle slot. */
    private static final double MIN_REPLACEMENT_VALUE = 1.01 * ValueAllocator.MIN_PRICE;

    private final Head head;
    private final long nowMs;
    private final DurationPrior durations;
    private final PathDistribution distribution;
    private final BuildValuation valuation;
    private final @Nullable FailureScope scope;
    private @Nullable CandidatePath newestPath;
    private int nextRank;
    private @Nullable CandidatePath nextPath;
    private boolean hasProbe;
    private boolean probeInterrupted;

    private @Nullable CandidatePath bestPath;
    private double bestValue;
    private @Nullable Build worstBuild;
    private double worstValue = Double.POSITIVE_INFINITY;

    CandidateStream(Head head, DelayCostModel costs, DurationPrior durations, long nowMs) {
        this.head = head;
        this.nowMs = nowMs;
        this.durations = durations;
        head.untestedRiskFactor = 1;
        this.scope = FailureScope.findScope(head);
        this.distribution = new PathDistribution(head);
        this.valuation = new BuildValuation(head, costs, nowMs);
        head.nextResultAtMs = Double.POSITIVE_INFINITY;
        for (TrackedBuild tracked : head.builds) {
            BuildRecord record = tracked.getBuild().getRecord();
            if (record.result() == BuildResult.PASSED) {
                getPath(tracked.getExcluded()).decided = true;
            } else if (record.result() == BuildResult.FAILED
                    && tracked.getBuild().isEligibleForLanding()) {
                getPath(tracked.getExcluded()).failureCount++;
            } else if (record.cancelReason() == CancelReason.SESSION_SUSPECTED
                    && record.state() == BuildState.CANCELLING) {
                if (tracked.getBuild().getKind() == BuildKind.PROBE) {
                    probeInterrupted = true;
                } else {
                    getPath(tracked.getExcluded()).interrupted = true;
                }
            }
        }
        for (TrackedBuild tracked : head.builds) {
            if (tracked.getBuild().getRecord().state() == BuildState.RUNNING) {
                addRunningBuild(tracked);
            }
        }

        selectBest();
    }

    /** Returns the value of the best candidate, or 0 if there is none. */
    double getBestValue() {
        return bestValue;
    }

    /** Returns the command that funds the best candidate, and advances as if it were applied. */
    Command.FundBuild takeBest() {
        CandidatePath path = bestPath;
        BuildKind kind =
                path == null ? BuildKind.PROBE : path.hasSpeculativeBuild ? BuildKind.HEDGE : BuildKind.SPECULATIVE;

        addBuild(path, kind, nowMs + head.durationMs);
        selectBest();
        return new Command.FundBuild(head.id, kind, path == null ? List.of() : path.getExcludedIds());
    }

    @Nullable
    Build getWorstBuild() {
        return worstBuild;
    }

    double getWorstValue() {
        return worstValue;
    }

    /** Returns a linked list of the paths that are decided or running, and the likeliest path that is neither. */
    @Nullable
    CandidatePath getNewestPath() {
        return newestPath;
    }

    private void addRunningBuild(TrackedBuild tracked) {
        Build build = tracked.getBuild();
        CandidatePath path = build.getKind() == BuildKind.PROBE ? null : getPath(tracked.getExcluded());
        double elapsedMs = (double) (nowMs - build.getSpec().fundedAtMs());
        double remainingMs = Bounds.max(0.1 * head.durationMs, head.durationMs - elapsedMs);
        // Preemption forfeits the elapsed time and saves only the remaining time.
        double value = getValue(path) * (1 + elapsedMs / remainingMs);
        if (value < worstValue) {
            worstValue = value;
            worstBuild = build;
        }
        addBuild(path, build.getKind(), nowMs + remainingMs);
        double conclusiveResultProbability = path == null ? 1 : path.conclusiveResultProbability;
        head.untestedRiskFactor = Bounds.min(
                head.untestedRiskFactor,
                1
                        - SURVIVAL_EVIDENCE_SHARE
                                * conclusiveResultProbability
                                * (1 - durations.getSurvivalRatio(elapsedMs)));
    }

    private void addBuild(@Nullable CandidatePath path, BuildKind kind, double finishMs) {
        if (path == null) {
            hasProbe = true;
            valuation.addProbe();
        } else {
            valuation.addPathBuild(path);
            path.runningCount++;
            path.hasSpeculativeBuild |= kind == BuildKind.SPECULATIVE;
            path.earliestFinishMs = Bounds.min(path.earliestFinishMs, finishMs);
        }
        if (path == null || path.conclusiveResultProbability > 0.4) {
            head.nextResultAtMs = Bounds.min(head.nextResultAtMs, finishMs);
        }
    }

    /** Returns the value of one more build of {@code path}, or of a probe if that is null. */
    private double getValue(@Nullable CandidatePath path) {
        double value = path == null ? valuation.getProbeValue() : valuation.getPathValue(path);
        boolean isReplacement =
                path == null ? probeInterrupted : path.interrupted && path.runningCount == 0 && !path.decided;
        return isReplacement ? Bounds.max(value, MIN_REPLACEMENT_VALUE) : value;
    }

    private void selectBest() {
        while (nextRank == 0
                || (nextPath != null
                        && (nextPath.decided || (nextPath.failed && nextRank < 16) || nextPath.runningCount > 0))) {
            List<Head> excluded = distribution.findPath(nextRank++, MIN_PATH_SCORE);
            nextPath = excluded == null ? null : getPath(excluded);
        }
        bestPath = null;
        bestValue = hasProbe ? 0 : getValue(null);
        for (CandidatePath path = newestPath; path != null; path = path.previous) {
            if (path.valueBound <= bestValue) {
                continue;
            }
            double value = path.runningCount < 2 ? getValue(path) : 0;
            if (valuation.hasDiminishingValues()) {
                path.valueBound = value;
            }
            if (value > bestValue) {
                bestValue = value;
                bestPath = path;
            }
        }
    }

    private CandidatePath getPath(List<Head> excluded) {
        long key = Head.computePathKey(excluded);
        // A head has few paths, and selectBest visits them all anyway.
        for (CandidatePath known = newestPath; known != null; known = known.previous) {
            if (known.key == key) {
                return known;
            }
        }
        CandidatePath path = valuation.createPath(excluded, key, distribution.getScore(excluded));
        path.failed = scope != null && scope.isDecided(excluded);
        path.previous = newestPath;
        newestPath = path;
        return path;
    }
}
