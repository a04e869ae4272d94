package io.mergeq.planner.adaptive;

import io.mergeq.planner.K;
import io.mergeq.planner.prior.DurationPrior;
import java.util.Arrays;
import java.util.List;

/**
 * Estimates, for each head and future time, the cost per unit of time of the head not being decided by then.
 *
 * <p>Each change's latency costs a small constant rate, plus a large one once it enters the tail of the recent
 * latencies. A late head also delays its descendants, but only those that nothing else delays as long. A forward pass
 * over the graph estimates when each change is unblocked, and a backward pass sums the rates of descendants. To count
 * no change twice, each pass combines the direct neighbours with the single best indirect chain, which is exact on a
 * clique.
 */
final class DelayCostModel {
    private static final int POINT_COUNT = DelayCurve.POINT_COUNT;
    private static final double GRID_START = 0.6;
    private static final double GRID_STEP = 0.27;
    private static final double URGENT_RATE = 100;

    private final DurationPrior durations;
    private final LatencyWindow latencies;
    private final double[] runningTotals = new double[POINT_COUNT];
    private double timeScaleMs = 1;
    private double tailLatencyMs = 1;

    private long gridOriginMs;
    private List<Head> recomputedHeads = List.of();
    private int recomputationStep;
    double tailWeight = 1;
    private final java.util.SplittableRandom random = new java.util.SplittableRandom(1);

    DelayCostModel(DurationPrior durations, LatencyWindow latencies) {
        this.durations = durations;
        this.latencies = latencies;
    }

    /** Returns the unit of the planner's time constants: the mean build duration. */
    double getTimeScaleMs() {
        return timeScaleMs;
    }

    /** Returns the cost rate of the deciding build of {@code head} finishing after {@code timeMs}. */
    double getDecisionRate(Head head, double timeMs) {
        DelayCurve curve = head.delayCurve;
        return interpolate(curve.ownRate, curve.ready, timeMs)
                + interpolate(curve.descendantRate, curve.ready, timeMs)
                + K.floorTail * (getLatencyRate(head, timeMs) - K.linear);
    }

    /** Returns the cost rate of the deciding builds of the dependents of {@code head} finishing after {@code timeMs}. */
    double getInformationRate(Head head, double timeMs) {
        return K.lateInfo * interpolate(head.delayCurve.descendantRate, head.delayCurve.ready, timeMs)
                + K.infoFloor
                        * 10
                        * Math.pow(
                                (head.dependents.size() + head.delayCurve.arrivalsPerMs * timeScaleMs) / 10,
                                K.dependentPower);
    }

    /** Moves the grid to {@code nowMs}, and schedules the recomputation of every curve. {@code heads} is in queue order. */
    void startRecomputation(List<Head> heads, long nowMs) {
        gridOriginMs = nowMs;
        timeScaleMs = durations.getMeanMs();

        tailLatencyMs =
                K.tailScale * latencies.getQuantileMs(K.tailQuantile, 2.2 * timeScaleMs) + K.tailOffset * timeScaleMs;
        recomputedHeads = heads;
        recomputationStep = 0;
    }

    /** Continues the forward and backward passes for about {@code edgeCount} edges, and returns whether they are complete. */
    boolean continueRecomputation(int edgeCount) {
        int headCount = recomputedHeads.size();
        for (int remaining = edgeCount; remaining > 0 && recomputationStep < 2 * headCount; recomputationStep++) {
            if (recomputationStep < headCount) {
                Head head = recomputedHeads.get(recomputationStep);
                computeForward(head);
                remaining -= POINT_COUNT + head.dependencies.size();
            } else {
                Head head = recomputedHeads.get(2 * headCount - 1 - recomputationStep);
                computeBackward(head);
                remaining -= POINT_COUNT + head.dependents.size();
            }
        }
        return recomputationStep == 2 * headCount;
    }

