package io.mergeq.worker.simulated;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/**
 * The two parts of a simulated build's duration.
 *
 * @param longestS the duration of the longest member
 * @param totalS the work of the built targets. A member's duration is divided equally among its targets, and a shared target counts once
 */
public record BuildWork(double longestS, double totalS) {
    public static <M> BuildWork of(
            List<M> members,
            ToDoubleFunction<M> getDurationS,
            Function<M, List<String>> getTargets,
            List<String> reusedTargets) {
        Map<String, Double> workByTargetS = new HashMap<>();
        for (M member : members) {
            List<String> targets = getTargets.apply(member);
            double workS = getDurationS.applyAsDouble(member) / targets.size();
            targets.forEach(target -> workByTargetS.merge(target, workS, Math::max));
        }
        reusedTargets.forEach(workByTargetS::remove);
        return new BuildWork(
                members.stream().mapToDouble(getDurationS).max().orElseThrow(),
                workByTargetS.values().stream().mapToDouble(Double::doubleValue).sum());
    }
}
