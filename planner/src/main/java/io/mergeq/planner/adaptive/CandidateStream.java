package io.mergeq.planner.adaptive;

import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.VerdictRules;
import io.mergeq.planner.SlotAllowance;
import io.mergeq.planner.verdict.FailureForecast;
import io.mergeq.planner.verdict.Failures;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The builds that could be funded for one head, most valuable first: its lazy stream of unfunded paths, merged with
 * hedges of its running paths and with a probe. It also finds the head's least valuable running build.
 */
final class CandidateStream {
    static final double MIN_PATH_SCORE = Math.log(0.001);

    // These bound the work of one evaluation.
    private static final int MAX_RANK = 64;
    private static final int MAX_FAILED_RANK = 12;

    /** A build that outlives the usual time of failures rules out at most this share of its head's risk. */
    private static final double SURVIVAL_EVIDENCE_SHARE = 0.95;

    /** A path that the model cannot explain, such as one that does not merge, waits after this many failures. */
    private static final int MAX_SPECULATIVE_FAILURES = 6;

    private static final int MAX_PROBE_COUNT = 4;
    private static final int MAX_PROBE_COUNT_OF_SUSPECT = 8;

    /** On the value of a build that a verdict lacks. See journal/matching-evidence.md. */
    private static final double MISSING_FAILURE_FACTOR = 5;

    /** A less clear build is not expected to settle the outcome of its head. */
    private static final double MIN_CONCLUSIVE_PROBABILITY = 0.4;

    private record ValuedBuild(Build build, double value) {}

    private final Head head;
    private final PlanningContext context;
    private final long nowMs;
    private final PathDistribution distribution;
    private final BuildValuation valuation;
    private final ValueCorrection correction;

    /** Null unless the head is known to be unsound, so that only the evidence for its verdict is missing. */
    private final @Nullable FailureForecast forecast;

    private final SkippingForecast skipping;
    private final VerdictBuilds verdictBuilds;

    private final List<Head> unlikelyDependencies = new ArrayList<>(0);
    private final List<CandidatePath> paths = new ArrayList<>(4);

    /** The probe that could be funded. */
    private @Nullable ProbeDesign probe;

    private boolean probeInterrupted;
    private int nextRank;
    private @Nullable CandidatePath nextPath;
    private @Nullable CandidatePath bestPath;
    private double bestValue;
    /** The running builds that this round has not preempted, least valuable first. */
    private final PriorityQueue<ValuedBuild> runningBuilds =
            new PriorityQueue<>(2, Comparator.comparingDouble(ValuedBuild::value));

    CandidateStream(Head head, Head[] dependencies, PlanningContext context, long nowMs) {
        this.head = head;
        this.context = context;
        this.nowMs = nowMs;
        // The tree of a dependent has further changes, so its failure is too often refuted before it can count.
        this.forecast = awaitsOnlyEvidence(head)
                ? context.assessor().createForecast(head.change, head.belief.findFailingTest(), dependent -> false)
                : null;
        this.skipping = new SkippingForecast(head, context);
        this.verdictBuilds = new VerdictBuilds(head, unlikelyDependencies);
        this.distribution = new PathDistribution(head, dependencies);
        this.valuation = new BuildValuation(head, dependencies, context.costs(), context.parameters(), nowMs);
        this.correction = new ValueCorrection(head, dependencies, context, nowMs);
        for (Head dependency : dependencies) {
            if (!dependency.isLikelyToLand()) {
                unlikelyDependencies.add(dependency);
            }
        }
        head.untestedRiskFactor = 1;
        head.conflictRiskFactor = 1;
        head.nextResultAtMs = Double.POSITIVE_INFINITY;
        head.builds.forEach(this::addResult);
        boolean mayProbe = head.finishedProbeCount < MAX_PROBE_COUNT && dependencies.length > 0;
        for (TrackedBuild tracked : head.builds) {
            if (tracked.build.getRecord().state() == BuildState.RUNNING) {

                if (tracked.isProbe() && head.probeDesign == null) {
                    // Another planner funded it.
                    head.probeDesign = designProbe(dependencies);
                }
                mayProbe &= !tracked.isProbe();
                addRunningBuild(tracked);
            }
        }
        probe = needsRepetitionProbe() ? ProbeDesign.REPETITION : mayProbe ? designProbe(dependencies) : null;
        selectBest();
    }

