package io.mergeq.planner.attribution;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.JobLedger;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.verdict.PrerequisiteTrial;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Funds the builds of each {@link PrerequisiteTrial}, and keeps its prerequisites in the queue until it has ended. */
final class TrialMonitor implements Monitor {
    /** The {@code combination} of {@code prerequisites} with which {@code change} is built next. */
    private record Trial(PendingChange change, List<PendingChange> prerequisites, Set<ChangeId> combination) {
        boolean hasBuild(Build build) {
            return build.getMembers().contains(change)
                    && build.getKind() != BuildKind.PROBE
                    && build.getIncludedDependencies().stream()
                            .map(PendingChange::getId)
                            .collect(Collectors.toSet())
                            .equals(combination);
        }
    }

    private final QueueView queue;

    /** At least the changes that have been released behind their possible prerequisites. */
    private final Set<ChangeId> releasedIds = new LinkedHashSet<>();

    TrialMonitor(QueueView queue) {
        this.queue = queue;
        queue.getPendingChanges().forEach(change -> releasedIds.add(change.getId()));
    }

    /** Returns whether a hold of {@code change} would interrupt a trial. */
    boolean needsChange(PendingChange change) {
        return listTrials().stream().anyMatch(trial -> trial.prerequisites.contains(change));
    }

    /** Returns whether {@code command} would cancel a build of a trial, which a policy considers worthless. */
    boolean interruptsTrial(Command command) {
        Build build = command instanceof Command.PreemptBuild preemption
                ? queue.getLedger().findChargedBuild(preemption.build())
                : null;
        return build != null && listTrials().stream().anyMatch(trial -> trial.hasBuild(build));
    }

    @Override
    public void observeEvent(QueueEvent event) {
        if (event instanceof MainlineEvent.ChangeReleased released) {
            releasedIds.add(released.change());
        } else if (event instanceof QueueEvent.ChangeResolved resolved) {
            releasedIds.remove(resolved.outcome().spec().id());
        }
    }

    @Override
    public void proposeCommands(Round round) {
        for (Trial trial : listTrials()) {
            PendingChange change = trial.change;
            if (queue.getLedger().isFundingPaused()
                    || change.getRunningBuilds().stream().anyMatch(trial::hasBuild)) {
                continue;
            }
            String job = findJob(change);
            SessionId session =
                    round.reserveSlot(job, List.of(PrerequisiteTrial.findTrustedWorkers(queue, change, job)));
            if (session != null) {
                round.commands.add(new AttributionCommand.FundConfirmation(
                        change.getId(), session, job, List.copyOf(trial.combination)));
            }
        }
    }

    private List<Trial> listTrials() {
        List<Trial> trials = new ArrayList<>();
        for (Iterator<ChangeId> ids = releasedIds.iterator(); ids.hasNext(); ) {
            PendingChange change = queue.findPendingChange(ids.next());
            List<PendingChange> prerequisites =
                    change == null ? List.of() : PrerequisiteTrial.listPrerequisites(queue, change);
            if (change == null || prerequisites.stream().noneMatch(this::mayBeHeldAgain)) {
                ids.remove();
                continue;
            }
            Set<ChangeId> combination = PrerequisiteTrial.findNextCombination(queue, change, prerequisites);
            if (combination != null && canRun(change, prerequisites)) {
                trials.add(new Trial(change, prerequisites, combination));
            }
        }
        return trials;
    }

    private boolean mayBeHeldAgain(PendingChange change) {
        return change.getHoldHistory().isSlowdown() || queue.getAttribution().hasBreakageOn(change.listInputTargets());
    }

    /** A trial must not delay a change that has never been held, which may be the fix. */
    private boolean canRun(PendingChange change, List<PendingChange> prerequisites) {
        JobLedger jobs = queue.getLedger().getJobs();
        Set<ChangeId> ids = prerequisites.stream().map(PendingChange::getId).collect(Collectors.toSet());
        return jobs.selectJobs(change.getSpec().targets()).stream().allMatch(jobs::hasWorker)
                && prerequisites.stream()
                        .allMatch(other -> other.getPendingAncestors().stream().allMatch(prerequisites::contains)
                                && other.getDependents().stream()
                                        .allMatch(dependent -> ids.contains(dependent.getId())
                                                || !dependent
                                                        .getHoldHistory()
                                                        .awaitedChanges()
                                                        .isEmpty()
                                                || dependent.getHoldHistory().retryCount() > 0));
    }

    /** Returns the required job of {@code change} that failed last, or else its first. */
    private @Nullable String findJob(PendingChange change) {
        List<String> names = queue
                .getLedger()
                .getJobs()
                .selectJobs(change.getSpec().targets())
                .stream()
                .map(RequiredJob::name)
                .toList();
        return change.getBuilds().stream()
                .filter(BuildFailure::hasFailedCommand)
                .map(Build::getSpec)
                .filter(build -> build.job() != null && names.contains(build.job()))
                .max(Comparator.comparingInt(BuildSpec::ordinal))
                .map(BuildSpec::job)
                .orElse(names.isEmpty() ? null : names.get(0));
    }
}
