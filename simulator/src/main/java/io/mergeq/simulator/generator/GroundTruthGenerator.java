package io.mergeq.simulator.generator;

import static io.mergeq.simulator.generator.LoadParameter.AUTHOR_COUNT;
import static io.mergeq.simulator.generator.LoadParameter.CONFLICT_RATE;
import static io.mergeq.simulator.generator.LoadParameter.DEFECT_RATE;
import static io.mergeq.simulator.generator.LoadParameter.DRIFT_DEFECT_FACTOR;
import static io.mergeq.simulator.generator.LoadParameter.DRIFT_DURATION_FACTOR;
import static io.mergeq.simulator.generator.LoadParameter.DRIFT_FLAKE_FACTOR;
import static io.mergeq.simulator.generator.LoadParameter.DURATION_VARIATION;
import static io.mergeq.simulator.generator.LoadParameter.EPISODE_DEFECT_RATE;
import static io.mergeq.simulator.generator.LoadParameter.EPISODE_FLAKE_PROBABILITY;
import static io.mergeq.simulator.generator.LoadParameter.FLAKE_PROBABILITY;
import static io.mergeq.simulator.generator.LoadParameter.FLAKY_TARGET_PROBABILITY;
import static io.mergeq.simulator.generator.LoadParameter.FLAKY_TARGET_RATE;
import static io.mergeq.simulator.generator.LoadParameter.INTERMITTENT_RATE;
import static io.mergeq.simulator.generator.LoadParameter.MAX_DURATION_S;
import static io.mergeq.simulator.generator.LoadParameter.MAX_FAILED_TARGETS;
import static io.mergeq.simulator.generator.LoadParameter.MIN_DETECT_FRACTION;
import static io.mergeq.simulator.generator.LoadParameter.MIN_DURATION_S;
import static io.mergeq.simulator.generator.LoadParameter.MIN_FLAKE_FRACTION;
import static io.mergeq.simulator.generator.LoadParameter.PREREQUISITE_RATE;

import io.mergeq.api.simulation.Defect;
import io.mergeq.api.simulation.SimulationEnvironment;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.simulator.workload.WorkloadChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Draws the defects, the flakiness and the duration of each change. */
final class GroundTruthGenerator {
    static final double INTERMITTENT_PROBABILITY = 0.5;

    private static final double AUTHOR_RISK_SIGMA = 0.5;
    private static final double SIZE_RISK_SIGMA = 0.8;

    /** A failure wave by target affects this many of the busiest targets. */
    private static final int WAVE_TARGET_COUNT = 5;

    private final LoadDescription load;
    private final long seed;
    private final Timeline timeline;
    private final TargetRanking ranking;
    private final Sampler sampler;
    private final double[] authorRisks;
    private final Map<String, Boolean> flakyByTarget = new HashMap<>();

    GroundTruthGenerator(LoadDescription load, long seed, Timeline timeline, TargetRanking ranking, Sampler sampler) {
        this.load = load;
        this.seed = seed;
        this.timeline = timeline;
        this.ranking = ranking;
        this.sampler = sampler;
        this.authorRisks = new double[load.getInteger(AUTHOR_COUNT)];
        Arrays.setAll(authorRisks, index -> Sampler.toLogNormal(sampler.drawGaussian(), AUTHOR_RISK_SIGMA));
    }