    /** Returns the value of the best candidate, or 0 if there is none. */
    double getBestValue() {
        return bestValue;
    }

    /** Returns the command that funds the best candidate, and advances as if it were applied. */
    Command.FundBuild takeBest() {
        CandidatePath path = bestPath;
        Command.FundBuild command;
        if (path == null) {
            ProbeDesign design = Objects.requireNonNull(probe);
            List<Head> included =
                    design.drawDependencies(head, context.graph().listDependencies(head), context.parameters());
            command = Command.FundBuild.createProbe(head.id, Head.getIds(included));
            addBuild(design.conclusiveProbability(), design.conflictCoverage(), nowMs + head.durationMs);
            head.probeDesign = design;
            probe = null;
        } else {
            BuildKind kind = path.hasSpeculativeBuild ? BuildKind.HEDGE : BuildKind.SPECULATIVE;
            command = new Command.FundBuild(head.id, kind, Head.getIds(path.excluded));
            addPathBuild(path, kind, nowMs + head.durationMs * path.durationRatio);
            // Only one running build of a path skips targets.
            path.durationRatio = 1;
        }
        selectBest();
        return command;
    }

    Build takeWorstBuild() {
        return runningBuilds.remove().build;
    }

    double getWorstValue() {
        return runningBuilds.isEmpty() ? Double.POSITIVE_INFINITY : runningBuilds.element().value;
    }

    /** Returns the paths that are decided or running, and the likeliest path that is neither. */
    List<CandidatePath> getPaths() {
        return paths;
    }

    /** A matching failure that cannot be proposed lacks a repetition, or a passed probe overrides it. */
    private static boolean awaitsOnlyEvidence(Head head) {
        return head.rejectable
                && (VerdictRules.findMatchingFailures(head.change).isEmpty() || Failures.isProposable(head.change));
    }

    /** Returns whether the head probably fails on a known target, lacks failures for its verdict, and runs no probe. */
    private boolean needsRepetitionProbe() {
        if (head.dependencyCount == 0
                || head.finishedProbeCount >= MAX_PROBE_COUNT_OF_SUSPECT
                || head.belief.findFailingTarget() == null
                || head.builds.stream()
                        .anyMatch(tracked ->
                                tracked.isProbe() && tracked.build.getRecord().state() == BuildState.RUNNING)) {
            return false;
        }
        return forecast != null
                ? forecast.countMissingFailures(Head.getChanges(unlikelyDependencies)) > 0
                : head.attributedRisk > 0.5
                        && head.change.getConclusiveBuilds().stream()
                                        .filter(build -> build.getKind() != BuildKind.PROBE)
                                        .count()
                                < 2;
    }

    private ProbeDesign designProbe(Head[] dependencies) {
        // A failed probe with many dependencies that names no target has too many explanations to be useful.
        if (needsConfirmingFailure() || context.priors().areFailuresOpaque()) {
            return ProbeDesign.ALONE;
        }
        return ProbeDesign.of(head, dependencies, context.parameters());
    }

    /**
     * A hold discards a suspect's failures, and its dependents' builds omit it. A probe of it alone, which nothing refutes, then
     * gives the second failure that a verdict needs.
     */
    private boolean needsConfirmingFailure() {
        return head.holdCount > 0
                && !head.isLikelyToLand()
                && head.change.getConclusiveBuilds().isEmpty();
    }

