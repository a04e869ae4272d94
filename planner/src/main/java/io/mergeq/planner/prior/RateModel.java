package io.mergeq.planner.prior;

import io.mergeq.core.model.ChangeSpec;
import java.util.List;

/** Learns the probability of a rare event, a defect or a flake, from a change's size, author and targets. */
final class RateModel {
    private static final double MIN_PROBABILITY = 1e-3;
    private static final double MAX_PROBABILITY = 0.7;

    private final LogisticRegression regression;
    private final RateMultipliers authors = new RateMultipliers();
    private final RateMultipliers targets = new RateMultipliers();

    RateModel(double initialProbability) {
        double intercept = Math.log(initialProbability / (1 - initialProbability));
        regression = new LogisticRegression(new double[] {intercept, 0, 0}, new double[] {1, 0.04, 0.1}, 5e-5);
    }

    double getProbability(ChangeSpec change) {
        double probability = getBaseRate(change)
                * authors.getMultiplier(change.author())
                * targets.getMeanMultiplier(change.targets());
        return Math.max(MIN_PROBABILITY, Math.min(MAX_PROBABILITY, probability));
    }

    /** Returns the probability that the event, if it happens to {@code change}, is on one of {@code namedTargets}. */
    double getTargetShare(ChangeSpec change, List<String> namedTargets) {
        double namedSum = targets.getMeanMultiplier(namedTargets) * namedTargets.size();
        return namedSum
                / (targets.getMeanMultiplier(change.targets())
                        * change.targets().size());
    }

    /** Adds a sample in which the event happened on one of {@code failingTargets}, or did not happen if that is empty. */
    void addSample(ChangeSpec change, List<String> failingTargets) {
        double baseRate = getBaseRate(change);
        // What the author explains, such as a bot's wave of defects, must not raise the rates of other changes.
        double authorMultiplier = authors.getMultiplier(change.author());
        List<String> author = List.of(change.author());
        authors.addSample(
                author,
                baseRate * targets.getMeanMultiplier(change.targets()),
                failingTargets.isEmpty() ? List.of() : author);
        targets.addSample(change.targets(), baseRate * authorMultiplier, failingTargets);
        regression.addSample(getFeatures(change), authorMultiplier, !failingTargets.isEmpty());
    }

    private double getBaseRate(ChangeSpec change) {
        return regression.predictProbability(getFeatures(change));
    }

    /** The sizes are centred on a typical change, so that the initial probability describes such a change. */
    private static double[] getFeatures(ChangeSpec change) {
        return new double[] {
            1,
            Math.log(Math.max(1, change.linesChanged()) / 50.0),
            Math.log(change.targets().size() / 4.0)
        };
    }
}
