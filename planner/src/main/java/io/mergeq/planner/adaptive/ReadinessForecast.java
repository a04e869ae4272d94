package io.mergeq.planner.adaptive;

import io.mergeq.planner.PlannerParameters;
import java.util.List;

/**
 * When the build that decides a head is expected to finish. It is one that has finished, one that runs, the best
 * candidate if that starts now, or otherwise one that starts once builds have settled the dependencies' outcomes.
 */
record ReadinessForecast(
        double decidedProbability,
        double runningProbability,
        double runningFinishMs,
        double nextProbability,
        double nextFinishMs,
        double laterFinishMs) {
    /** The forecast of a head that has not been evaluated. It holds back no other head's value. */
    static final ReadinessForecast READY = new ReadinessForecast(1, 0, 0, 0, 0, 0);

    static ReadinessForecast of(
            Head head,
            Head[] dependencies,
            List<CandidatePath> paths,
            long nowMs,
            double timeScaleMs,
            PlannerParameters parameters) {
        double decidedProbability = 0;
        double runningProbability = 0;
        double nextProbability = 0;
        double weightedRemainingMs = 0;
        for (CandidatePath path : paths) {
            if (path.isDecided() || path.failed) {
                decidedProbability += path.probability;
            } else if (path.runningCount > 0) {
                runningProbability += path.probability;
                weightedRemainingMs += path.probability * (path.earliestFinishMs - nowMs);
            } else {
                nextProbability += path.probability;
            }
        }
        double nextFinishMs = nowMs + head.durationMs;
        return new ReadinessForecast(
                decidedProbability,
                runningProbability,
                nowMs + weightedRemainingMs / Bounds.max(1e-9, runningProbability),
                nextProbability,
                nextFinishMs,
                nextFinishMs
                        + parameters.evidenceWaitFactor() * estimateEvidenceWaitMs(dependencies, nowMs, timeScaleMs));
    }

    /** Returns the probability that the deciding build has finished by {@code timeMs}. */
    double getReadyProbability(double timeMs, double spreadMs) {
        double laterProbability = Bounds.max(0, 1 - decidedProbability - runningProbability - nextProbability);
        return Bounds.min(
                1,
                decidedProbability
                        + runningProbability * computeRamp((timeMs - runningFinishMs) / spreadMs)
                        + nextProbability * computeRamp((timeMs - nextFinishMs) / spreadMs)
                        + laterProbability * computeRamp((timeMs - laterFinishMs) / (2 * spreadMs)));
    }

    /** The mean wait for a result about a dependency, stretched because the head needs the last of those results. */
    private static double estimateEvidenceWaitMs(Head[] dependencies, long nowMs, double timeScaleMs) {
        double totalUncertainty = 1e-9;
        double weightedWaitMs = 0;
        for (Head dependency : dependencies) {
            double uncertainty = Bounds.min(dependency.getLandProbability(), 1 - dependency.getLandProbability());
            totalUncertainty += uncertainty;
            weightedWaitMs += uncertainty * Bounds.clamp(dependency.nextResultAtMs - nowMs, 0, timeScaleMs);
        }
        return weightedWaitMs / totalUncertainty * (1 + Math.log(1 + totalUncertainty));
    }

    /** The distribution function of an error that is uniform between -0.5 and 0.5. */
    private static double computeRamp(double value) {
        return Bounds.clamp(0.5 + value, 0, 1);
    }
}
