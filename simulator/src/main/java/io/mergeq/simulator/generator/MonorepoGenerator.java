package io.mergeq.simulator.generator;

import static io.mergeq.simulator.generator.LoadParameter.BOT_WAVE_COUNT;
import static io.mergeq.simulator.generator.LoadParameter.DRIFT_DEFECT_FACTOR;
import static io.mergeq.simulator.generator.LoadParameter.DRIFT_DURATION_FACTOR;
import static io.mergeq.simulator.generator.LoadParameter.DRIFT_FLAKE_FACTOR;
import static io.mergeq.simulator.generator.LoadParameter.DRIFT_TARGET_SHIFT;
import static io.mergeq.simulator.generator.LoadParameter.EPISODE_DEFECT_RATE;
import static io.mergeq.simulator.generator.LoadParameter.FLAKY_TARGET_PROBABILITY;
import static io.mergeq.simulator.generator.LoadParameter.FLAKY_TARGET_RATE;
import static io.mergeq.simulator.generator.LoadParameter.HOURS;
import static io.mergeq.simulator.generator.LoadParameter.MEAN_STACK_LENGTH;
import static io.mergeq.simulator.generator.LoadParameter.MEAN_TARGET_COUNT;
import static io.mergeq.simulator.generator.LoadParameter.MIN_DETECT_FRACTION;
import static io.mergeq.simulator.generator.LoadParameter.PACKAGE_GRAPH;
import static io.mergeq.simulator.generator.LoadParameter.REVERSE_DEPENDENCY_COUNT;
import static io.mergeq.simulator.generator.LoadParameter.TARGET_COUNT;
import static io.mergeq.simulator.generator.LoadParameter.WIDE_CHANGE_RATE;
import static io.mergeq.simulator.generator.LoadParameter.WIDE_TARGET_COUNT;

import io.mergeq.api.simulation.Defect;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadChange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Generates a workload on a {@link PackageGraph}. */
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
            FLAKY_TARGET_RATE,
            FLAKY_TARGET_PROBABILITY,
            MIN_DETECT_FRACTION,
            EPISODE_DEFECT_RATE,
            DRIFT_DEFECT_FACTOR,
            DRIFT_FLAKE_FACTOR,
            DRIFT_DURATION_FACTOR,
            DRIFT_TARGET_SHIFT);

    private final LoadDescription load;
    private final PackageGraph graph;
    private final PackageGroundTruth groundTruth;
    private final Sampler sampler;
    private final List<WorkloadChange> changes = new ArrayList<>();
    private final RecentChangeWindow window = new RecentChangeWindow(changes);
    private long totalTargetCount;

    private MonorepoGenerator(LoadDescription load, long seed) {
        this.load = load;
        this.graph = new PackageGraph(load);
        this.sampler = new Sampler(seed, -2);
        this.groundTruth = new PackageGroundTruth(load, graph, sampler);
    }

    static Workload generateWorkload(LoadDescription load, long seed) {
        MonorepoGenerator generator = new MonorepoGenerator(load, seed);
        new StackArrivals(load, generator.graph, new Timeline(load), new Sampler(seed, -1))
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
        for (BitSet editedPackages : arrival.editedPackages()) {
            BitSet ownPackages = graph.findAffectedPackages(editedPackages.stream());
            stackPackages.or(ownPackages);
            List<String> targets = PackageGraph.listTargets(stackPackages);
            totalTargetCount += targets.size();
            WorkloadLimits.checkTotalTargetCount(totalTargetCount);
            String id = String.format(Locale.ROOT, "c%06d", changes.size());
            boolean isRootEdit = editedPackages.cardinality() >= load.getInteger(TARGET_COUNT);
            double sizeDeviation = sampler.drawGaussian();
            List<Defect> defects = groundTruth.drawDefects(
                    id,
                    new TargetEdit(
                            isRootEdit ? List.of() : PackageGraph.listTargets(editedPackages),
                            PackageGraph.listTargets(ownPackages)),
                    PackageGroundTruth.computeDefectProbability(arrival.defectRate(), sizeDeviation, targets),
                    earlierChanges);
            WorkloadChange change = new WorkloadChange(
                    id,
                    arrival.submitS(),
                    arrival.author(),
                    targets,
                    WorkloadGenerator.toLinesChanged(sizeDeviation),
                    parentId,
                    WorkloadGenerator.drawCancelS(load, sampler, arrival.submitS()),
                    groundTruth.drawSimulation(arrival.submitS(), targets, defects));
            changes.add(change);
            parentId = change.id();
        }
    }
}
