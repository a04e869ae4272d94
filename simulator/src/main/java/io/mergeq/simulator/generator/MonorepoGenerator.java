package io.mergeq.simulator.generator;

import static io.mergeq.simulator.generator.LoadParameter.BOT_WAVE_COUNT;
import static io.mergeq.simulator.generator.LoadParameter.CONFLICT_RATE;
import static io.mergeq.simulator.generator.LoadParameter.DRIFT_DEFECT_FACTOR;
import static io.mergeq.simulator.generator.LoadParameter.DRIFT_DURATION_FACTOR;
import static io.mergeq.simulator.generator.LoadParameter.DRIFT_FLAKE_FACTOR;
import static io.mergeq.simulator.generator.LoadParameter.DRIFT_TARGET_SHIFT;
import static io.mergeq.simulator.generator.LoadParameter.DURATION_VARIATION;
import static io.mergeq.simulator.generator.LoadParameter.EPISODE_DEFECT_RATE;
import static io.mergeq.simulator.generator.LoadParameter.EPISODE_FLAKE_PROBABILITY;
import static io.mergeq.simulator.generator.LoadParameter.FLAKE_PROBABILITY;
import static io.mergeq.simulator.generator.LoadParameter.FLAKY_TARGET_PROBABILITY;
import static io.mergeq.simulator.generator.LoadParameter.FLAKY_TARGET_RATE;
import static io.mergeq.simulator.generator.LoadParameter.HOURS;
import static io.mergeq.simulator.generator.LoadParameter.INTERMITTENT_RATE;
import static io.mergeq.simulator.generator.LoadParameter.MAX_DURATION_S;
import static io.mergeq.simulator.generator.LoadParameter.MEAN_STACK_LENGTH;
import static io.mergeq.simulator.generator.LoadParameter.MEAN_TARGET_COUNT;
import static io.mergeq.simulator.generator.LoadParameter.MIN_DETECT_FRACTION;
import static io.mergeq.simulator.generator.LoadParameter.MIN_DURATION_S;
import static io.mergeq.simulator.generator.LoadParameter.MIN_FLAKE_FRACTION;
import static io.mergeq.simulator.generator.LoadParameter.PACKAGE_GRAPH;
import static io.mergeq.simulator.generator.LoadParameter.PREREQUISITE_RATE;
import static io.mergeq.simulator.generator.LoadParameter.REVERSE_DEPENDENCY_COUNT;
import static io.mergeq.simulator.generator.LoadParameter.WIDE_CHANGE_RATE;
import static io.mergeq.simulator.generator.LoadParameter.WIDE_TARGET_COUNT;

import io.mergeq.api.simulation.Defect;
import io.mergeq.api.simulation.SimulationEnvironment;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadChange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Generates a workload on a {@link PackageGraph}. Wider changes have longer builds, more flakes and more defects. */
final class MonorepoGenerator {
    /** The parameters that only this generator reads. */
    static final Set<LoadParameter> OWN_PARAMETERS = Set.copyOf(EnumSet.range(PACKAGE_GRAPH, BOT_WAVE_COUNT));

    /** The parameters that this generator does not read. */
    static final Set<LoadParameter> UNUSED_PARAMETERS = Set.of(
            MEAN_TARGET_COUNT,
            WIDE_CHANGE_RATE,
            WIDE_TARGET_COUNT,
            REVERSE_DEPENDENCY_COUNT,
            MEAN_STACK_LENGTH,
            PREREQUISITE_RATE,
            FLAKY_TARGET_RATE,
            FLAKY_TARGET_PROBABILITY,
            MIN_DETECT_FRACTION,
            EPISODE_DEFECT_RATE,
            DRIFT_DEFECT_FACTOR,
            DRIFT_FLAKE_FACTOR,
            DRIFT_DURATION_FACTOR,
            DRIFT_TARGET_SHIFT);

    private static final double FULL_WIDTH_TARGET_COUNT = 300;
    private static final int MAX_BROKEN_TARGET_COUNT = 20;
    private static final int EPISODE_FLAKY_TARGET_COUNT = 2;

    private final LoadDescription load;
    private final PackageGraph graph;
    private final Timeline timeline;
    private final Sampler sampler;
    private final List<WorkloadChange> changes = new ArrayList<>();
    private final RecentChangeWindow window = new RecentChangeWindow(changes);
    private long totalTargetCount;

    private MonorepoGenerator(LoadDescription load, long seed) {
        this.load = load;
        this.graph = new PackageGraph(load);
        this.timeline = new Timeline(load);
        this.sampler = new Sampler(seed, -2);
    }

    static Workload generateWorkload(LoadDescription load, long seed) {
        MonorepoGenerator generator = new MonorepoGenerator(load, seed);
        new StackArrivals(load, generator.graph, generator.timeline, new Sampler(seed, -1))
                .drawArrivals(seed)
                .forEach(generator::addStack);
        return new Workload(
                WorkloadGenerator.createHeader(load, seed, load.getValue(HOURS) * 3600, generator.graph),
                generator.changes);
    }

