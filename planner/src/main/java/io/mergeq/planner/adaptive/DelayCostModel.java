package io.mergeq.planner.adaptive;

import static io.mergeq.planner.adaptive.DelayCurve.DESCENDANT_RATE;
import static io.mergeq.planner.adaptive.DelayCurve.OWN_HAZARD;
import static io.mergeq.planner.adaptive.DelayCurve.OWN_RATE;
import static io.mergeq.planner.adaptive.DelayCurve.POINT_COUNT;
import static io.mergeq.planner.adaptive.DelayCurve.TOTAL_HAZARD;

import io.mergeq.core.model.Priority;
import io.mergeq.planner.PlannerParameters;
import io.mergeq.planner.SlotAllowance;
import io.mergeq.planner.prior.DurationPrior;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * Estimates, for each head and future time, the cost per unit of time of the head not being decided by then.
 *
 * <p>Each change's latency costs a small constant rate, plus a large one once it enters the tail of the recent
 * latencies. A late head also delays its descendants, but only those that nothing else delays as long. A forward pass
 * over {@link Head#nearDependencies} estimates when each change is unblocked, and a backward pass sums the rates of
 * descendants. To count no change twice, each pass combines the direct neighbours with the single best indirect chain,
 * which is exact on a clique.
 */
final class DelayCostModel {
    // In mean build durations.
    private static final double GRID_START = 0.6;
    private static final double GRID_STEP = 0.27;

    /** The time, in mean build durations, after which a build that waits for a result about its dependencies would finish. */
    private static final double BLOCKED_FINISH_TIME = 1.6;

    private static final double URGENT_RATE = 10_000;
    private static final double TYPICAL_DEPENDENT_COUNT = 10;

    /** The tail starts no later than at this quantile of the recent latencies. */
    private static final double TAIL_QUANTILE = 0.86;

    /**
     * The earliest start of the tail in a queue that competes with others, in mean build durations. A small queue has too few latencies of its
     * own, and would lose every slot to the late changes of large ones.
     */
    private static final double MIN_SHARED_TAIL_START = 1.6;

    /** Keeps the hazard of a head that cannot be ready in time finite. */
    private static final double MIN_READY_PROBABILITY = 0.007;

    private static final double MIN_WEIGHT = 0.004;

    private final Supplier<SlotAllowance> allowances;
    private final DurationPrior durations;
    private final LatencyWindow latencies;
    private final PlannerParameters parameters;
    private final double bodyOddsFactorPerStep;
    private double timeScaleMs = 1;
    private double tailLatencyMs = 1;
    private long gridOriginMs;
    private double maxTailRate;

    DelayCostModel(
            Supplier<SlotAllowance> allowances,
            DurationPrior durations,
            LatencyWindow latencies,
            PlannerParameters parameters) {
        this.allowances = allowances;
        this.durations = durations;
        this.latencies = latencies;
        this.parameters = parameters;
        this.bodyOddsFactorPerStep = Math.exp(-GRID_STEP / parameters.tailWidth());
    }

    /** Returns the unit of the planner's time constants: the mean build duration. */
    double getTimeScaleMs() {
        return timeScaleMs;
    }

    /** Returns the cost rate of the deciding build of {@code head} finishing after {@code timeMs}. */
    double getDecisionRate(Head head, double timeMs) {
        double[] values = head.delayCurve.values;
        double position = getGridPosition(timeMs);
        return interpolateRate(values, OWN_RATE, position)
                + parameters.descendantWeight() * interpolateRate(values, DESCENDANT_RATE, position)
                + parameters.unconditionalTailShare() * getTailRate(head, getBodyOdds(head, timeMs));
    }

    /** Returns whether {@code head} is so young that keeping it pending makes no dependent late. */
    boolean hasSlack(Head head, long nowMs) {
        return maxTailRate > 0
                && nowMs - head.queuedAtMs < Math.min(tailLatencyMs, parameters.maxVerdictDelay() * timeScaleMs);
    }

    /** Returns whether a build of {@code head} that starts at {@code nowMs} would end in the tail of the latencies. */
    boolean isLate(Head head, long nowMs) {
        return maxTailRate > 0 && nowMs + head.durationMs - head.queuedAtMs > tailLatencyMs + 0.5 * timeScaleMs;
    }

    /** Returns the cost rate of the deciding builds of the dependents of {@code head} finishing after {@code timeMs}. */
    double getInformationRate(Head head, double timeMs) {
        DelayCurve curve = head.delayCurve;
        double dependentCount =
                limitCount(head.dependentCount + parameters.arrivalWeight() * curve.expectedArrivalCount);
        double wasteRate = parameters.dependentWasteRate()
                        * dependentCount
                        * Math.pow(dependentCount / TYPICAL_DEPENDENT_COUNT, parameters.dependentExponent())
                + parameters.descendantWasteRate() * limitCount(curve.descendantCount);
        return Bounds.max(
                        parameters.blockedDescendantWeight() * curve.blockedDescendantRate,
                        parameters.informedDescendantWeight()
                                * interpolateRate(curve.values, DESCENDANT_RATE, getGridPosition(timeMs)))
                + curve.backlogDiscount * wasteRate;
    }

    /** Moves the grid to {@code nowMs}, recomputes the curves of {@code heads}, in queue order, and returns the work. */
    long recomputeCurves(List<Head> heads, long nowMs, double meanSlotPrice) {
        gridOriginMs = nowMs;
        timeScaleMs = durations.getMeanMs();
        // No latency counts as tail until some are known, unless the queue competes with others.
        maxTailRate = 0;
        double relativeLatency = Math.max(
                latencies.hasEnoughSamples() ? latencies.getQuantileMs(TAIL_QUANTILE) / timeScaleMs : 0,
                allowances.get().otherChangeCount() > 0 && durations.hasSamples() ? MIN_SHARED_TAIL_START : 0);
        if (relativeLatency > 0) {
            tailLatencyMs = timeScaleMs
                    * Math.min(
                            relativeLatency,
                            parameters.tailStart()
                                    * Math.pow(relativeLatency / parameters.tailStart(), parameters.tailAdaptation()));
            maxTailRate = parameters.tailRate() * Math.pow(meanSlotPrice, -parameters.tailPriceExponent());
        }
        long workCount = 0;
        for (int index = 0; index < heads.size(); index++) {
            computeForward(heads.get(index), index);
            workCount += POINT_COUNT + heads.get(index).nearDependencies.size();
        }
        for (int index = heads.size() - 1; index >= 0; index--) {
            computeBackward(heads.get(index));
        }
        return workCount;
    }

    /** Computes the curve of a new head, which has no dependents, on the current grid. */
    void initializeCurve(Head head, Head[] dependencies, int queueIndex) {
        int recentCount = 0;
        for (Head dependency : dependencies) {
            recentCount += head.queuedAtMs - dependency.queuedAtMs < timeScaleMs ? 1 : 0;
        }
        head.delayCurve.expectedArrivalCount = recentCount + 0.5;
        computeForward(head, queueIndex);
    }

    private void computeForward(Head head, int queueIndex) {
        head.delayCurve.backlogDiscount = computeBacklogDiscount(queueIndex);
        head.nearDependencies.removeIf(dependency -> dependency.resolved);
        double[] values = head.delayCurve.values;
        head.delayCurve.descendantCount = 0;
        head.delayCurve.blockedDescendantRate = 0;
        Arrays.fill(values, TOTAL_HAZARD, TOTAL_HAZARD + POINT_COUNT, 0);
        Arrays.fill(values, DESCENDANT_RATE, DESCENDANT_RATE + POINT_COUNT, 0);
        for (Head dependency : head.nearDependencies) {
            double[] other = dependency.delayCurve.values;
            for (int point = 0; point < POINT_COUNT; point++) {
                values[TOTAL_HAZARD + point] = Bounds.max(
                        values[TOTAL_HAZARD + point] + other[OWN_HAZARD + point], other[TOTAL_HAZARD + point]);
            }
        }
        ReadinessForecast forecast = head.delayCurve.forecast;
        double bodyOdds = getBodyOdds(head, getGridTimeMs(0));

        double ready = 0;
        for (int point = 0; point < POINT_COUNT; point++) {
            if (ready < 1) {
                ready = MIN_READY_PROBABILITY
                        + (1 - MIN_READY_PROBABILITY)
                                * forecast.getReadyProbability(
                                        getGridTimeMs(point), parameters.forecastSpread() * timeScaleMs);
            }
            double hazard = ready < 1 ? -Math.log(ready) : 0;
            values[OWN_HAZARD + point] = hazard;
            values[TOTAL_HAZARD + point] += hazard;
            values[OWN_RATE + point] =
                    getWeight(values[TOTAL_HAZARD + point]) * (parameters.baseRate() + getTailRate(head, bodyOdds));
            bodyOdds *= bodyOddsFactorPerStep;
        }
    }

    private double limitCount(double count) {
        return count / (1 + count / parameters.maxDependentCount());
    }

    /** Adds the own rate of {@code head} to that of its descendants or of the later dependents, whichever is larger. */
    private void computeBackward(Head head) {
        ReadinessForecast forecast = head.delayCurve.forecast;
        double blockedRate = Bounds.max(
                head.delayCurve.blockedDescendantRate,
                (1 - forecast.decidedProbability() - forecast.runningProbability())
                        * getDecisionRate(head, gridOriginMs + BLOCKED_FINISH_TIME * timeScaleMs));
        double[] values = head.delayCurve.values;
        for (Head dependency : head.nearDependencies) {
            dependency.delayCurve.descendantCount =
                    1 + Math.max(dependency.delayCurve.descendantCount, head.delayCurve.descendantCount);
            dependency.delayCurve.blockedDescendantRate =
                    Bounds.max(dependency.delayCurve.blockedDescendantRate, blockedRate);
            double[] other = dependency.delayCurve.values;
            for (int point = 0; point < POINT_COUNT; point++) {
                other[DESCENDANT_RATE + point] = values[OWN_RATE + point]
                        + Bounds.max(other[DESCENDANT_RATE + point], values[DESCENDANT_RATE + point]);
            }
        }
    }

    /** A build far back saves as many slots if it runs later, so the front gets them: see journal/backlog-order.md. */
    private double computeBacklogDiscount(int queueIndex) {
        double depth = 1 + (double) queueIndex / Math.max(1, allowances.get().getBudget()) - parameters.backlogStart();
        return depth > 1 ? 1 / (depth * depth) : 1;
    }

    /** Returns the cost rate of the latency of {@code head}, beyond {@link PlannerParameters#baseRate}. */
    private double getTailRate(Head head, double bodyOdds) {
        if (head.urgent) {
            return URGENT_RATE;
        }
        return head.change.getSpec().priority() == Priority.LOW ? 0 : maxTailRate / (1 + bodyOdds);
    }

    /** Returns the odds that the latency of {@code head} at {@code timeMs} is in the distribution's body, not its tail. */
    private double getBodyOdds(Head head, double timeMs) {
        return Math.exp((tailLatencyMs - (timeMs - head.queuedAtMs)) / (parameters.tailWidth() * timeScaleMs));
    }

    private double getGridTimeMs(int point) {
        return gridOriginMs + (GRID_START + point * GRID_STEP) * timeScaleMs;
    }

    private double getGridPosition(double timeMs) {
        return Bounds.clamp((timeMs - getGridTimeMs(0)) / (GRID_STEP * timeScaleMs), 0, POINT_COUNT - 1);
    }

    /** Interpolates {@code series} at {@code position}, conditional on the head's own readiness. */
    private double interpolateRate(double[] values, int series, double position) {
        int lower = Math.min(POINT_COUNT - 2, (int) position);
        double fraction = position - lower;
        return (1 - fraction) * getConditionalRate(values, series, lower)
                + fraction * getConditionalRate(values, series, lower + 1);
    }

    private double getConditionalRate(double[] values, int series, int point) {
        double total = values[TOTAL_HAZARD + point];
        return values[series + point] * getWeight(total - values[OWN_HAZARD + point]) / getWeight(total);
    }

    /**
     * Returns the weight of a change whose ancestors are all ready with probability {@code exp(-hazard)}. It falls more
     * slowly than that probability, so that several late ancestors do not make each other's builds worthless.
     */
    private double getWeight(double hazard) {
        return MIN_WEIGHT + 1 / (1 + hazard + parameters.hazardCurvature() * hazard * hazard * (1 + hazard / 2));
    }
}
