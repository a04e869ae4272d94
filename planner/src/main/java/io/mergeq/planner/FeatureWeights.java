package io.mergeq.planner;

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
