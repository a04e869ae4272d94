package io.mergeq.worker.simulated;

import io.mergeq.api.simulation.SimulatedFarm;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.TargetSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What one member adds to a simulated build: its work, and its own draw of a flake. */
record SimulatedMember(SimulationSpec spec, List<String> targets, BuildDraws draws) {
    /** Returns the members of a group, or else the head. */
    static List<SimulatedMember> listMembers(
            BuildRequest request, Function<BuildRequest.TreeChange, SimulationSpec> getSpec) {
        if (request.groupMembers().isEmpty()) {
            return List.of(createMember(
                    request.head(),
                    request.ordinal(),
                    TargetSet.computeUnion(request.targets(), request.reusedTargets()),
                    getSpec));
        }
        return request.groupMembers().stream()
                .map(member ->
                        createMember(request.getChange(member.id()), member.ordinal(), member.targets(), getSpec))
                .toList();
    }

    /** Returns the fixed share of the longest member's duration, plus the other share of the work of all but the {@code reusedTargets}. */
    static double computeDurationS(
            List<SimulatedMember> members, List<String> reusedTargets, @Nullable SimulatedFarm farm) {
        double longestS = members.stream()
                .mapToDouble(member -> member.spec.durationS())
                .max()
                .orElseThrow();
        Double fixedShare = farm == null ? null : farm.fixedCostShare();
        if ((members.size() == 1 && reusedTargets.isEmpty()) || fixedShare == null) {
            return longestS;
        }
        BuildWork work =
                BuildWork.of(members, member -> member.spec.durationS(), SimulatedMember::targets, reusedTargets);
        return fixedShare * work.longestS() + (1 - fixedShare) * work.totalS();
    }

    boolean hasFlake() {
        return draws.flake() < spec.flakeProbability();
    }

    String getFlakeTarget() {
        List<String> order = spec.environment().targetOrder().isEmpty()
                ? targets
                : spec.environment().targetOrder();
        return Objects.requireNonNullElse(spec.flakeTarget(), order.get((int) (draws.flakeTarget() % order.size())));
    }

    /** Returns the fraction of the build after which its flake fails it. */
    double getFlakeFraction() {
        return spec.minFlakeFraction() + (1 - spec.minFlakeFraction()) * draws.flakeTime();
    }

    private static SimulatedMember createMember(
            BuildRequest.TreeChange change,
            int ordinal,
            List<String> targets,
            Function<BuildRequest.TreeChange, SimulationSpec> getSpec) {
        SimulationSpec spec = getSpec.apply(change);
        return new SimulatedMember(
                spec,
                targets,
                BuildDraws.computeDraws(spec.environment().seed(), BuildModel.getHashId(change, getSpec), ordinal));
    }
}
