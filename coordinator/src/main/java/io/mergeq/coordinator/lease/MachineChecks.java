package io.mergeq.coordinator.lease;

import io.mergeq.core.model.RunSpec;
import io.mergeq.core.state.AttributionView;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.verdict.Failures;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Chooses the check that a CI job must pass itself before its failure can confirm a verdict. A job does not identify its machine,
 * and may end after one build, so the check runs in the slot of the failed build.
 */
final class MachineChecks {
    private MachineChecks() {}

    /** Returns the largest part of a failure's targets that one check of the mainline builds, or none if {@code run} needs no check. */
    static List<String> listCheckTargets(QueueView queue, RunSpec run) {
        PendingChange head = run.session().isJobSession() ? queue.findPendingChange(run.head()) : null;
        if (head == null || !head.isFailureDeferred()) {
            return List.of();
        }
        AttributionView attribution = queue.getAttribution();
        List<BuildFailure> failures = Failures.listFailures(head).stream()
                .filter(failure -> Objects.equals(failure.getJob(), run.job()))
                .toList();
        if (failures.stream().allMatch(failure -> attribution.hasPassedSince(run.getWorkerKey(), failure.getId()))) {
            return List.of();
        }
        return failures.stream()
                .flatMap(failure -> Stream.concat(
                                attribution.listPassedChecks(head).stream(), attribution.getRunningChecks().stream())
                        .filter(failure::precedesCheck)
                        .map(check -> failure.getTargets().stream()
                                .filter(check::coversTarget)
                                .toList()))
                .max(Comparator.comparingInt(List::size))
                .orElse(List.of());
    }
}
