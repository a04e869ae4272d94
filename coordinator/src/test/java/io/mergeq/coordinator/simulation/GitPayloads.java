package io.mergeq.coordinator.simulation;

import io.mergeq.api.mapping.SimulationPayloads;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.TargetSet;
import io.mergeq.git.GitChange;
import java.util.List;

/** Carries a simulated build in the subject of a git change, so that the lander and the simulated executor both accept it. */
final class GitPayloads {
    private static final String COMMIT_ID = "0".repeat(40);
    private static final Payload PASSING_BUILD = SimulationPayloads.toPayload(SimulationSpec.of(5, 0, List.of()));

    private GitPayloads() {}

    static Payload wrapPayload(Payload simulated) {
        Payload git = new GitChange("topic", COMMIT_ID, List.of(COMMIT_ID))
                .withSubmission("", simulated.type(), simulated.data())
                .toPayload();
        return new Payload(git.type(), "", git.binaryData(), simulated.references());
    }

    /** Returns {@code request} without its repository. A build of the mainline alone passes. */
    static BuildRequest unwrapRequest(BuildRequest request) {
        List<BuildRequest.TreeChange> changes = request.changes().isEmpty()
                ? List.of(new BuildRequest.TreeChange(new ChangeId("mainline"), PASSING_BUILD))
                : request.mapPayloads(GitPayloads::unwrapPayload).changes();
        return new BuildRequest(
                        request.id(),
                        request.kind(),
                        request.ordinal(),
                        TargetSet.computeUnion(request.targets(), request.reusedTargets()),
                        changes,
                        request.landedReferences(),
                        null,
                        List.of(),
                        request.fundedAtMs(),
                        request.job())
                .withGroupMembers(request.groupMembers())
                .withReusedTargets(request.reusedTargets());
    }

    private static Payload unwrapPayload(Payload git) {
        GitChange change = GitChange.fromPayload(git);
        return new Payload(change.submitter(), change.subject(), git.references());
    }
}
