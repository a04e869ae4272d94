package io.mergeq.planner.inference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class GroupSamplerTest {
    private static final int CAUSE_COUNT = 9;
    private static final double FLAKE_PROBABILITY = 0.01;

    private final Random random = new Random(1);

    @Test
    void singleFailureIsDividedInProportionToTheOdds() {
        List<Cause> causes = sampleRandomGroup(1);

        double totalOdds = FLAKE_PROBABILITY
                + causes.stream().mapToDouble(cause -> cause.odds).sum();
        assertThat(causes)
                .allSatisfy(cause -> assertThat(cause.suspicion.attributedRisk).isCloseTo(cause.odds / totalOdds, within(1e-9)));
    }

    @Test
    void marginalsAreCloseToBruteForce() {
        DoubleSummaryStatistics errors = new DoubleSummaryStatistics();
        for (int trial = 0; trial < 300; trial++) {
            int failureCount = 2 + trial % 5;
            List<Cause> causes = sampleRandomGroup(failureCount);
            double[] expected = computeExactMarginals(causes, failureCount);
            for (int index = 0; index < CAUSE_COUNT; index++) {
                errors.accept(Math.abs(causes.get(index).suspicion.attributedRisk - expected[index]));
            }
        }

        assertThat(errors.getAverage()).isLessThan(0.04);
    }

    private List<Cause> sampleRandomGroup(int failureCount) {
        FailureGroup group = new FailureGroup(null);
        for (int index = 0; index < failureCount; index++) {
            group.failures.add(new FailureGroup.Failure(null, List.of(), FLAKE_PROBABILITY));
        }
        List<Cause> causes = new ArrayList<>();
        for (int index = 0; index < CAUSE_COUNT; index++) {
            Cause cause =
                    new Cause(new Suspicion(null, group, 1), Cause.Kind.DEFECT, random.nextInt(1, 1 << failureCount));
            cause.odds = random.nextDouble(0.001, 0.04);
            cause.harmfulOdds = cause.odds;
            causes.add(cause);
        }
        assertThat(new GroupSampler(group, causes, 0).getWorkCount())
                .isLessThan(CAUSE_COUNT * 4L * GroupSampler.SAMPLE_COUNT);
        return causes;
    }

    private static double[] computeExactMarginals(List<Cause> causes, int failureCount) {
        double[] weights = new double[CAUSE_COUNT];
        double totalWeight = 0;
        for (int assignment = 0; assignment < 1 << CAUSE_COUNT; assignment++) {
            int[] realIndexes = BitSet.valueOf(new long[] {assignment}).stream().toArray();
            double weight = 1;
            long explained = 0;
            for (int index : realIndexes) {
                weight *= causes.get(index).odds;
                explained |= causes.get(index).failureMask;
            }
            weight *= Math.pow(FLAKE_PROBABILITY, failureCount - Long.bitCount(explained));
            totalWeight += weight;
            for (int index : realIndexes) {
                weights[index] += weight;
            }
        }
        double normalizer = totalWeight;
        return Arrays.stream(weights).map(weight -> weight / normalizer).toArray();
    }
}