    /** Computes the curve of a new head, which has no dependents, on the current grid. */
    void initializeCurve(Head head, long nowMs) {
        int recentCount = 0;
        for (Head dependency : head.dependencies) {
            recentCount += head.change.getAcceptedAtMs() - dependency.change.getAcceptedAtMs() < timeScaleMs ? 1 : 0;
        }
        head.delayCurve.arrivalsPerMs = (recentCount + 0.5) / timeScaleMs;
        head.delayCurve.laterFinishMs = (double) nowMs;
        computeForward(head);
        computeBackward(head);
    }

    /** Forecasts when the deciding build of {@code head} finishes, from its funded {@code paths}. */
    void updateForecast(Head head, List<FundedPath> paths, long nowMs) {
        DelayCurve curve = head.delayCurve;
        curve.decidedProbability = 0;
        curve.runningProbability = 0;
        curve.nextProbability = 0;
        double weightedRemainingMs = 0;
        for (FundedPath path : paths) {
            if (path.decided || path.failed) {
                curve.decidedProbability += path.probability;
            } else if (path.runningCount > 0) {
                curve.runningProbability += path.probability;
                weightedRemainingMs += path.probability * (path.earliestFinishMs - nowMs);
            } else {
                curve.nextProbability += path.probability;
            }
        }
        curve.runningFinishMs = nowMs + weightedRemainingMs / Math.max(1e-9, curve.runningProbability);
        curve.nextFinishMs = nowMs + head.durationMs;
        curve.laterFinishMs = curve.nextFinishMs + estimateWaitForEvidenceMs(head, nowMs);
    }

    /** Returns how long it takes until builds have settled the outcomes of the dependencies of {@code head}. */
    private double estimateWaitForEvidenceMs(Head head, long nowMs) {
        double totalUncertainty = 1e-9;
        double weightedWaitMs = 0;
        for (Head dependency : head.dependencies) {
            double uncertainty = Math.min(dependency.getLandProbability(), 1 - dependency.getLandProbability());
            totalUncertainty += uncertainty;
            weightedWaitMs += uncertainty * Math.max(0, Math.min(timeScaleMs, dependency.nextResultAtMs - nowMs));
        }
        return K.waitScale * weightedWaitMs / totalUncertainty * (1 + Math.log1p(totalUncertainty));
    }

    private void computeForward(Head head) {
        DelayCurve curve = head.delayCurve;
        sampleRollouts(head);
        Arrays.fill(curve.unblocked, 1);
        for (Head dependency : head.dependencies) {
            DelayCurve other = dependency.delayCurve;
            for (int point = 0; point < POINT_COUNT; point++) {
                curve.unblocked[point] = Math.min(other.unblocked[point], curve.unblocked[point] * other.ready[point]);
            }
        }
        for (int point = 0; point < POINT_COUNT; point++) {
            double timeMs = getGridTimeMs(point);
            curve.ready[point] = K.readyFloor + (1 - K.readyFloor) * getReadyProbability(curve, timeMs);
            curve.unblocked[point] = Math.max(1e-30, curve.unblocked[point] * curve.ready[point]);
            if (curve.rollouts.length > 0) {
                int count = 0;
                for (float finalMs : curve.rollouts) {
                    count += finalMs <= timeMs - gridOriginMs ? 1 : 0;
                }
                curve.unblocked[point] = (count + 0.01) / curve.rollouts.length;
            }
            curve.ownRate[point] = curve.unblocked[point] * getLatencyRate(head, timeMs);
        }
    }

