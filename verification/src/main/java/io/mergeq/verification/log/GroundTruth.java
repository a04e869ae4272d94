package io.mergeq.verification.log;

import io.mergeq.api.mapping.SimulationPayloads;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Payload;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadChange;
import io.mergeq.worker.simulated.BuildModel;
import io.mergeq.worker.simulated.SimulatedBuild;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The workload of a log, indexed by change id. */
final class GroundTruth {
    /** The build model receives parsed ground truth, so the payloads of its request are empty. */
    private static final Payload EMPTY_PAYLOAD = new Payload(SimulationPayloads.PAYLOAD_TYPE, "", List.of());

    private final Workload workload;
    private final Map<String, WorkloadChange> changes = new HashMap<>();
    private final Map<String, SimulationSpec> simulations = new HashMap<>();
    private final Map<String, List<String>> referrersById = new HashMap<>();

    GroundTruth(Workload workload) {
        this.workload = workload;
        for (WorkloadChange change : workload.changes()) {
            changes.put(change.id(), change);
            for (ChangeId id : SimulationPayloads.listReferences(change.simulation())) {
                referrersById
                        .computeIfAbsent(id.value(), unused -> new ArrayList<>())
                        .add(change.id());
            }
        }
    }

    List<WorkloadChange> getChanges() {
        return workload.changes();
    }

    WorkloadChange getChange(String id) {
        return Objects.requireNonNull(changes.get(id));
    }

    /** Runs the build model on the tree that the log gives for {@code build}, which is being funded. */
    SimulatedBuild computeBuild(LoggedBuild build, LogState state) {
        List<BuildRequest.TreeChange> tree = Stream.concat(build.included.stream(), build.members.stream())
                .map(change -> new BuildRequest.TreeChange(new ChangeId(change.id), EMPTY_PAYLOAD))
                .toList();
        Set<ChangeId> landedReferences = tree.stream()
                .flatMap(change -> SimulationPayloads.listReferences(getSimulation(change)).stream())
                .filter(id -> state.isLanded(id.value()))
                .collect(Collectors.toSet());
        List<BuildRequest.TreeChange> landedReferrers = tree.stream()
                .flatMap(change -> referrersById.getOrDefault(change.id().value(), List.of()).stream())
                .filter(state::isLanded)
                .map(id -> new BuildRequest.TreeChange(new ChangeId(id), EMPTY_PAYLOAD))
                .toList();
        BuildRequest request = new BuildRequest(
                new BuildId(0),
                build.kind,
                build.head.fundedBuildCount,
                getChange(build.head.id).targets(),
                tree,
                landedReferences,
                null,
                landedReferrers,
                Math.round(build.fundedAtS * 1000),
                null);
        if (!build.isGroup) {
            request = request.withReusedTargets(build.reusedTargets);
        } else {
            List<BuildRequest.Member> members = IntStream.range(0, build.members.size())
                    .mapToObj(index -> createMember(build.members.get(index).id, build.memberOrdinals.get(index)))
                    .toList();
            request = request.withGroupMembers(members)
                    .withTargets(members.stream()
                            .flatMap(member -> member.targets().stream())
                            .distinct()
                            .toList());
        }
        return BuildModel.computeBuild(request, this::getSimulation);
    }

    /** Runs the build model for a check of the mainline. Every change of a workload has the same farm. */
    SimulatedBuild computeCheck(LoggedBuild check, List<String> targets) {
        BuildRequest.TreeChange anyChange =
                new BuildRequest.TreeChange(new ChangeId(getChanges().get(0).id()), EMPTY_PAYLOAD);
        return BuildModel.computeBuild(
                new BuildRequest(
                        new BuildId(0),
                        check.kind,
                        0,
                        targets,
                        List.of(anyChange),
                        Set.of(),
                        null,
                        List.of(),
                        Math.round(check.fundedAtS * 1000),
                        null),
                this::getSimulation);
    }

    private BuildRequest.Member createMember(String id, int ordinal) {
        return new BuildRequest.Member(new ChangeId(id), ordinal, getChange(id).targets());
    }

    private SimulationSpec getSimulation(BuildRequest.TreeChange change) {
        return simulations.computeIfAbsent(change.id().value(), id -> workload.getSimulation(getChange(id)));
    }
}
