package io.mergeq.coordinator.simulation;

import static com.google.common.base.Verify.verify;

import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import java.util.List;
import java.util.Objects;

/** P6: a build starts once, on the session that was charged for it, duplicates no running build, and leaks no slot. */
record DispatchInvariant(Observations observed) implements Invariant {
    @Override
    public void checkBuildStart(Execution execution) {
        BuildId id = execution.request.id();
        verify(!observed.executions.containsKey(id), "P6: %s started twice", execution);
        verify(observed.chargedBuilds.contains(id), "P6: %s started without a committed slot", execution);
        verify(
                observed.fundedBuilds.get(id).session().equals(execution.session),
                "P6: %s was funded elsewhere",
                execution);
        List<Execution> others = observed.runningExecutions.stream()
                .filter(other -> other.request.kind() == execution.request.kind()
                        // Checks of the mainline have no path.
                        && other.request.kind() != BuildKind.MAINLINE_CHECK
                        && Objects.equals(other.request.job(), execution.request.job())
                        && other.getMembers().equals(execution.getMembers())
                        && other.request.groupMembers().size()
                                == execution.request.groupMembers().size()
                        && other.getTree().equals(execution.getTree())
                        && !observed.cancelTimesMs.containsKey(other.request.id()))
                .toList();
        int maxCount = execution.request.kind() == BuildKind.HEDGE ? BuildKind.MAX_HEDGES : 1;
        verify(
                others.size() < maxCount || observed.cancelTimesMs.containsKey(id),
                "P6: %s duplicates %s",
                execution,
                others);
    }

    @Override
    public void checkFinalState(List<QueueStore> replicas) {
        verify(observed.chargedBuilds.isEmpty(), "P6: the slots of %s leaked", observed.chargedBuilds);
        replicas.forEach(replica -> verify(
                replica.getView().getCluster().getQueues().stream()
                        .allMatch(queue -> queue.getLedger().getChargedBuilds().isEmpty()),
                "P6: a replica still charges slots"));
    }
}
