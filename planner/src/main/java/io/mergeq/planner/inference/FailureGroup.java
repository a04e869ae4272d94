package io.mergeq.planner.inference;

import io.mergeq.planner.PlannerParameters;
import io.mergeq.planner.inference.GroupSolver.FlakeRate;
import io.mergeq.planner.prior.FailurePriors;
import io.mergeq.planner.prior.TestPriors;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Up to 64 failed builds that name the same target and test, or that name none and probably share a cause. */
public final class FailureGroup {
    /** A change that is less likely to explain a failure is not recorded as a suspect. */
    private static final double MIN_INVOLVEMENT = 5e-4;

    private static final int MAX_PASS_COUNT = 256;
    private static final List<Double> EXCESS_FLAKE_RATES = List.of(0.1, 0.3);

    /**
     * One failed build.
     *
     * @param targets the targets of which at least one failed
     * @param flakeProbability the probability of this failure if no change causes it, whichever test of the target it names
     */
    record Failure(BuildTree tree, List<TargetState> targets, double flakeProbability) {}

    /** The target that the failures name. */
    final @Nullable TargetState target;

    /** The test that the failures name, or the empty string. */
    final String test;

    /** The share of builds that flake on the test or target beyond what the priors predict, as of the latest {@link #solveGroup}. */
    double excessFlakeRate;

    /** Bit i of a failure mask stands for element i, as of the latest {@link #solveGroup}. */
    final List<Failure> failures = new ArrayList<>(2);

    /** The entries of suspects that have left the queue. They may still explain failures. */
    final List<TargetEntry> removedEntries = new ArrayList<>(0);

    /** Whether an earlier group of the target was full. The flake rate that it found is then likely to persist. */
    boolean isOverflow;

    /** The work of the latest {@link #solveGroup}. */
    long workCount;

    /** Whether builds or verdicts, not only other groups, have affected the group since it was solved. */
    boolean hasNewEvidence;

    private final List<Failure> addedFailures = new ArrayList<>(1);
    private final LongArrayList passFundingTimesMs = new LongArrayList();
    private List<Suspicion> suspicions = List.of();
    private long removedFailures;
    private @Nullable FailureGroup overflowGroup;

    FailureGroup(@Nullable TargetState target, String test) {
        this.target = target;
        this.test = test;
    }

    /** Returns the probability that a cause on the target fails the builds in the way that this group's failures name. */
    double getCauseShare() {
        return test.isEmpty() ? 1 : TestPriors.TEST_SHARE;
    }

    /** Returns whether the target's new failures of the test join this group. */
    boolean isCurrent() {
        return target != null && target.groups.get(test) == this;
    }

    void addFailure(Failure failure) {
        // A coordinator that is not the leader seldom solves its groups.
        if (addedFailures.size() < 4 * Long.SIZE) {
            addedFailures.add(failure);
        }
    }

