package io.mergeq.planner.adaptive;

import io.mergeq.planner.PlannerParameters;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Designs the probe of a head that may have caused a failure on one target, itself or through a stack ancestor.
 *
 * <p>The probe includes the dependencies on that target that are likely to land, and no others. A pass then rules out a defect and
 * the conflicts, a failure rules out a missing prerequisite, and the failure is one that can decide the head. Other suspects are
 * included, least likely first, while the probe passes in at least a given share of the posterior's samples.
 */
final class SuspectProbe {
    private static final double MIN_SUSPICION = 0.1;

    private SuspectProbe() {}

    /** Returns null unless {@code head} or a stack ancestor is a suspect on a known target. */
    static @Nullable ProbeDesign designProbe(Head head, Head[] dependencies, PlannerParameters parameters) {
        Head suspect = head;
        while (suspect != null
                && suspect.attributedRisk + suspect.belief.getPrerequisiteProbability() < MIN_SUSPICION) {
            suspect = suspect.parent;
        }
        String target = suspect == null ? null : suspect.belief.findSuspectedTarget();
        if (target == null || parameters.maxSuspectProbeRisk() == 0) {
            return null;
        }
        List<Head> candidates = new ArrayList<>();
        for (Head dependency : dependencies) {
            if (dependency.isLikelyToLand() && dependency.change.getSpec().affectsTarget(target)) {
                candidates.add(dependency);
            }
        }
        candidates.sort(Comparator.comparingDouble((Head dependency) -> dependency.attributedRisk)
                .thenComparing(Head.QUEUE_ORDER.reversed()));
        List<Head> included = new ArrayList<>();
        double conclusiveProbability = 1;
        long failingSamples = 0;
        for (Head candidate : candidates) {
            boolean isAlternative = candidate.belief.findMainGroup() == head.belief.findMainGroup()
                    && SuspectOutcomes.isSuspect(candidate);
            long samples = isAlternative ? failingSamples | candidate.belief.getUnsoundSamples() : failingSamples;
            double probability = conclusiveProbability * (isAlternative ? 1 : 1 - head.estimateExposure(candidate));
            if (probability * getPassShare(samples) > 1 - parameters.maxSuspectProbeRisk()) {
                included.add(candidate);
                conclusiveProbability = probability;
                failingSamples = samples;
            }
        }
        return new ProbeDesign(
                0,
                conclusiveProbability * getPassShare(failingSamples),
                (included.size() + 1.0) / (candidates.size() + 1),
                0,
                included);
    }

    private static double getPassShare(long failingSamples) {
        return 1 - (double) Long.bitCount(failingSamples) / Long.SIZE;
    }
}