    SimulationSpec drawSimulation(ChangeDraft change, List<WorkloadChange> recentChanges) {
        double timeS = change.submitS();
        double defectFactor = timeline.getDriftFactor(DRIFT_DEFECT_FACTOR, timeS);
        double risk = authorRisks[change.authorIndex()] * Sampler.toLogNormal(change.sizeDeviation(), SIZE_RISK_SIGMA);
        List<Defect> defects = new ArrayList<>();
        if (sampler.drawBoolean(load.getValue(DEFECT_RATE) * defectFactor * risk)) {
            defects.addAll(drawDefects(change.targets(), null, null));
        } else if (sampler.drawBoolean(load.getValue(EPISODE_DEFECT_RATE))) {
            defects.addAll(drawDefects(getWaveTargets(change), null, null));
        }
        if (defects.isEmpty() && sampler.drawIfEnabled(load.getValue(INTERMITTENT_RATE))) {
            defects.add(new Defect(sampler.drawElement(change.targets()), null, null, 1, INTERMITTENT_PROBABILITY));
        }
        drawOverlappingChange(change, recentChanges, load.getValue(CONFLICT_RATE) * defectFactor)
                .ifPresent(other -> defects.addAll(drawDefects(getSharedTargets(change, other), other.id(), null)));
        drawOverlappingChange(change, recentChanges, load.getValue(PREREQUISITE_RATE))
                .ifPresent(other -> defects.addAll(drawDefects(getSharedTargets(change, other), null, other.id())));

        String flakeTarget = change.targets().stream()
                .filter(this::isFlakyTarget)
                .findFirst()
                .orElse(null);
        double durationS = sampler.drawUniform(load.getValue(MIN_DURATION_S), load.getValue(MAX_DURATION_S))
                * timeline.getDriftFactor(DRIFT_DURATION_FACTOR, timeS);
        return new SimulationSpec(
                Math.max(1, Math.rint(durationS)),
                getFlakeProbability(timeS, flakeTarget != null),
                flakeTarget,
                defects,
                load.getValue(DURATION_VARIATION),
                load.getValue(MIN_FLAKE_FRACTION),
                SimulationEnvironment.DEFAULT);
    }

    /** Returns the targets on which the failure wave at the time of {@code change}, if any, can give it a defect. */
    private List<String> getWaveTargets(ChangeDraft change) {
        FailureWave wave = timeline.findFailureWave(change.submitS());
        if (wave == null) {
            return List.of();
        }
        return switch (wave.scope()) {
            case ALL_CHANGES -> change.targets();
            case ONE_AUTHOR -> change.authorIndex() == wave.authorIndex() ? change.targets() : List.of();
            case BUSIEST_TARGETS ->
                IntStream.range(0, WAVE_TARGET_COUNT)
                        .mapToObj(rank -> ranking.getTarget(rank, change.submitS()))
                        .filter(change::affectsTarget)
                        .toList();
        };
    }

    /** Draws one cause of failure, as a defect on each of the {@code candidates} that it breaks. */
    private List<Defect> drawDefects(List<String> candidates, @Nullable String with, @Nullable String without) {
        double detectFraction = Sampler.roundToThousandths(sampler.drawUniform(load.getValue(MIN_DETECT_FRACTION), 1));
        int drawCount = candidates.isEmpty() ? 0 : 1 + sampler.drawIndex(load.getInteger(MAX_FAILED_TARGETS));
        return IntStream.range(0, drawCount)
                .mapToObj(draw -> sampler.drawElement(candidates))
                .distinct()
                .map(target -> new Defect(target, with, without, detectFraction))
                .toList();
    }

    private Optional<WorkloadChange> drawOverlappingChange(
            ChangeDraft change, List<WorkloadChange> recentChanges, double probability) {
        if (!sampler.drawBoolean(probability)) {
            return Optional.empty();
        }
        List<WorkloadChange> overlapping = recentChanges.stream()
                .filter(other -> other.targets().stream().anyMatch(change::affectsTarget))
                .toList();
        return overlapping.isEmpty() ? Optional.empty() : Optional.of(sampler.drawElement(overlapping));
    }

    private static List<String> getSharedTargets(ChangeDraft change, WorkloadChange other) {
        return other.targets().stream().filter(change::affectsTarget).toList();
    }

    private boolean isFlakyTarget(String target) {
        double rate = load.getValue(FLAKY_TARGET_RATE);
        return rate > 0
                && flakyByTarget.computeIfAbsent(target, name -> new Sampler(seed, name.hashCode()).drawBoolean(rate));
    }

    private double getFlakeProbability(double timeS, boolean hasFlakyTarget) {
        double probability = load.getValue(hasFlakyTarget ? FLAKY_TARGET_PROBABILITY : FLAKE_PROBABILITY)
                * timeline.getDriftFactor(DRIFT_FLAKE_FACTOR, timeS);
        double minimum = timeline.isInEpisode(timeS) ? load.getValue(EPISODE_FLAKE_PROBABILITY) : 0;
        return Math.min(1, Math.max(minimum, probability));
    }
}
