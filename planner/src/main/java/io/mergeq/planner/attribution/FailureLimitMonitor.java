package io.mergeq.planner.attribution;

import io.mergeq.core.command.Command;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.verdict.FailureAssessor;
import io.mergeq.planner.verdict.Failures;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Proposes the failure of each change that keeps failing or losing its builds, so that no policy can fund it without end. */
final class FailureLimitMonitor implements Monitor {
    private final QueueView queue;
    private final FailureAssessor assessor;

    /** At least the pending changes that {@linkplain Failures#mayReachLimit may reach the limit}. */
    private final Set<ChangeId> candidateIds = new LinkedHashSet<>();

    private boolean isStale = true;

    FailureLimitMonitor(QueueView queue, FailureAssessor assessor) {
        this.queue = queue;
        this.assessor = assessor;
        queue.getPendingChanges().forEach(this::addIfCandidate);
    }

    @Override
    public void observeResult(Build build, @Nullable BuildFailure failure) {
        build.getMembers().stream()
                .filter(member -> queue.findPendingChange(member.getId()) != null)
                .forEach(this::addIfCandidate);
    }

    @Override
    public void observeEvent(QueueEvent event) {
        isStale = true;
        if (event instanceof QueueEvent.ChangeResolved resolved) {
            candidateIds.remove(resolved.outcome().spec().id());
        }
    }

    @Override
    public void proposeCommands(Round round) {
        if (!isStale || !assessor.decidesFailures()) {
            return;
        }
        isStale = false;
        for (Iterator<ChangeId> ids = candidateIds.iterator(); ids.hasNext(); ) {
            PendingChange change = queue.findPendingChange(ids.next());
            if (change == null) {
                ids.remove();
            } else if (!change.isFailureDeferred() && Failures.hasReachedLimit(change, queue)) {
                round.commands.add(new Command.FailChange(change.getId(), null));
                isStale = true;
            }
        }
    }

    private void addIfCandidate(PendingChange change) {
        if (Failures.mayReachLimit(change)) {
            candidateIds.add(change.getId());
            isStale = true;
        }
    }
}
