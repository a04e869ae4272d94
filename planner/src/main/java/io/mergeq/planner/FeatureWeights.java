package io.mergeq.planner;

/**
 * One weight, or one value, for each feature of a candidate build. The default policy multiplies the value of a candidate by the
 * exponential of the weighted sum of its features.
 *
 * @param age the time since the head entered the queue
 * @param duration the head's predicted build duration
 * @param dependencies the logarithm of the number of its dependencies
 * @param dependents the same for its dependents
 * @param targets the same for its targets
 * @param uncertainty how uncertain the outcomes of its dependencies are
 * @param evidenceWait the expected wait for results about those outcomes
 * @param suspicion how uncertain it is whether the head caused a failure
 * @param rejectable whether the evidence suffices to fail the head
 * @param hasResult whether a build of the head has passed or failed
 * @param load the logarithm of the number of heads per slot
 * @param opaque whether failures often name no target
 * @param stacked whether the head has a stack parent, minus whether it has a child
 * @param doubt the probability that a path does not hold, or the share of the dependencies that a probe includes
 * @param doubtLoad the product of {@code doubt} and {@code load}
 * @param doubtAge the product of {@code doubt} and {@code age}
 */
public record FeatureWeights(
        double bias,
        double age,
        double duration,
        double dependencies,
        double dependents,
        double targets,
        double uncertainty,
        double evidenceWait,
        double suspicion,
        double rejectable,
        double hasResult,
        double load,
        double opaque,
        double stacked,
        double doubt,
        double doubtLoad,
        double doubtAge) {
    public double computeDotProduct(FeatureWeights other) {
        return bias * other.bias
                + age * other.age
                + duration * other.duration
                + dependencies * other.dependencies
                + dependents * other.dependents
                + targets * other.targets
                + uncertainty * other.uncertainty
                + evidenceWait * other.evidenceWait
                + suspicion * other.suspicion
                + rejectable * other.rejectable
                + hasResult * other.hasResult
                + load * other.load
                + opaque * other.opaque
                + stacked * other.stacked
                + doubt * other.doubt
                + doubtLoad * other.doubtLoad
                + doubtAge * other.doubtAge;
    }
}
