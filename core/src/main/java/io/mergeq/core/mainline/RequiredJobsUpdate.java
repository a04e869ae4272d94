package io.mergeq.core.mainline;

import io.mergeq.core.QueueState;
import io.mergeq.core.attribution.AttributionManager;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildManager;
import io.mergeq.core.ledger.RequiredJob;
import io.mergeq.core.queue.PendingChange;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Replaces the required jobs, and discards every result that the new jobs would not have given. */
final class RequiredJobsUpdate {
    private RequiredJobsUpdate() {}

    static void replaceJobs(QueueState state, BuildManager builds, List<RequiredJob> newJobs)
            throws CommandRejectedException {
        if (newJobs.stream().map(RequiredJob::name).distinct().count() < newJobs.size()) {
            throw new CommandRejectedException(Rejection.Reason.INVALID_ARGUMENT, "job names must be distinct");
        }
        List<RequiredJob> oldJobs = state.ledger.getJobs().getRequiredJobs();
        if (oldJobs.equals(newJobs)) {
            return;
        }
        state.ledger.getJobs().setRequiredJobs(newJobs);
        state.events.add(new QueueEvent.JobsRequired(newJobs));
        for (PendingChange change : state.graph.getChanges()) {
            List<String> targets = change.getSpec().targets();
            if (change.fundedBuildCount > 0
                    && !Set.copyOf(RequiredJob.selectJobs(oldJobs, targets))
                            .equals(Set.copyOf(RequiredJob.selectJobs(newJobs, targets)))) {
                state.events.add(new MainlineEvent.BuildsInvalidated(change.getId()));
                builds.invalidateBuilds(change);
            }
        }
        for (BuildId check : List.copyOf(state.attribution.runningChecks.keySet())) {
            builds.invalidateCheck(Objects.requireNonNull(state.ledger.findChargedBuild(check)));
        }
        AttributionManager.discardJobEvidence(state);
    }
}
