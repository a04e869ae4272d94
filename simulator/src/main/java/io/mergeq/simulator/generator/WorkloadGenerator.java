package io.mergeq.simulator.generator;

import static io.mergeq.simulator.generator.LoadParameter.AUTHOR_COUNT;
import static io.mergeq.simulator.generator.LoadParameter.BREAKAGE_DURATION_S;
import static io.mergeq.simulator.generator.LoadParameter.BREAKAGE_START_S;
import static io.mergeq.simulator.generator.LoadParameter.BUDGET;
import static io.mergeq.simulator.generator.LoadParameter.CANCEL_DELAY_S;
import static io.mergeq.simulator.generator.LoadParameter.CANCEL_RATE;
import static io.mergeq.simulator.generator.LoadParameter.FIXED_COST_SHARE;
import static io.mergeq.simulator.generator.LoadParameter.HINT_ERROR_RATE;
import static io.mergeq.simulator.generator.LoadParameter.HINT_RATE;
import static io.mergeq.simulator.generator.LoadParameter.HOURS;
import static io.mergeq.simulator.generator.LoadParameter.MAX_FAILED_TARGETS;
import static io.mergeq.simulator.generator.LoadParameter.MAX_WARMUP_S;
import static io.mergeq.simulator.generator.LoadParameter.MEAN_STACK_LENGTH;
import static io.mergeq.simulator.generator.LoadParameter.OUTAGE_DETECT_FRACTION;
import static io.mergeq.simulator.generator.LoadParameter.OUTAGE_DURATION_S;
import static io.mergeq.simulator.generator.LoadParameter.OUTAGE_START_S;
import static io.mergeq.simulator.generator.LoadParameter.PACKAGE_GRAPH;
import static io.mergeq.simulator.generator.LoadParameter.REPORT_FAILED_TARGETS;
import static io.mergeq.simulator.generator.LoadParameter.STACK_RATE;
import static io.mergeq.simulator.generator.LoadParameter.TEST_REPORTS;
import static io.mergeq.simulator.generator.LoadParameter.WORKER_SLOTS;

import io.mergeq.api.simulation.Incident;
import io.mergeq.api.simulation.SimulatedHints;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadChange;
import io.mergeq.simulator.workload.WorkloadHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SortedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Generates a workload as a pure function of a description and a seed. */
public final class WorkloadGenerator {
    /** A stack starts on one of this many latest changes, and grows once per this many arrivals on average. */
    private static final int STACK_WINDOW_SIZE = 20;

    /** The probability that the third or a later change of a stack affects targets beyond its parent's. */
    private static final double STACK_WIDENING_PROBABILITY = 0.25;

    private static final double LOG_LINES_MEAN = 3.7;
    private static final double LOG_LINES_SIGMA = 1.4;
    private static final double MIN_CANCEL_AFTER_S = 30;
    private static final double MAX_CANCEL_AFTER_S = 900;

    /** The last change of a stack that will get {@code remainingCount} more changes. */
    private record StackTip(int changeIndex, int remainingCount, boolean isFirstChange) {}

    private final LoadDescription load;
    private final Timeline timeline;
    private final TargetGraph graph;
    private final Sampler sampler;
    private final GroundTruthGenerator groundTruth;
    private final List<WorkloadChange> changes = new ArrayList<>();
    private final List<Integer> authorIndexes = new ArrayList<>();
    private final List<StackTip> growingStacks = new ArrayList<>();
    private final RecentChangeWindow window = new RecentChangeWindow(changes);

    private WorkloadGenerator(LoadDescription load, long seed) {
        this.load = load;
        this.timeline = new Timeline(load);
        this.graph = new TargetGraph(load, timeline);
        // With separate samplers, loads that differ only in ground truth have the same arrivals and targets.
        this.sampler = new Sampler(seed, -1);
        this.groundTruth = new GroundTruthGenerator(load, seed, timeline, graph, new Sampler(seed, -2));
    }

    /** Throws an {@link IllegalArgumentException} if the parameters are inconsistent or exceed a size limit. */
    public static Workload generateWorkload(LoadDescription description, long seed) {
        LoadDescription load = description.drawValues(seed);
        if (load.getValue(PACKAGE_GRAPH) != 0) {
            rejectParameters(load, MonorepoGenerator.UNUSED_PARAMETERS, "has no effect with package_graph");
            return MonorepoGenerator.generateWorkload(load, seed);
        }
        rejectParameters(load, MonorepoGenerator.OWN_PARAMETERS, "requires package_graph");
        double[] arrivalsS = drawArrivalsS(load, seed);
        WorkloadGenerator generator = new WorkloadGenerator(load, seed);
        long totalTargetCount = 0;
        for (double submitS : arrivalsS) {
            totalTargetCount += generator.addChange(submitS).targets().size();
            WorkloadLimits.checkTotalTargetCount(totalTargetCount);
        }
        return new Workload(createHeader(load, seed, load.getValue(HOURS) * 3600, generator.graph), generator.changes);
    }

    static double[] drawArrivalsS(LoadDescription load, long seed) {
        double[] arrivalsS =
                new Timeline(load).drawArrivalsS(new Sampler(seed, -3), WorkloadLimits.MAX_CHANGE_COUNT + 1);
        WorkloadLimits.checkLoad(load, arrivalsS.length);
        return arrivalsS;
    }

