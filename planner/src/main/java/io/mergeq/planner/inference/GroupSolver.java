package io.mergeq.planner.inference;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjDoubleConsumer;

/**
 * Computes the posterior of one {@link FailureGroup}, in which each failure is a noisy-OR of causes.
 *
 * <p>Causes that would explain the same failures are indistinguishable and merge into one class. A depth-first search
 * then partitions all assignments: for the first unexplained failure, either its first undecided class is real, or that
 * one is not and its second is, and so on, or none is and the failure is a flake. Classes that a branch never decides
 * keep their prior. Branches far less likely than the total so far are pruned, and the node count is bounded.
 */
final class GroupSolver {
    private static final double PRUNING_RATIO = 2e-5;
    private static final double MIN_EXPLANATION_PROBABILITY = 1e-3;
    private static final int MAX_NODE_COUNT = 2_000;

    private final FailureGroup group;
    private final List<CauseClass> classes = new ArrayList<>();
    private final Map<ChangeBelief, Suspect> suspects = new LinkedHashMap<>();
    private final double[] memberPriors;
    private final CauseClass[] memberClasses;
    private final List<CauseClass> realClasses = new ArrayList<>();
    private final List<Leaf> leaves = new ArrayList<>();
    private double totalWeight;
    private int nodeCount;

    GroupSolver(FailureGroup group) {
        this.group = group;
        this.memberPriors = new double[group.memberships.size()];
        this.memberClasses = new CauseClass[memberPriors.length];
        buildClasses();
        classes.sort(Comparator.comparingDouble(causeClass -> -causeClass.explanationScore));
        searchExplanations(group.failureMask, 1);
    }

    void forEachLikelihoodRatio(ObjDoubleConsumer<FailureGroup.Membership> consumer) {
        for (int index = 0; index < memberPriors.length; index++) {
            CauseClass causeClass = memberClasses[index];
            double undecidedWeight = Math.max(0, totalWeight - causeClass.realWeight - causeClass.absentWeight);
            // The weight of all assignments given that this cause is real, and given that it is not.
            double weightIfReal = causeClass.realWeight / causeClass.prior + undecidedWeight;
            double weightIfClassAbsent = causeClass.absentWeight / (1 - causeClass.prior) + undecidedWeight;
            double othersAbsent = Math.min(1, (1 - causeClass.prior) / (1 - memberPriors[index]));
            double weightIfAbsent = othersAbsent * weightIfClassAbsent + (1 - othersAbsent) * weightIfReal;
            double floor = Math.max(Double.MIN_NORMAL, totalWeight * PRUNING_RATIO);
            consumer.accept(group.memberships.get(index), Math.max(1, weightIfReal / Math.max(floor, weightIfAbsent)));
        }
    }

    /** Returns for each change the probability that a harmful cause of it explains a failure of the group. */
    Map<ChangeBelief, Double> getBlameProbabilities() {
        Map<ChangeBelief, Double> probabilities = new LinkedHashMap<>();
        double normalizer = Math.max(Double.MIN_NORMAL, totalWeight);
        suspects.forEach(
                (change, suspect) -> probabilities.put(change, Math.min(1, suspect.blamedWeight / normalizer)));
        return probabilities;
    }

    /** Returns the likely joint hypotheses about which changes are to blame. Their probabilities sum to 1. */
    List<Explanation> computeExplanations() {
        List<Explanation> explanations = new ArrayList<>();
        for (Leaf leaf : leaves) {
            expandClasses(leaf.realClasses(), new Explanation(List.of(), leaf.weight() / totalWeight), explanations);
        }
        double sum = explanations.stream().mapToDouble(Explanation::probability).sum();
        explanations.replaceAll(
                explanation -> new Explanation(explanation.unsoundChanges(), explanation.probability() / sum));
        return explanations;
    }

    /** Extends {@code partial} by each change that could own the real cause of each of the {@code remaining} classes. */
    private static void expandClasses(List<CauseClass> remaining, Explanation partial, List<Explanation> explanations) {
        if (partial.probability() < MIN_EXPLANATION_PROBABILITY) {
            return;
        }
        if (remaining.isEmpty()) {
            explanations.add(partial);
            return;
        }
        List<CauseClass> rest = remaining.subList(1, remaining.size());
        double harmlessFraction = 1;
        for (Share share : remaining.get(0).shares) {
            double fraction = share.harmfulPrior / remaining.get(0).prior;
            List<ChangeBelief> unsoundChanges = new ArrayList<>(partial.unsoundChanges());
            unsoundChanges.add(share.suspect.change);
            expandClasses(rest, new Explanation(unsoundChanges, partial.probability() * fraction), explanations);
            harmlessFraction -= fraction;
        }
        expandClasses(
                rest,
                new Explanation(partial.unsoundChanges(), partial.probability() * harmlessFraction),
                explanations);
    }

