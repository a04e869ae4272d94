package io.mergeq.simulator.generator;

import static io.mergeq.simulator.generator.LoadParameter.DRIFT_TARGET_SHIFT;
import static io.mergeq.simulator.generator.LoadParameter.MEAN_TARGET_COUNT;
import static io.mergeq.simulator.generator.LoadParameter.REVERSE_DEPENDENCY_COUNT;
import static io.mergeq.simulator.generator.LoadParameter.TARGET_COUNT;
import static io.mergeq.simulator.generator.LoadParameter.WIDE_CHANGE_RATE;
import static io.mergeq.simulator.generator.LoadParameter.WIDE_TARGET_COUNT;
import static io.mergeq.simulator.generator.LoadParameter.ZIPF_EXPONENT;
import static io.mergeq.simulator.generator.LoadParameter.ZIPF_OFFSET;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/** The synthetic build graph: targets with Zipf-distributed popularity, and their reverse dependencies. */
final class TargetGraph implements TargetRanking {
    /** Two adjacent targets draw their reverse dependencies from one pool of this many times the mean count. */
    private static final int POOL_SIZE_FACTOR = 5;

    private final LoadDescription load;
    private final Timeline timeline;
    private final double[] cumulativeWeights;
    private final Map<Integer, List<String>> affectedTargets = new HashMap<>();

    TargetGraph(LoadDescription load, Timeline timeline) {
        this.load = load;
        this.timeline = timeline;
        this.cumulativeWeights = new double[load.getInteger(TARGET_COUNT)];
        double totalWeight = 0;
        for (int rank = 0; rank < cumulativeWeights.length; rank++) {
            totalWeight += StrictMath.pow(rank + load.getValue(ZIPF_OFFSET), -load.getValue(ZIPF_EXPONENT));
            cumulativeWeights[rank] = totalWeight;
        }
    }

    /** Draws the targets that a change submitted at {@code timeS} affects. The set is mutable. */
    SortedSet<String> drawTargets(Sampler sampler, double timeS) {
        int drawCount = sampler.drawBoolean(load.getValue(WIDE_CHANGE_RATE))
                ? load.getInteger(WIDE_TARGET_COUNT)
                : sampler.drawGeometric(load.getValue(MEAN_TARGET_COUNT));
        SortedSet<String> targets = new TreeSet<>();
        for (int draw = 0; draw < drawCount; draw++) {
            double weight = sampler.drawUniform(0, cumulativeWeights[cumulativeWeights.length - 1]);
            int position = Arrays.binarySearch(cumulativeWeights, weight);
            int index = getTargetIndex(position < 0 ? -position - 1 : position, timeS);
            targets.addAll(affectedTargets.computeIfAbsent(index, this::computeAffectedTargets));
            WorkloadLimits.checkChangeTargetCount(targets.size());
        }
        return targets;
    }

    @Override
    public String getTarget(int rank, double timeS) {
        return "t" + getTargetIndex(rank, timeS);
    }

    private int getTargetIndex(int rank, double timeS) {
        int shift = (int) (load.getValue(DRIFT_TARGET_SHIFT) * timeline.getElapsedFraction(timeS));
        return (rank + shift) % cumulativeWeights.length;
    }

    private List<String> computeAffectedTargets(int index) {
        // The graph is a property of the repository, so it does not depend on the workload's seed.
        Sampler sampler = new Sampler(0, index);
        int meanCount = load.getInteger(REVERSE_DEPENDENCY_COUNT);
        List<String> targets = new ArrayList<>(List.of("t" + index));
        for (int count = (int) sampler.drawExponential(meanCount); count > 0; count--) {
            targets.add("r" + index / 2 + "-" + sampler.drawIndex(POOL_SIZE_FACTOR * meanCount));
        }
        return targets;
    }
}
