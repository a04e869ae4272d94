package io.mergeq.planner.inference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.mergeq.planner.inference.GroupSolver.FlakeRate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the posterior with a sum over every assignment of causes to suspects. */
class GroupSolverTest {
    private static final int SUSPECT_COUNT = 7;
    private static final int CAUSES_PER_SUSPECT = 2;
    private static final List<FlakeRate> RATES = List.of(FlakeRate.USUAL, new FlakeRate(0.1, Math.log(0.005)));

    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void smallGroupsAreExact(int failureCount) {
        assertThat(measureMaxError(failureCount)).isLessThan(1e-4);
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 20, 64})
    void prunedGroupsAreAccurateWellWithinTheRejectionThreshold(int failureCount) {
        assertThat(measureMaxError(failureCount)).isLessThan(0.005);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 5})
    void everySampleHasExactlyOneOfTheAlternativeCauses(int suspectCount) {
        List<Suspicion> suspicions = IntStream.range(0, suspectCount)
                .mapToObj(index -> new Suspicion(null, null, 1))
                .toList();
        suspicions.forEach(suspicion -> suspicion.causes.add(createCause(Cause.Kind.DEFECT, 0b111, 1e-4)));

        new GroupSolver(suspicions, new double[] {1e-3, 1e-3, 1e-3}).solveGroup(List.of(FlakeRate.USUAL));

        long union = 0;
        for (Suspicion suspicion : suspicions) {
            assertThat((double) Long.bitCount(suspicion.samples)).isCloseTo(64.0 / suspectCount, within(2.0));
            assertThat(suspicion.samples & union).isZero();
            union |= suspicion.samples;
        }
        assertThat(union).isEqualTo(-1);
    }

    /** Every failed build contains all suspects, and each suspect is in more passed builds than its successor. */
    @ParameterizedTest
    @ValueSource(ints = {8, 30, 64})
    void pruningKeepsTheIntermittentDefectWithTheFewestPasses(int failureCount) {
        long failureMask = -1L >>> (Long.SIZE - failureCount);
        List<Suspicion> suspicions = new ArrayList<>();
        for (int passCount = 60; passCount > 0; passCount -= 20) {
            Suspicion suspicion = new Suspicion(null, null, 1);
            suspicion.causes.add(createCause(Cause.Kind.INTERMITTENT, failureMask, Math.scalb(0.01, -passCount)));
            suspicions.add(suspicion);
        }
        double[] flakeProbabilities = new double[failureCount];
        Arrays.fill(flakeProbabilities, 0.003);

        new GroupSolver(suspicions, flakeProbabilities).solveGroup(List.of(FlakeRate.USUAL));

        assertThat(suspicions.stream()
                        .mapToDouble(suspicion -> suspicion.intermittentRisk)
                        .toArray())
                .containsExactly(new double[] {0, 0, 1}, within(1e-4));
    }

    private double measureMaxError(int failureCount) {
        double maxError = 0;
        for (int trial = 0; trial < 100; trial++) {
            double[] flakeProbabilities =
                    random.doubles(failureCount, 0.001, 0.03).toArray();
            List<Suspicion> suspicions = new ArrayList<>();
            List<Cause> causes = new ArrayList<>();
            for (int index = 0; index < SUSPECT_COUNT; index++) {
                Suspicion suspicion = new Suspicion(null, null, 1);
                for (int count = 0; count < CAUSES_PER_SUSPECT; count++) {
                    suspicion.causes.add(drawCause(failureCount));
                }
                suspicions.add(suspicion);
                causes.addAll(suspicion.causes);
            }
            double[] expected = computeExactMarginals(causes, flakeProbabilities);
            new GroupSolver(suspicions, flakeProbabilities).solveGroup(RATES);
            for (int index = 0; index < expected.length; index++) {
                maxError = Math.max(maxError, Math.abs(causes.get(index).probability - expected[index]));
            }
        }
        return maxError;
    }

    private Cause drawCause(int failureCount) {
        long mask = (random.nextLong() >>> (Long.SIZE - failureCount)) | (1L << random.nextInt(failureCount));
        Cause.Kind kind = random.nextInt(5) == 0 ? Cause.Kind.INTERMITTENT : Cause.Kind.CONFLICT;
        return createCause(kind, mask, Math.pow(10, random.nextDouble(-4, -1.3)));
    }

    private static Cause createCause(Cause.Kind kind, long failureMask, double odds) {
        Cause cause = new Cause(kind, failureMask);
        cause.odds = odds;
        cause.priorOdds = odds;
        cause.harmfulOdds = odds;
        return cause;
    }

    private static double[] computeExactMarginals(List<Cause> causes, double[] flakeProbabilities) {
        double[] weights = new double[causes.size()];
        double totalWeight = 0;
        for (int assignment = 0; assignment < Math.pow(CAUSES_PER_SUSPECT + 1, SUSPECT_COUNT); assignment++) {
            List<Integer> realIndexes = new ArrayList<>();
            for (int suspect = 0, digits = assignment; digits > 0; suspect++, digits /= CAUSES_PER_SUSPECT + 1) {
                if (digits % (CAUSES_PER_SUSPECT + 1) > 0) {
                    realIndexes.add(suspect * CAUSES_PER_SUSPECT + digits % (CAUSES_PER_SUSPECT + 1) - 1);
                }
            }
            double weight = computeWeight(realIndexes.stream().map(causes::get).toList(), flakeProbabilities);
            totalWeight += weight;
            realIndexes.forEach(index -> weights[index] += weight);
        }
        double normalizer = totalWeight;
        return Arrays.stream(weights).map(weight -> weight / normalizer).toArray();
    }

    private static double computeWeight(List<Cause> realCauses, double[] flakeProbabilities) {
        long certainMask = 0;
        long intermittentMask = 0;
        double odds = 1;
        for (Cause cause : realCauses) {
            odds *= cause.odds;
            certainMask |= cause.kind == Cause.Kind.INTERMITTENT ? 0 : cause.failureMask;
            intermittentMask |= cause.failureMask;
        }
        double weight = 0;
        for (FlakeRate rate : RATES) {
            double likelihood = Math.exp(rate.logPriorOdds());
            for (int index = 0; index < flakeProbabilities.length; index++) {
                if ((certainMask >>> index & 1) == 0) {
                    likelihood *=
                            (intermittentMask >>> index & 1) != 0 ? 0.5 : flakeProbabilities[index] + rate.excessRate();
                }
            }
            weight += odds * likelihood;
        }
        return weight;
    }
}