    private void addResult(TrackedBuild tracked) {
        BuildRecord record = tracked.build.getRecord();
        boolean interrupted =
                record.cancelReason() == CancelReason.SESSION_SUSPECTED && record.state() == BuildState.CANCELLING;
        if (tracked.isProbe()) {
            probeInterrupted |= interrupted;
        } else if (tracked.build.isEligibleForLanding() && (interrupted || record.state() == BuildState.FINISHED)) {
            CandidatePath path = getPath(tracked.getExcluded());
            path.missingPassCount -= record.result() == BuildResult.PASSED ? 1 : 0;
            path.failureCount +=
                    (record.result() == BuildResult.FAILED || tracked.hasFailedTests()) && !isExpired(tracked) ? 1 : 0;
            path.interrupted |= interrupted;
        }
    }

    /** A fault of the mainline may end at any time, so its failures limit the builds of a path for only one build duration. */
    private boolean isExpired(TrackedBuild failed) {
        return nowMs - failed.build.getSpec().fundedAtMs() > head.durationMs
                && context.queue()
                        .getAttribution()
                        .hasMainlineFaultOn(head.change.getSpec().targets());
    }

    private void addRunningBuild(TrackedBuild tracked) {
        Build build = tracked.build;
        double elapsedMs = (double) (nowMs - build.getSpec().fundedAtMs());
        double durationRatio = skipping.predictBuildRatio(build);
        double durationMs = head.durationMs * durationRatio;
        double remainingMs = Bounds.max(0.1 * durationMs, durationMs - elapsedMs);
        double value;

        ProbeDesign design = tracked.isProbe() ? head.probeDesign : null;
        if (design != null) {
            value = getProbeValue(design);
            addBuild(design.conclusiveProbability(), design.conflictCoverage(), nowMs + remainingMs);
        } else if (tracked.hasFailedTests()) {
            value = addFailingBuild(tracked, nowMs + remainingMs);
        } else {
            CandidatePath path = getPath(tracked.getExcluded());
            value = getPathValue(path) * path.durationRatio / durationRatio;
            addPathBuild(path, build.getKind(), nowMs + remainingMs);
        }
        // Preemption forfeits the elapsed time and saves only the remaining time.
        value *= Math.pow(1 + elapsedMs / remainingMs, context.parameters().progressExponent());
        if (tracked.hasFailedTests()
                && verdictBuilds.selectBuild(tracked, tracked.isProbe() ? null : getPath(tracked.getExcluded()))) {
            value = Double.MAX_VALUE;
        }
        runningBuilds.add(new ValuedBuild(build, value));
        double detectedShare =
                SURVIVAL_EVIDENCE_SHARE * (1 - context.durations().getSurvivalRatio(elapsedMs / durationRatio));
        head.untestedRiskFactor = Bounds.min(head.untestedRiskFactor, 1 - detectedShare);
        if (design == null) {
            head.conflictRiskFactor = Bounds.min(head.conflictRiskFactor, 1 - detectedShare);
        }
    }

    /** Adds a running build that cannot pass, and returns the value of what the rest of it reveals about the head. */
    private double addFailingBuild(TrackedBuild tracked, double finishMs) {
        CandidatePath path = getPath(tracked.getExcluded());
        double conclusiveProbability = 1 - head.maskingShare;
        double value = context.parameters().continuationWeight()
                * valuation.getInformationValue(conclusiveProbability)
                * correction.getPathFactor(path);
        path.failingCount++;
        path.failureCount++;
        path.hasSpeculativeBuild |= tracked.build.getKind() == BuildKind.SPECULATIVE;
        addBuild(conclusiveProbability, 1, finishMs);
        return value;
    }

    private void addPathBuild(CandidatePath path, BuildKind kind, double finishMs) {
        path.runningCount++;
        path.hasSpeculativeBuild |= kind == BuildKind.SPECULATIVE;
        path.earliestFinishMs = Bounds.min(path.earliestFinishMs, finishMs);
        addBuild(path.conclusiveProbability, 1, finishMs);
    }

