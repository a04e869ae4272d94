package io.mergeq.simulator.generator;

import static io.mergeq.simulator.generator.LoadParameter.COMPILE_ERROR_RATE;
import static io.mergeq.simulator.generator.LoadParameter.CONFLICT_RATE;
import static io.mergeq.simulator.generator.LoadParameter.DURATION_VARIATION;
import static io.mergeq.simulator.generator.LoadParameter.EPISODE_FLAKE_PROBABILITY;
import static io.mergeq.simulator.generator.LoadParameter.FLAKE_PROBABILITY;
import static io.mergeq.simulator.generator.LoadParameter.INTERMITTENT_RATE;
import static io.mergeq.simulator.generator.LoadParameter.MAX_DURATION_S;
import static io.mergeq.simulator.generator.LoadParameter.MIN_DURATION_S;
import static io.mergeq.simulator.generator.LoadParameter.MIN_FLAKE_FRACTION;
import static io.mergeq.simulator.generator.LoadParameter.PAIR_CONFLICT_RATE;
import static io.mergeq.simulator.generator.LoadParameter.PREREQUISITE_RATE;

import io.mergeq.api.simulation.Defect;
import io.mergeq.api.simulation.SimulationEnvironment;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.simulator.workload.WorkloadChange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Draws the defects, flakes and durations of changes to packages that depend on each other. Wider changes have longer
 * builds, more flakes and more defects. Changes that edit the same package may conflict, or one may need the other.
 */
final class PackageGroundTruth {
    private static final double FULL_WIDTH_TARGET_COUNT = 300;
    private static final int MAX_BROKEN_TARGET_COUNT = 20;
    private static final int EPISODE_FLAKY_TARGET_COUNT = 2;

    private final LoadDescription load;
    private final TargetRanking ranking;
    private final Timeline timeline;
    private final Sampler sampler;
    private final Map<String, List<String>> editedTargetsById = new HashMap<>();

    PackageGroundTruth(LoadDescription load, TargetRanking ranking, Sampler sampler) {
        this.load = load;
        this.ranking = ranking;
        this.timeline = new Timeline(load);
        this.sampler = sampler;
    }

    /** Returns the defect probability of a change with {@code targets}, if that of an average change is {@code defectRate}. */
    static double computeDefectProbability(double defectRate, double sizeDeviation, List<String> targets) {
        double width = computeWidth(targets);
        return defectRate * Sampler.toLogNormal(sizeDeviation, 0.4) * (0.8 + 2.5 * width * width);
    }

    /** Draws the defects of change {@code id}. Each of {@code recentChanges} must have had its own drawn. */
    List<Defect> drawDefects(String id, TargetEdit edit, double defectProbability, List<WorkloadChange> recentChanges) {
        List<String> targets = edit.affected();
        List<Defect> defects = new ArrayList<>();
        if (sampler.drawBoolean(defectProbability)) {
            long brokenCount = Math.round(targets.size() * StrictMath.pow(sampler.drawUniform(0, 1), 4));
            sampler.drawPermutation(targets).stream()
                    .limit(Math.max(1, Math.min(MAX_BROKEN_TARGET_COUNT, brokenCount)))
                    .forEachOrdered(target -> defects.add(new Defect(target, null, null, drawDetectFraction())));
            if (sampler.drawIfEnabled(load.getValue(COMPILE_ERROR_RATE))) {
                targets.forEach(target -> defects.add(
                        new Defect(target, null, null, Sampler.roundToThousandths(sampler.drawUniform(0.1, 0.4)))));
            }
        } else if (sampler.drawBoolean(load.getValue(INTERMITTENT_RATE))) {
            defects.add(new Defect(
                    sampler.drawElement(targets),
                    null,
                    null,
                    drawDetectFraction(),
                    GroundTruthGenerator.INTERMITTENT_PROBABILITY));
        }
        if (sampler.drawBoolean(load.getValue(CONFLICT_RATE))) {
            addOverlapConflict(defects, targets, recentChanges);
        }
        editedTargetsById.put(id, edit.edited());
        addSamePackageDefects(defects, edit.edited(), recentChanges);
        return defects;
    }

    private void addOverlapConflict(List<Defect> defects, List<String> targets, List<WorkloadChange> recentChanges) {
        List<WorkloadChange> overlapping = recentChanges.stream()
                .filter(other ->
                        streamCommonTargets(targets, other.targets()).findAny().isPresent())
                .toList();
        if (!overlapping.isEmpty()) {
            WorkloadChange other = sampler.drawElement(overlapping);
            String target = sampler.drawElement(
                    streamCommonTargets(targets, other.targets()).toList());
            defects.add(new Defect(target, other.id(), null, drawDetectFraction()));
        }
    }

    /** Draws a conflict with each recent change that edits one of {@code edited}, and a need for the latest of them. */
    private void addSamePackageDefects(List<Defect> defects, List<String> edited, List<WorkloadChange> recentChanges) {
        if (load.getValue(PAIR_CONFLICT_RATE) == 0 && load.getValue(PREREQUISITE_RATE) == 0) {
            return;
        }
        String latestId = null;
        String latestTarget = null;
        for (WorkloadChange other : recentChanges) {
            String target = streamCommonTargets(edited, Objects.requireNonNull(editedTargetsById.get(other.id())))
                    .findFirst()
                    .orElse(null);
            if (target != null) {
                latestId = other.id();
                latestTarget = target;
                if (sampler.drawBoolean(load.getValue(PAIR_CONFLICT_RATE))) {
                    defects.add(new Defect(target, other.id(), null, drawDetectFraction()));
                }
            }
        }
        if (latestTarget != null && defects.isEmpty() && sampler.drawBoolean(load.getValue(PREREQUISITE_RATE))) {
            defects.add(new Defect(latestTarget, null, latestId, drawDetectFraction()));
        }
    }

    private static Stream<String> streamCommonTargets(List<String> targets, List<String> sortedTargets) {
        return targets.stream().filter(target -> Collections.binarySearch(sortedTargets, target) >= 0);
    }

    private double drawDetectFraction() {
        return Sampler.roundToThousandths(sampler.drawUniform(0.3, 1));
    }

    /** The width grows from 0 for one target to 1 for {@value #FULL_WIDTH_TARGET_COUNT} targets. */
    private static double computeWidth(List<String> targets) {
        return Math.min(1, StrictMath.log(targets.size()) / StrictMath.log(FULL_WIDTH_TARGET_COUNT));
    }

    SimulationSpec drawSimulation(double submitS, List<String> targets, List<Defect> defects) {
        double width = computeWidth(targets);
        double minFraction = 0.45 * width;
        double fraction = minFraction + (1 - minFraction) * StrictMath.pow(sampler.drawUniform(0, 1), 1.3 - width);
        double durationS = load.getValue(MIN_DURATION_S)
                + fraction * (load.getValue(MAX_DURATION_S) - load.getValue(MIN_DURATION_S));
        String flakeTarget = load.getValue(EPISODE_FLAKE_PROBABILITY) > 0 && timeline.isInEpisode(submitS)
                ? IntStream.range(0, EPISODE_FLAKY_TARGET_COUNT)
                        .mapToObj(rank -> ranking.getTarget(rank, submitS))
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
