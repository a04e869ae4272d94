package io.mergeq.core.managers;

import io.mergeq.core.attribution.AttributionManager;
import io.mergeq.core.builds.BuildManager;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.CiLedger;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** Discards every result that a queue's new required jobs or new build command would not have given. */
@Internal
public final class RequiredJobsUpdate {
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
        if (state.ledger.getCi().adoption() == CiLedger.Adoption.BLOCKING) {
            // Nobody adopts the branches of a CI that is no longer used.
            CiRunManager.requireAdoption(state);
        }
        discardResults(
                state,
                builds,
                targets -> !Set.copyOf(RequiredJob.selectJobs(oldJobs, targets))
                        .equals(Set.copyOf(RequiredJob.selectJobs(newJobs, targets))));
    }

    /** Discards the results of the build command that the current transition has replaced. */
    public static void applyBuildCommand(QueueManagers queue) {
        queue.state.buildResultsStale = false;
        discardResults(queue.state, queue.builds, targets -> true);
    }

    /** {@code isAffected} selects the changes by their targets. The event also tells the planner that the checks are discarded. */
    private static void discardResults(QueueState state, BuildManager builds, Predicate<List<String>> isAffected) {
        state.events.add(new QueueEvent.JobsRequired(state.ledger.getJobs().getRequiredJobs()));
        for (PendingChange change : state.graph.getChanges()) {
            if (change.fundedBuildCount > 0 && isAffected.test(change.getSpec().targets())) {
                state.events.add(new MainlineEvent.BuildsInvalidated(change.getId()));
                builds.invalidateBuilds(change);
            }
        }
        // A group can have jobs for members outside the graph, which are held or have landed.
        builds.getGroups().invalidateAllGroups();
        for (BuildId check : List.copyOf(state.attribution.runningChecks.keySet())) {
            builds.invalidateUnfinishedBuild(Objects.requireNonNull(state.ledger.findChargedBuild(check)));
        }
        AttributionManager.discardJobEvidence(state);
    }
}