    private void addStack(StackArrivals.Arrival arrival) {
        List<WorkloadChange> earlierChanges = List.copyOf(window.getRecentChanges(arrival.submitS()));
        BitSet stackPackages = new BitSet();
        String parentId = null;
        for (BitSet ownPackages : arrival.ownPackages()) {
            stackPackages.or(ownPackages);
            List<String> targets = PackageGraph.listTargets(stackPackages);
            totalTargetCount += targets.size();
            WorkloadLimits.checkTotalTargetCount(totalTargetCount);
            double sizeDeviation = sampler.drawGaussian();
            double width = Math.min(1, StrictMath.log(targets.size()) / StrictMath.log(FULL_WIDTH_TARGET_COUNT));
            double defectProbability =
                    arrival.defectRate() * Sampler.toLogNormal(sizeDeviation, 0.4) * (0.8 + 2.5 * width * width);
            List<Defect> defects =
                    drawDefects(PackageGraph.listTargets(ownPackages), defectProbability, earlierChanges);
            WorkloadChange change = new WorkloadChange(
                    String.format(Locale.ROOT, "c%06d", changes.size()),
                    arrival.submitS(),
                    arrival.author(),
                    targets,
                    WorkloadGenerator.toLinesChanged(sizeDeviation),
                    parentId,
                    WorkloadGenerator.drawCancelS(load, sampler, arrival.submitS()),
                    drawSimulation(arrival.submitS(), targets, width, defects));
            changes.add(change);
            parentId = change.id();
        }
    }

    private List<Defect> drawDefects(
            List<String> ownTargets, double defectProbability, List<WorkloadChange> earlierChanges) {
        List<Defect> defects = new ArrayList<>();
        if (sampler.drawBoolean(defectProbability)) {
            long brokenCount = Math.round(ownTargets.size() * StrictMath.pow(sampler.drawUniform(0, 1), 4));
            sampler.drawPermutation(ownTargets).stream()
                    .limit(Math.max(1, Math.min(MAX_BROKEN_TARGET_COUNT, brokenCount)))
                    .forEachOrdered(target -> defects.add(drawDefect(target, null, null)));
        } else if (sampler.drawBoolean(load.getValue(INTERMITTENT_RATE))) {
            defects.add(
                    drawDefect(sampler.drawElement(ownTargets), null, GroundTruthGenerator.INTERMITTENT_PROBABILITY));
        }
        if (sampler.drawBoolean(load.getValue(CONFLICT_RATE))) {
            List<WorkloadChange> overlapping = earlierChanges.stream()
                    .filter(other -> ownTargets.stream().anyMatch(target -> listsTarget(other, target)))
                    .toList();
            if (!overlapping.isEmpty()) {
                WorkloadChange other = sampler.drawElement(overlapping);
                defects.add(drawDefect(
                        sampler.drawElement(ownTargets.stream()
                                .filter(target -> listsTarget(other, target))
                                .toList()),
                        other.id(),
                        null));
            }
        }
        return defects;
    }

    private static boolean listsTarget(WorkloadChange change, String target) {
        return Collections.binarySearch(change.targets(), target) >= 0;
    }

    private Defect drawDefect(String target, @Nullable String with, @Nullable Double probability) {
        return new Defect(target, with, null, Sampler.roundToThousandths(sampler.drawUniform(0.3, 1)), probability);
    }

    /** {@code width} grows from 0 for one target to 1 for {@value #FULL_WIDTH_TARGET_COUNT} targets. */
    private SimulationSpec drawSimulation(double submitS, List<String> targets, double width, List<Defect> defects) {
        double minFraction = 0.45 * width;
        double fraction = minFraction + (1 - minFraction) * StrictMath.pow(sampler.drawUniform(0, 1), 1.3 - width);
        double durationS = load.getValue(MIN_DURATION_S)
                + fraction * (load.getValue(MAX_DURATION_S) - load.getValue(MIN_DURATION_S));
        String flakeTarget = load.getValue(EPISODE_FLAKE_PROBABILITY) > 0 && timeline.isInEpisode(submitS)
                ? IntStream.range(0, EPISODE_FLAKY_TARGET_COUNT)
                        .mapToObj(rank -> graph.getTarget(rank, submitS))
                        .filter(targets::contains)
                        .findFirst()
                        .orElse(null)
                : null;
        double flakeProbability = flakeTarget != null
                ? load.getValue(EPISODE_FLAKE_PROBABILITY)
                : Math.min(1, load.getValue(FLAKE_PROBABILITY) * (1 + 12 * StrictMath.pow(width, 3)));
        return new SimulationSpec(
                Math.max(1, Math.rint(durationS)),
                flakeProbability,
                flakeTarget,
                defects,
                load.getValue(DURATION_VARIATION),
                load.getValue(MIN_FLAKE_FRACTION),
                SimulationEnvironment.DEFAULT);
    }
}
