package io.mergeq.planner.adaptive;

import static io.mergeq.planner.adaptive.DelayCurve.DESCENDANT_RATE;
import static io.mergeq.planner.adaptive.DelayCurve.OWN_RATE;
import static io.mergeq.planner.adaptive.DelayCurve.READY;
import static io.mergeq.planner.adaptive.DelayCurve.UNBLOCKED;

import io.mergeq.core.QueueView;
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

    // Times, in mean build durations.
    private static final double GRID_START = 0.6;
    private static final double GRID_STEP = 0.27;
    private static final double FORECAST_SPREAD = 0.7;

    // The tail rate is a logistic step of this width, this far above this quantile of the recent latencies.
    private static final double TAIL_WIDTH = 0.16;
    private static final double TAIL_OFFSET = 0.12;
    private static final double TAIL_QUANTILE = 0.86;
    private static final double BODY_ODDS_FACTOR_PER_STEP = Math.exp(-GRID_STEP / TAIL_WIDTH);

    // Cost rates, in the unit of the slot price.
    private static final double BASE_RATE = 0.25;
    private static final double TAIL_RATE = 7;
    private static final double URGENT_RATE = 1000;

    /** The higher the slot price, the less the tail counts: a queue that falls behind needs throughput first. */
    private static final double TAIL_PRICE_EXPONENT = 0.7;

    /** Keeps two late ancestors of one change from each making the other's builds worthless. */
    private static final double MIN_READY_PROBABILITY = 0.06;

    /** The share of a head's tail rate that counts even if its dependencies are forecast to finish later. */
    private static final double UNCONDITIONAL_TAIL_SHARE = 0.1;

    /** The other descendants have builds for both outcomes, and gain nothing from an early result. */
    private static final double UNHEDGED_DESCENDANT_SHARE = 0.4;

    // A late result also makes each dependent, and in part its own dependents, waste builds.
    private static final double WASTE_RATE_PER_DEPENDENT = 1.7;
    private static final double DEPENDENT_EXPONENT = 1.14;

    /**
     * The queue index, in budgets, from which builds are discounted. A build that far back saves as many slots if it runs
     * later, so the slots go to the front first: see journal/backlog-order.md.
     */
    private static final double BACKLOG_START = 1.5;

    private final QueueView queue;
    private final DurationPrior durations;
    private final LatencyWindow latencies;

    private double timeScaleMs = 1;
    private double tailLatencyMs = 1;

    private long gridOriginMs;
    private List<Head> recomputedHeads = List.of();
    private int recomputationStep;
    private double maxTailRate = TAIL_RATE;

    DelayCostModel(QueueView queue, DurationPrior durations, LatencyWindow latencies) {
        this.queue = queue;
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
        double position = getGridPosition(timeMs);
        return interpolateRate(curve.values, OWN_RATE, position)
                + interpolateRate(curve.values, DESCENDANT_RATE, position)
                + UNCONDITIONAL_TAIL_SHARE * getTailRate(head, getBodyOdds(head, timeMs));
    }

    /** Returns the cost rate of the deciding builds of the dependents of {@code head} finishing after {@code timeMs}. */
    double getInformationRate(Head head, double timeMs) {
        DelayCurve curve = head.delayCurve;
        double dependentCount = head.dependents.size() + curve.expectedArrivalCount;
        return UNHEDGED_DESCENDANT_SHARE * interpolateRate(curve.values, DESCENDANT_RATE, getGridPosition(timeMs))
                + curve.backlogDiscount * WASTE_RATE_PER_DEPENDENT * Math.pow(dependentCount, DEPENDENT_EXPONENT);
    }

    /** Moves the grid to {@code nowMs}, and schedules the recomputation of every curve. {@code heads} is in queue order. */
    void startRecomputation(List<Head> heads, long nowMs, double meanSlotPrice) {
        gridOriginMs = nowMs;
        timeScaleMs = durations.getMeanMs();

        // No latency counts as tail until some are known.
        maxTailRate = 0;
        if (latencies.hasEnoughSamples()) {
            tailLatencyMs = latencies.getQuantileMs(TAIL_QUANTILE) + TAIL_OFFSET * timeScaleMs;
            maxTailRate = TAIL_RATE * Math.pow(meanSlotPrice, -TAIL_PRICE_EXPONENT);
        }
        recomputedHeads = heads;
        recomputationStep = 0;
    }

    /** Continues the forward and backward passes for about {@code edgeCount} edges, and returns whether they are complete. */
    boolean continueRecomputation(int edgeCount) {
        int headCount = recomputedHeads.size();
        for (int remaining = edgeCount; remaining > 0 && recomputationStep < 2 * headCount; recomputationStep++) {
            if (recomputationStep < headCount) {
                Head head = recomputedHeads.get(recomputationStep);
                computeForward(head, recomputationStep);
                remaining -= POINT_COUNT + head.getDependencies().length;
            } else {
                Head head = recomputedHeads.get(2 * headCount - 1 - recomputationStep);
                computeBackward(head);
                remaining -= POINT_COUNT + head.dependents.size();
            }
        }
        return recomputationStep == 2 * headCount;
    }

    /** Computes the curve of a new head, which has no dependents, on the current grid. */
    void initializeCurve(Head head, int queueIndex) {
        int recentCount = 0;
        for (Head dependency : head.getDependencies()) {
            recentCount += head.acceptedAtMs - dependency.acceptedAtMs < timeScaleMs ? 1 : 0;
        }
        head.delayCurve.expectedArrivalCount = recentCount + 0.5;
        computeForward(head, queueIndex);
        computeBackward(head);
    }

    private void computeForward(Head head, int queueIndex) {
        head.delayCurve.backlogDiscount = computeBacklogDiscount(queueIndex);
        double[] values = head.delayCurve.values;
        Arrays.fill(values, UNBLOCKED, UNBLOCKED + POINT_COUNT, 1);
        for (Head dependency : head.getDependencies()) {
            if (!dependency.delayCurve.blocking) {
                continue;
            }
            double[] other = dependency.delayCurve.values;
            for (int point = 0; point < POINT_COUNT; point++) {
                double direct = values[UNBLOCKED + point] * other[READY + point];
                double indirect = other[UNBLOCKED + point];
                // Math.min would add the instructions that handle NaN and negative zero.
                values[UNBLOCKED + point] = direct < indirect ? direct : indirect;
            }
        }
        ReadinessForecast forecast = head.delayCurve.forecast;
        double bodyOdds = getBodyOdds(head, getGridTimeMs(0));
        double ready = 0;
        for (int point = 0; point < POINT_COUNT; point++) {
            if (ready < 1) {
                ready = MIN_READY_PROBABILITY
                        + (1 - MIN_READY_PROBABILITY)
                                * forecast.getReadyProbability(getGridTimeMs(point), FORECAST_SPREAD * timeScaleMs);
            }
            double unblocked = Bounds.max(1e-30, values[UNBLOCKED + point] * ready);
            values[READY + point] = ready;
            values[UNBLOCKED + point] = unblocked;
            values[OWN_RATE + point] = unblocked * (BASE_RATE + getTailRate(head, bodyOdds));
            bodyOdds *= BODY_ODDS_FACTOR_PER_STEP;
        }
        head.delayCurve.blocking = values[UNBLOCKED] < 1;
    }

    private void computeBackward(Head head) {
        double[] values = head.delayCurve.values;
        Arrays.fill(values, DESCENDANT_RATE, DESCENDANT_RATE + POINT_COUNT, 0);
        // Each dependent adds its own rate to that of its descendants or of the later dependents, whichever is larger.
        for (int index = head.dependents.size() - 1; index >= 0; index--) {
            double[] other = head.dependents.get(index).delayCurve.values;
            for (int point = 0; point < POINT_COUNT; point++) {
                values[DESCENDANT_RATE + point] = other[OWN_RATE + point]
                        + Math.max(values[DESCENDANT_RATE + point], other[DESCENDANT_RATE + point]);
            }
        }
    }

    private double computeBacklogDiscount(int queueIndex) {
        double depth = 1 + (double) queueIndex / Math.max(1, queue.getLedger().getBudget()) - BACKLOG_START;
        return depth > 1 ? 1 / (depth * depth) : 1;
    }

    /** Returns the cost rate of the latency of {@code head}, beyond {@link #BASE_RATE}. */
    private double getTailRate(Head head, double bodyOdds) {
        return head.urgent ? URGENT_RATE : maxTailRate / (1 + bodyOdds);
    }

    /** Returns the odds that the latency of {@code head} at {@code timeMs} is in the distribution's body, not its tail. */
    private double getBodyOdds(Head head, double timeMs) {
        return Math.exp((tailLatencyMs - (timeMs - head.acceptedAtMs)) / (TAIL_WIDTH * timeScaleMs));
    }

    private double getGridTimeMs(int point) {
        return gridOriginMs + (GRID_START + point * GRID_STEP) * timeScaleMs;
    }

    private double getGridPosition(double timeMs) {
        return Bounds.clamp((timeMs - getGridTimeMs(0)) / (GRID_STEP * timeScaleMs), 0, POINT_COUNT - 1);
    }

    /** Interpolates {@code series} at {@code position}, conditional on the head's own readiness. */
    private static double interpolateRate(double[] values, int series, double position) {
        int lower = Math.min(POINT_COUNT - 2, (int) position);
        double fraction = position - lower;
        return (1 - fraction) * values[series + lower] / values[READY + lower]
                + fraction * values[series + lower + 1] / values[READY + lower + 1];
    }
}