    private void addBuild(double conclusiveProbability, double conflictCoverage, double finishMs) {
        valuation.addBuild(conclusiveProbability, conflictCoverage);
        if (conclusiveProbability > MIN_CONCLUSIVE_PROBABILITY) {
            head.nextResultAtMs = Bounds.min(head.nextResultAtMs, finishMs);
        }
    }

    private double getPathValue(CandidatePath path) {
        if (path.isDecided() || (path.failureCount >= MAX_SPECULATIVE_FAILURES && head.dependencyCount > 0)) {
            return 0;
        }
        if (path.runningCount == 0
                && !path.failed
                && head.dependencyCount == 0
                && head == context.graph().findFirstHead()) {
            // No starvation: every change becomes the oldest, and then only this build can decide it.
            return Double.MAX_VALUE;
        }
        return applyReplacementFloor(
                (path.runningCount < path.missingFailureCount ? MISSING_FAILURE_FACTOR : 1)
                        * valuation.getPathValue(path)
                        * correction.getPathFactor(path)
                        / path.durationRatio,
                path.interrupted && path.runningCount == 0);
    }

    private double getProbeValue(ProbeDesign design) {
        if (needsConfirmingFailure() || design.equals(ProbeDesign.REPETITION)) {
            return context.parameters().maxSlotPrice();
        }
        return applyReplacementFloor(
                valuation.getProbeValue(design) * correction.getProbeFactor(design), probeInterrupted);
    }

    /** A build that replaces one on a silent worker is worth at least an idle slot. */
    private double applyReplacementFloor(double value, boolean isReplacement) {
        if (!isReplacement) {
            return value;
        }
        SlotAllowance allowance = context.getAllowance();
        return Bounds.max(
                value,
                Math.nextUp(ValueAllocator.getPriceFloor(allowance.getPoolSize(), allowance, context.parameters())));
    }

    private boolean isCovered(CandidatePath path) {
        return path.failed
                ? nextRank < MAX_FAILED_RANK
                : nextRank < MAX_RANK && (path.isDecided() || path.runningCount > 0);
    }

    private CandidatePath getPath(List<Head> excluded) {
        long key = Head.computePathKey(excluded);
        // A head has few paths, and selectBest visits them all anyway.
        for (CandidatePath known : paths) {
            if (known.key == key) {
                return known;
            }
        }
        CandidatePath path = valuation.createPath(excluded, unlikelyDependencies, key, distribution.getScore(excluded));
        path.missingPassCount = head.change.getRequiredPassCount();
        if (forecast != null) {
            int ownCount = (int) head.builds.stream()
                    .filter(tracked -> tracked.isFailingOn(excluded))
                    .count();
            int missingCount = forecast.countMissingFailures(Head.getChanges(excluded), head.expectsRepetition());
            path.missingFailureCount = Math.max(0, missingCount - ownCount);
            path.failed = path.missingFailureCount == 0;
        }
        path.durationRatio = skipping.predictPathRatio(excluded);
        paths.add(path);
        return path;
    }

    private void selectBest() {
        while (nextRank == 0 || (nextPath != null && isCovered(nextPath))) {
            List<Head> excluded = distribution.findPath(nextRank++, MIN_PATH_SCORE);
            nextPath = excluded == null ? null : getPath(excluded);
        }
        bestPath = null;
        bestValue = probe == null ? 0 : getProbeValue(probe);
        int maxHedgeCount = context.queue().getMaxHedgeCount();
        for (CandidatePath path : paths) {
            if (path.valueBound <= bestValue) {
                continue;
            }
            double value = path.runningCount + path.failingCount <= maxHedgeCount ? getPathValue(path) : 0;
            path.valueBound = value;
            if (value > bestValue) {
                bestValue = value;
                bestPath = path;
            }
        }
    }
}