    /** Samples when the head becomes final: its own ready time, or the latest final time of a dependency. */
    private void sampleRollouts(Head head) {
        DelayCurve curve = head.delayCurve;
        if (curve.rollouts.length == 0) {
            return;
        }
        for (int index = 0; index < curve.rollouts.length; index++) {
            double draw = random.nextDouble() - curve.decidedProbability;
            double readyMs = draw < 0 || random.nextDouble() < K.readyFloor
                    ? (double) gridOriginMs
                    : draw < curve.runningProbability
                            ? curve.runningFinishMs
                            : draw < curve.runningProbability + curve.nextProbability
                                    ? curve.nextFinishMs
                                    : curve.laterFinishMs;
            readyMs += random.nextDouble() < head.belief.getFlakeProbability() && draw >= 0 ? 0.6 * head.durationMs : 0;
            curve.rollouts[index] =
                    (float) (readyMs - gridOriginMs + (random.nextDouble() - 0.5) * 5 * K.spread * timeScaleMs);
        }
        for (Head dependency : head.dependencies) {
            for (int index = 0; index < curve.rollouts.length; index++) {
                curve.rollouts[index] = Math.max(curve.rollouts[index], dependency.delayCurve.rollouts[index]);
            }
        }
    }

    private void computeBackward(Head head) {
        DelayCurve curve = head.delayCurve;
        Arrays.fill(runningTotals, 0);
        Arrays.fill(curve.descendantRate, 0);
        for (Head dependent : head.dependents) {
            DelayCurve other = dependent.delayCurve;
            for (int point = 0; point < POINT_COUNT; point++) {
                runningTotals[point] += other.ownRate[point];
                curve.descendantRate[point] =
                        Math.max(curve.descendantRate[point], runningTotals[point] + other.descendantRate[point]);
            }
        }
        for (int point = 0; point < POINT_COUNT; point++) {
            // Future dependents wait for this head once their own latency would have passed the median.
            double horizonMs = getGridTimeMs(point) - gridOriginMs;
            double waitingCount = K.future * curve.arrivalsPerMs * Math.max(0, horizonMs - timeScaleMs);
            double futureRate =
                    curve.unblocked[point] * waitingCount * getLatencyRate((3 * horizonMs + timeScaleMs) / 4);
            curve.descendantRate[point] = Math.max(curve.descendantRate[point], runningTotals[point] + futureRate);
        }
    }

    private double getReadyProbability(DelayCurve curve, double timeMs) {
        double spreadMs = K.spread * timeScaleMs;
        double laterProbability =
                Math.max(0, 1 - curve.decidedProbability - curve.runningProbability - curve.nextProbability);
        return Math.min(
                1,
                curve.decidedProbability
                        + curve.runningProbability * computeRamp((timeMs - curve.runningFinishMs) / spreadMs)
                        + curve.nextProbability * computeRamp((timeMs - curve.nextFinishMs) / spreadMs)
                        + laterProbability * computeRamp((timeMs - curve.laterFinishMs) / (2 * spreadMs)));
    }

    private double getLatencyRate(Head head, double timeMs) {
        return head.change.isUrgent() ? URGENT_RATE : getLatencyRate(timeMs - head.change.getAcceptedAtMs());
    }

    private double getLatencyRate(double latencyMs) {
        return K.linear
                + tailWeight * K.tail / (1 + Math.exp((tailLatencyMs - latencyMs) / (K.tailWidth * timeScaleMs)));
    }

    /** A piecewise linear approximation of the logistic function. */
    private static double computeRamp(double value) {
        return Math.max(0, Math.min(1, 0.5 + value / 5));
    }

    private double getGridTimeMs(int point) {
        return gridOriginMs + (GRID_START + point * GRID_STEP) * timeScaleMs;
    }

    /** Interpolates {@code rates} at {@code timeMs}, conditional on the head's own readiness. */
    private double interpolate(double[] rates, double[] ready, double timeMs) {
        double position = Math.max(
                0, Math.min(POINT_COUNT - 1, ((timeMs - gridOriginMs) / timeScaleMs - GRID_START) / GRID_STEP));
        int lower = Math.min(POINT_COUNT - 2, (int) position);
        double fraction = position - lower;
        return (1 - fraction) * rates[lower] / ready[lower] + fraction * rates[lower + 1] / ready[lower + 1];
    }
}