    private void buildClasses() {
        Long2ObjectMap<CauseClass> classesByMask = new Long2ObjectOpenHashMap<>();
        for (int index = 0; index < memberPriors.length; index++) {
            FailureGroup.Membership membership = group.memberships.get(index);
            CauseClass causeClass = classesByMask.get(membership.failureMask);
            if (causeClass == null) {
                causeClass = new CauseClass(membership.failureMask);
                classesByMask.put(membership.failureMask, causeClass);
                classes.add(causeClass);
            }
            Cause cause = membership.cause;
            double prior = cause.getProbabilityWithout(membership);
            causeClass.addCause(suspects.computeIfAbsent(cause.owner, Suspect::new), prior, cause.getHarmProbability());
            memberPriors[index] = prior;
            memberClasses[index] = causeClass;
        }
        for (CauseClass causeClass : classes) {
            causeClass.explanationScore = causeClass.prior / (1 - causeClass.prior);
            for (long remaining = causeClass.failureMask; remaining != 0; remaining &= remaining - 1) {
                causeClass.explanationScore /= group.leakProbabilities[Long.numberOfTrailingZeros(remaining)];
            }
        }
    }

    /** Returns the total weight of the assignments that extend the current branch, whose own weight is {@code weight}. */
    private double searchExplanations(long unexplainedMask, double weight) {
        if (unexplainedMask == 0) {
            totalWeight += weight;
            if (weight > totalWeight * MIN_EXPLANATION_PROBABILITY) {
                leaves.add(new Leaf(List.copyOf(realClasses), weight));
            }
            return weight;
        }
        if (weight <= totalWeight * PRUNING_RATIO || ++nodeCount > MAX_NODE_COUNT) {
            return 0;
        }
        long failureBit = Long.lowestOneBit(unexplainedMask);
        List<CauseClass> branches = new ArrayList<>();
        for (CauseClass causeClass : classes) {
            if (!causeClass.absent && (causeClass.failureMask & failureBit) != 0) {
                branches.add(causeClass);
            }
        }
        double[] branchWeights = new double[branches.size()];
        double remainingWeight = weight;
        for (int index = 0; index < branchWeights.length; index++) {
            CauseClass causeClass = branches.get(index);
            branchWeights[index] = searchWithRealClass(causeClass, unexplainedMask, remainingWeight * causeClass.prior);
            remainingWeight *= 1 - causeClass.prior;
            causeClass.absent = true;
        }
        double leakProbability = group.leakProbabilities[Long.numberOfTrailingZeros(failureBit)];
        double subtreeWeight = searchExplanations(unexplainedMask & ~failureBit, remainingWeight * leakProbability);
        for (int index = branchWeights.length - 1; index >= 0; index--) {
            branches.get(index).absent = false;
            branches.get(index).absentWeight += subtreeWeight;
            subtreeWeight += branchWeights[index];
        }
        return subtreeWeight;
    }

    private double searchWithRealClass(CauseClass causeClass, long unexplainedMask, double weight) {
        long remainingMask = unexplainedMask & ~causeClass.failureMask;
        if (remainingMask != 0 && weight <= totalWeight * PRUNING_RATIO) {
            return 0;
        }
        for (Share share : causeClass.shares) {
            share.savedUnblamed = share.suspect.unblamedOnBranch;
            share.suspect.unblamedOnBranch *= 1 - share.harmfulPrior / causeClass.prior;
        }
        realClasses.add(causeClass);
        double subtreeWeight = searchExplanations(remainingMask, weight);
        realClasses.remove(realClasses.size() - 1);
        for (Share share : causeClass.shares) {
            share.suspect.blamedWeight += subtreeWeight * (share.savedUnblamed - share.suspect.unblamedOnBranch);
            share.suspect.unblamedOnBranch = share.savedUnblamed;
        }
        causeClass.realWeight += subtreeWeight;
        return subtreeWeight;
    }

    private static double computeUnion(double left, double right) {
        return Math.min(1 - 1e-10, left + right - left * right);
    }

    private record Leaf(List<CauseClass> realClasses, double weight) {}

    private static final class CauseClass {
        final long failureMask;
        final List<Share> shares = new ArrayList<>(2);
        double prior;
        double explanationScore;
        boolean absent;
        double realWeight;
        double absentWeight;

        CauseClass(long failureMask) {
            this.failureMask = failureMask;
        }

        void addCause(Suspect suspect, double causePrior, double harmProbability) {
            prior = computeUnion(prior, causePrior);
            Share share = findOrAddShare(suspect);
            share.harmfulPrior = computeUnion(share.harmfulPrior, causePrior * harmProbability);
        }

        private Share findOrAddShare(Suspect suspect) {
            for (int index = shares.size() - 1; index >= 0; index--) {
                if (shares.get(index).suspect == suspect) {
                    return shares.get(index);
                }
            }
            shares.add(new Share(suspect));
            return shares.get(shares.size() - 1);
        }
    }

    /** One change's harmful causes within one class. */
    private static final class Share {
        final Suspect suspect;
        double harmfulPrior;
        double savedUnblamed;

        Share(Suspect suspect) {
            this.suspect = suspect;
        }
    }

    private static final class Suspect {
        final ChangeBelief change;
        double unblamedOnBranch = 1;
        double blamedWeight;

        Suspect(ChangeBelief change) {
            this.change = change;
        }
    }
}