    /** Returns whether the group has a failure of {@code tree}. */
    boolean replaceFlakeProbability(BuildTree tree, double flakeProbability) {
        for (List<Failure> list : List.of(failures, addedFailures)) {
            for (int index = 0; index < list.size(); index++) {
                if (list.get(index).tree() == tree) {
                    list.set(index, new Failure(tree, list.get(index).targets(), flakeProbability));
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns whether a suspect's attributed risk depends on whether another change lands. */
    boolean hasLikelyConflict() {
        return suspicions.stream()
                .anyMatch(suspicion -> suspicion.involvement - suspicion.attributedRisk + suspicion.conflictRisk > 0.1);
    }

    /** Moves the failures for which {@link #solveGroup} had no room to another group, and returns that. */
    FailureGroup splitOffOverflow() {
        FailureGroup overflow =
                target == null && overflowGroup != null ? overflowGroup : new FailureGroup(target, test);
        overflowGroup = overflow;
        overflow.isOverflow = true;
        overflow.addedFailures.addAll(addedFailures);
        addedFailures.clear();
        if (target != null) {
            overflow.excessFlakeRate = target.groups.getOrDefault(test, this).excessFlakeRate;
            target.groups.put(test, overflow);
        }
        return overflow;
    }

    boolean hasUnsolvedFailures() {
        return !addedFailures.isEmpty();
    }

    void removeFailures(long failureMask) {
        removedFailures |= failureMask;
    }

    /** Removes the failures whose build {@code filter} selects, and returns whether there was one. */
    boolean removeFailures(Predicate<BuildTree> filter) {
        long mask = 0;
        for (int index = 0; index < failures.size(); index++) {
            mask |= filter.test(failures.get(index).tree()) ? 1L << index : 0;
        }
        removeFailures(mask);
        return addedFailures.removeIf(failure -> filter.test(failure.tree())) || mask != 0;
    }

    void addPass(BuildTree tree) {
        if (passFundingTimesMs.size() == MAX_PASS_COUNT) {
            passFundingTimesMs.removeLong(0);
        }
        passFundingTimesMs.add(tree.fundedAtMs);
    }

    /** Returns the number of passes of the target that were funded no earlier than the first failure. */
    private int countConcurrentPasses() {
        long startMs = Long.MAX_VALUE;
        for (Failure failure : failures) {
            startMs = Math.min(startMs, failure.tree().fundedAtMs);
        }
        int count = 0;
        for (int index = 0; index < passFundingTimesMs.size(); index++) {
            count += passFundingTimesMs.getLong(index) >= startMs ? 1 : 0;
        }
        return count;
    }

    /** Returns the mask of the failures that the latest solution attributed to no change but {@code change}. */
    long findOpenFailures(ChangeBelief change) {
        long mask = 0;
        for (int index = 0; index < failures.size(); index++) {
            ChangeBelief likelyCause = failures.get(index).tree().likelyCause;
            mask |= likelyCause == null || likelyCause == change ? 1L << index : 0;
        }
        return mask;
    }

    private void recordLikelyCauses() {
        failures.forEach(failure -> failure.tree().likelyCause = null);
        for (Suspicion suspicion : suspicions) {
            for (long mask = suspicion.involvement > 0.9 ? suspicion.explainedFailures : 0;
                    mask != 0;
                    mask &= mask - 1) {
                failures.get(Long.numberOfTrailingZeros(mask)).tree().likelyCause = suspicion.change;
            }
        }
    }

    /** The share of all flakes that flaky targets cause gives the prior of a higher rate. */
    private List<FlakeRate> listFlakeRates(double flakyTargetShare, double flakeShare) {
        List<FlakeRate> rates = new ArrayList<>(List.of(FlakeRate.USUAL));
        if (failures.size() > 1 && target != null) {
            double flakes = flakyTargetShare
                    * flakeShare
                    * failures.stream()
                            .mapToDouble(Failure::flakeProbability)
                            .average()
                            .orElseThrow();
            double recentRate = isOverflow ? target.groups.getOrDefault(test, this).excessFlakeRate : 0;
            int passCount = countConcurrentPasses();
            // A target does not become very flaky for the builds of only one change.
            boolean hasSeveralHeads = failures.get(0).tree().head
                    != failures.get(failures.size() - 1).tree().head;
            for (double rate : EXCESS_FLAKE_RATES.subList(0, hasSeveralHeads ? 2 : 1)) {
                rates.add(new FlakeRate(rate, Math.log(flakes / rate + recentRate) + passCount * Math.log(1 - rate)));
                flakes *= flakyTargetShare;
            }
        }
        return rates;
    }

    /** Recomputes the suspicions, and passes each change whose attributed risk has moved far to {@code movedChanges}. */
    void solveGroup(FailurePriors priors, PlannerParameters parameters, Consumer<ChangeBelief> movedChanges) {
        updateFailures();
        List<Suspicion> previous = suspicions;
        suspicions = List.of();
        workCount = 1;
        double rate = 0;
        if (!failures.isEmpty()) {
            suspicions = new ArrayList<>();
            rate = computeSuspicions(priors, parameters, 1, suspicions);
            if (priors.getHintFactor() > 1
                    && failures.stream()
                            .anyMatch(failure -> !failure.tree().hintedChanges.isEmpty())) {
                List<Suspicion> hinted = new ArrayList<>();
                computeSuspicions(priors, parameters, priors.getHintFactor(), hinted);
                for (int index = 0; index < hinted.size(); index++) {
                    suspicions.get(index).applyHints(hinted.get(index));
                }
            }
            suspicions.removeIf(
                    suspicion -> Math.max(suspicion.involvement, suspicion.attributedRisk) < MIN_INVOLVEMENT);
            recordLikelyCauses();
        }
        excessFlakeRate = rate;
        if (target != null && isCurrent()) {
            target.updateExcessFlakeRate();
        }
        previous.forEach(suspicion -> suspicion.change.removeSuspicion(suspicion));
        suspicions.forEach(suspicion -> suspicion.change.addSuspicion(suspicion));
        for (List<Suspicion> affected : List.of(previous, suspicions)) {
            for (Suspicion suspicion : affected) {
                if (suspicion.change.updateRisk()) {
                    movedChanges.accept(suspicion.change);
                }
            }
        }
    }

    /** Adds a suspicion of each change that has a cause to {@code result}, and returns the expected excess flake rate. */
    private double computeSuspicions(
            FailurePriors priors, PlannerParameters parameters, double hintFactor, List<Suspicion> result) {
        CauseCollector collector = new CauseCollector(this, priors, parameters, hintFactor);
        result.addAll(collector.collectSuspicions());
        // A test that has flaked once is likely to flake again.
        double firstShare = getFlakeShare(priors, 0);
        double laterShare = getFlakeShare(priors, 1);
        double[] flakeProbabilities = new double[failures.size()];
        Arrays.setAll(
                flakeProbabilities,
                index -> failures.get(index).flakeProbability() * (index == 0 ? firstShare : laterShare));
        GroupSolver solver = new GroupSolver(result, flakeProbabilities);
        double rate = solver.solveGroup(listFlakeRates(parameters.flakyTargetShare(), firstShare));
        workCount += collector.getWorkCount() + solver.getWorkCount();
        return rate;
    }

    private double getFlakeShare(FailurePriors priors, int assumedCount) {
        return target == null || test.isEmpty() ? 1 : priors.getTests().getFlakeShare(target.name, test, assumedCount);
    }

    private void updateFailures() {
        int excessCount = failures.size() - Long.bitCount(removedFailures) + addedFailures.size() - Long.SIZE;
        for (; excessCount > 0; excessCount--) {
            removedFailures |= findRedundantFailure();
        }
        for (int index = failures.size() - 1; index >= 0; index--) {
            if ((removedFailures >>> index & 1) != 0) {
                failures.remove(index);
            }
        }
        removedFailures = 0;
        List<Failure> accepted = addedFailures.subList(0, Math.min(addedFailures.size(), Long.SIZE - failures.size()));
        failures.addAll(accepted);
        accepted.clear();
        // The failures of earlier heads have fewer possible causes, so they say most.
        failures.sort(Comparator.comparingLong(failure -> failure.tree().head.getRank()));
    }

    /** Returns the mask of a resolved head's failure, or of the last one of a cause that explains many, or 0. */
    private long findRedundantFailure() {
        for (int index = 0; index < failures.size(); index++) {
            if (failures.get(index).tree().head.isRemoved() && (removedFailures >>> index & 1) == 0) {
                return 1L << index;
            }
        }
        long largest = 0;
        for (Suspicion suspicion : suspicions) {
            long explained = suspicion.explainedFailures & ~removedFailures;
            if (suspicion.samples != 0 && Long.bitCount(explained) > Long.bitCount(largest)) {
                largest = explained;
            }
        }
        return Long.bitCount(largest) > 4 ? Long.highestOneBit(largest) : 0;
    }
}
