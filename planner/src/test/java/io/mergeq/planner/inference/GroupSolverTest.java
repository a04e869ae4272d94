package io.mergeq.planner.inference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class GroupSolverTest {
    @Property(seed = "1", tries = 200)
    void matchesTheBruteForcePosterior(@ForAll long seed) {
        Random random = new Random(seed);
        List<Cause> causes = new ArrayList<>();
        for (int index = random.nextInt(2, 9); index > 0; index--) {
            ChangeSpec spec = new ChangeSpec(new ChangeId("c" + index), "author", "", List.of("t"), 1, null);
            ChangeBelief owner = new ChangeBelief(spec, 0, new ArrayList<>());
            Cause cause = new Cause(owner, Cause.Kind.DEFECT, owner, owner.allTargets, random.nextDouble(0.005, 0.3));
            owner.addCause(cause);
            causes.add(cause);
        }
        int[] causeMasks =
                random.ints(random.nextInt(1, 6), 1, 1 << causes.size()).toArray();
        double[] flakeProbabilities =
                random.doubles(causeMasks.length, 0.005, 0.2).toArray();
        FailureGroup group = new FailureGroup(new ArrayList<>());
        for (int failure = 0; failure < causeMasks.length; failure++) {
            List<Cause> candidates = BitSet.valueOf(new long[] {causeMasks[failure]}).stream()
                    .mapToObj(causes::get)
                    .toList();
            group.addFailure(candidates.get(0).owner, flakeProbabilities[failure], candidates);
        }

        group.solveGroup(false);

        double[] expected = computePosterior(causes, causeMasks, flakeProbabilities);
        for (int index = 0; index < expected.length; index++) {
            Cause cause = causes.get(index);
            cause.owner.recomputeProbabilities();
            assertThat(cause.getProbability()).isCloseTo(expected[index], within(0.002));
            // A failure never lowers the risk of an undiscovered cause, so the risk of a change may exceed the exact
            // one.
            assertThat(1 - cause.owner.getSoundProbability())
                    .isCloseTo(
                            expected[index],
                            within(0.002
                                    + cause.getPriorProbability()
                                            * (1 - expected[index])
                                            / (1 - cause.getPriorProbability())));
        }
    }

    private static double[] computePosterior(List<Cause> causes, int[] causeMasks, double[] flakeProbabilities) {
        double[] weights = new double[causes.size()];
        double totalWeight = 0;
        for (int realMask = 0; realMask < 1 << causes.size(); realMask++) {
            double weight = 1;
            for (int index = 0; index < weights.length; index++) {
                double prior = causes.get(index).getPriorProbability();
                weight *= (realMask >> index & 1) == 1 ? prior : 1 - prior;
            }
            for (int failure = 0; failure < causeMasks.length; failure++) {
                weight *= (causeMasks[failure] & realMask) == 0 ? flakeProbabilities[failure] : 1;
            }
            totalWeight += weight;
            for (int index = 0; index < weights.length; index++) {
                weights[index] += (realMask >> index & 1) * weight;
            }
        }
        double normalizer = totalWeight;
        return Arrays.stream(weights).map(weight -> weight / normalizer).toArray();
    }
}
