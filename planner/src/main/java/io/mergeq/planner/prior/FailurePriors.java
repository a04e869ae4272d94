package io.mergeq.planner.prior;

import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.Verdict;
import java.util.List;

/** The probabilities, before any build of a change, that it is defective, that a build flakes, or that it is withdrawn. */
public final class FailurePriors {
    /** About this share of changes seem to have an intermittent defect even where none has one. */
    private static final double MISATTRIBUTED_RATE = 2e-4;

    private static final double MAX_HINT_PRECISION = 0.95;

    private final RateModel defects = new RateModel(0.07);
    private final RateModel flakes = new RateModel(0.03);
    private final TestPriors tests = new TestPriors();
    private final MovingAverage defectRate = new MovingAverage(0.07, 50, 2000);
    private final MovingAverage conflictRate = new MovingAverage(0.015, 1000, 5000);
    private final MovingAverage prerequisiteRate = new MovingAverage(0.005, 200, 3000);
    private final MovingAverage intermittentRate = new MovingAverage(0, 200, 2000);
    private final MovingAverage hintPrecision = new MovingAverage(0.3, 5, 200);
    private final MovingAverage opaqueShare = new MovingAverage(0, 2, 100);
    private final MovingAverage cancelRate = new MovingAverage(0.01, 100, 3000);
    private final MovingAverage cancelAgeMs = new MovingAverage(0, 0, 100);

    private final MovingAverage cancelAgeSquareMs = new MovingAverage(0, 0, 100);

    public TestPriors getTests() {
        return tests;
    }

    public void learnOutcome(ChangeOutcome outcome) {
        Verdict verdict = outcome.verdict();

        cancelRate.addSample(verdict instanceof Verdict.Cancelled ? 1 : 0);
        if (verdict instanceof Verdict.Cancelled) {
            double ageMs = (double) Math.max(1, outcome.resolvedAtMs() - outcome.acceptedAtMs());
            cancelAgeMs.addSample(ageMs);
            cancelAgeSquareMs.addSample(ageMs * ageMs);
        } else if (verdict instanceof Verdict.Failed failed && failed.reason() == FailureReason.BUILD_FAILED) {
            learnDefect(outcome, failed);
        } else if (outcome.isLanded()) {
            learnLanding(outcome);
        }
    }

    /** Records the probability, given the builds, that a final change with dependencies conflicted with one. */
    public void learnConflict(double probability) {
        conflictRate.addSample(probability);
    }

    /** Returns the probability that {@code change} has a defect of its own or conflicts with a dependency. */
    public double getDefectProbability(ChangeSpec change) {
        return defects.getProbability(change);
    }

    public double getMeanDefectProbability() {
        return Math.max(0.002, Math.min(0.3, defectRate.getMean()));
    }

    /** Returns the probability that a change with dependencies conflicts with one. */
    public double getConflictProbability() {
        return Math.max(0.001, Math.min(0.2, conflictRate.getMean()));
    }

    /** Returns the probability that a change passes only on top of one of its dependencies. */
    public double getPrerequisiteProbability() {
        return Math.max(0.001, prerequisiteRate.getMean());
    }

    /** Records the probability, given the builds, that a final change had an intermittent defect which failed one. */
    public void learnIntermittence(double probability) {
        intermittentRate.addSample(probability);
    }

    /** Records whether a change that a failed build pointed to has turned out to be unsound. */
    public void learnHint(boolean isUnsound) {
        hintPrecision.addSample(isUnsound ? 1 : 0);
    }

    /** Returns the factor by which a hint raises the odds of a change's causes. It is 1 where hints are no better than chance. */
    public double getHintFactor() {
        double precision = Math.min(MAX_HINT_PRECISION, hintPrecision.getMean());
        double baseRate = getMeanDefectProbability();
        return Math.max(1, precision / (1 - precision) * (1 - baseRate) / baseRate);
    }

    /** Returns whether failed builds often do not say which of several targets failed. */
    public boolean areFailuresOpaque() {
        return opaqueShare.getMean() > 1 / 3.0;
    }

    /** Returns the share of changes that fail a build through an intermittent defect. */
    public double getIntermittentProbability() {
        return Math.max(0, intermittentRate.getMean() - MISATTRIBUTED_RATE);
    }

    public double getFlakeProbability(ChangeSpec change) {
        return flakes.getProbability(change);
    }

    /** Returns the probability that a build of {@code change} flakes on one of {@code targets}. */
    public double getFlakeProbability(ChangeSpec change, List<String> targets) {
        return flakes.getProbability(change) * flakes.getTargetShare(change, targets);
    }

    /** Returns the probability that the author will still withdraw a change that has been pending for {@code ageMs}. */
    public double getCancelProbability(double ageMs) {
        double meanAgeMs = cancelAgeMs.getMean();
        double rate = Math.min(0.5, cancelRate.getMean());
        if (meanAgeMs == 0) {
            return rate;
        }
        // A Weibull distribution with about the observed mean and variance.
        double variation = Math.sqrt(Math.max(0.25, cancelAgeSquareMs.getMean() / (meanAgeMs * meanAgeMs) - 1));
        return rate * Math.exp(-Math.pow(0.9 * ageMs / meanAgeMs, 1 / variation));
    }

    /** Returns the targets of {@code change} that a failed build names, or all of them if it names none of them. */
    public static List<String> getFailingTargets(ChangeSpec change, List<String> failedTargets) {
        List<String> named =
                failedTargets.stream().filter(change::listsTarget).distinct().toList();
        return named.isEmpty() ? change.targets() : named;
    }

    private void learnDefect(ChangeOutcome outcome, Verdict.Failed verdict) {
        defectRate.addSample(1);
        String target = verdict.target();
        opaqueShare.addSample(target == null && outcome.spec().targets().size() > 1 ? 1 : 0);
        defects.addSample(
                outcome.spec(), getFailingTargets(outcome.spec(), target == null ? List.of() : List.of(target)));
    }

    /** A landed change is sound, so a failure on the tree that landed was a flake. */
    private void learnLanding(ChangeOutcome outcome) {
        ChangeSpec change = outcome.spec();
        defectRate.addSample(0);
        defects.addSample(change, List.of());
        for (BuildRecord build : outcome.builds()) {
            // An outcome has no failed group.
            if (!isConclusive(build) || !build.spec().members().isEmpty()) {
                continue;
            }
            boolean failed = build.result() == BuildResult.FAILED;
            if (!build.isContradicted()) {
                flakes.addSample(change, failed ? getFailingTargets(change, build.failedTargets()) : List.of());
                build.listFailedTests().forEach(tests::learnFlake);
            } else if (build.spec().kind() == BuildKind.PROBE
                    && build.spec().assumesLanded().isEmpty()) {
                prerequisiteRate.addSample((failed ? 1 : 0) - flakes.getProbability(change));
            }
        }
    }

    /** The result of a cancelled or invalidated build may be due to another change, an outage or a worker. */
    static boolean isConclusive(BuildRecord build) {
        BuildResult result = build.result();
        return result != null && result.isConclusive() && build.cancelReason() == null;
    }
}