    static WorkloadHeader createHeader(LoadDescription load, long seed, double lengthS, TargetRanking ranking) {
        double warmupS = Math.min(load.getValue(MAX_WARMUP_S), Math.rint(lengthS / 3));
        return new WorkloadHeader(
                WorkloadHeader.FORMAT,
                load.name(),
                seed,
                load.getInteger(BUDGET),
                load.getValue(CANCEL_DELAY_S),
                warmupS,
                load.getValue(REPORT_FAILED_TARGETS) != 0,
                load.getInteger(MAX_FAILED_TARGETS),
                createIncidents(load, ranking),
                List.of(),
                load.getValue(HINT_RATE) == 0
                        ? null
                        : new SimulatedHints(load.getValue(HINT_RATE), load.getValue(HINT_ERROR_RATE)),
                load.getValue(FIXED_COST_SHARE) == 1 ? null : load.getValue(FIXED_COST_SHARE),
                load.getValue(TEST_REPORTS) != 0,
                load.getInteger(WORKER_SLOTS) == 0 ? null : load.getInteger(WORKER_SLOTS),
                null);
    }

    private static List<Incident> createIncidents(LoadDescription load, TargetRanking ranking) {
        double outageS = load.getValue(OUTAGE_START_S);
        double breakageS = load.getValue(BREAKAGE_START_S);
        return Stream.of(
                        new Incident(
                                outageS,
                                outageS + load.getValue(OUTAGE_DURATION_S),
                                null,
                                load.getValue(OUTAGE_DETECT_FRACTION)),
                        new Incident(
                                breakageS,
                                breakageS + load.getValue(BREAKAGE_DURATION_S),
                                ranking.getTarget(1, breakageS),
                                0.5))
                .filter(incident -> incident.endS() > incident.startS())
                .toList();
    }

    private static void rejectParameters(LoadDescription load, Set<LoadParameter> parameters, String problem) {
        for (LoadParameter parameter : LoadParameter.values()) {
            if (parameters.contains(parameter) && load.getValue(parameter) != parameter.getDefaultValue()) {
                throw new IllegalArgumentException(parameter.getFieldName() + " " + problem);
            }
        }
    }

    static int toLinesChanged(double sizeDeviation) {
        return (int) Math.max(1, Math.rint(StrictMath.exp(LOG_LINES_MEAN + LOG_LINES_SIGMA * sizeDeviation)));
    }

    private WorkloadChange addChange(double submitS) {
        List<WorkloadChange> recentChanges = window.getRecentChanges(submitS);
        SortedSet<String> targets = graph.drawTargets(sampler, submitS);
        int authorIndex = drawAuthorIndex(submitS);
        String parentId = null;
        StackTip tip = drawStackTip(recentChanges.size());
        if (tip != null) {
            WorkloadChange parent = changes.get(tip.changeIndex());
            if (!tip.isFirstChange() && !sampler.drawBoolean(STACK_WIDENING_PROBABILITY)) {
                targets.clear();
            }
            targets.addAll(parent.targets());
            parentId = parent.id();
            authorIndex = authorIndexes.get(tip.changeIndex());
            if (tip.remainingCount() > 1) {
                growingStacks.add(new StackTip(changes.size(), tip.remainingCount() - 1, false));
            }
        }
        ChangeDraft draft = new ChangeDraft(submitS, authorIndex, List.copyOf(targets), sampler.drawGaussian());
        WorkloadChange change = new WorkloadChange(
                String.format(Locale.ROOT, "c%06d", changes.size()),
                submitS,
                String.format(Locale.ROOT, "u%04d", authorIndex),
                draft.targets(),
                toLinesChanged(draft.sizeDeviation()),
                parentId,
                drawCancelS(load, sampler, submitS),
                groundTruth.drawSimulation(draft, recentChanges));
        changes.add(change);
        authorIndexes.add(authorIndex);
        return change;
    }

    private int drawAuthorIndex(double submitS) {
        FailureWave wave = timeline.findFailureWave(submitS);
        return wave != null
                        && wave.scope() == FailureWave.Scope.ONE_AUTHOR
                        && sampler.drawBoolean(FailureWave.AUTHOR_CHANGE_FRACTION)
                ? wave.authorIndex()
                : sampler.drawIndex(load.getInteger(AUTHOR_COUNT));
    }

    /** Draws the stack that the next change extends, or null if that change has no parent. */
    private @Nullable StackTip drawStackTip(int recentCount) {
        if (sampler.drawBoolean((double) growingStacks.size() / STACK_WINDOW_SIZE)) {
            return growingStacks.remove(sampler.drawIndex(growingStacks.size()));
        } else if (recentCount > 0 && sampler.drawBoolean(load.getValue(STACK_RATE))) {
            int parentIndex = changes.size() - 1 - sampler.drawIndex(Math.min(recentCount, STACK_WINDOW_SIZE));
            return new StackTip(parentIndex, sampler.drawGeometric(load.getValue(MEAN_STACK_LENGTH) - 1), true);
        }
        return null;
    }

    static @Nullable Double drawCancelS(LoadDescription load, Sampler sampler, double submitS) {
        return sampler.drawBoolean(load.getValue(CANCEL_RATE))
                ? Sampler.roundToThousandths(submitS + sampler.drawUniform(MIN_CANCEL_AFTER_S, MAX_CANCEL_AFTER_S))
                : null;
    }
}
