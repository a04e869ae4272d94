package io.mergeq.planner.attribution;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.AttributionCheck.Purpose;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.VerdictRules;
import io.mergeq.planner.verdict.FailureAssessor;
import io.mergeq.planner.verdict.Failures;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Funds a check on a worker that repeats a change's failure. That repetition counts only after the worker has passed a build of the
 * same queue. A worker with several builds of the queue passes one meanwhile, but not one with a single slot, or whose other slots
 * serve other queues. No check is needed while further failures can complete a quorum of workers. See journal/where-the-time-goes.md and journal/trust-across-queues.md.
 */
final class RepetitionChecks implements Monitor {
    /** These checks take at most one slot in this many, and so none of a small budget. */
    private static final int SLOTS_PER_CHECK = 16;

    private final QueueView queue;
    private final CheckSizeLimit sizeLimit;
    private final WorkerMonitor workers;
    private final FailureAssessor assessor;

    /** The changes that may need a check, because of a new failure or a new build after one. */
    private final Set<ChangeId> candidateIds = new LinkedHashSet<>();

    RepetitionChecks(QueueView queue, CheckSizeLimit sizeLimit, WorkerMonitor workers, FailureAssessor assessor) {
        this.queue = queue;
        this.sizeLimit = sizeLimit;
        this.workers = workers;
        this.assessor = assessor;
    }

    @Override
    public void observeFunding(Build build) {
        if (!build.isCheck() && !build.getHead().getConclusiveBuilds().isEmpty()) {
            candidateIds.add(build.getSpec().head());
        }
    }

    @Override
    public void observeResult(Build build, @Nullable BuildFailure failure) {
        if (failure != null && !build.isCheck()) {
            candidateIds.add(build.getSpec().head());
        }
    }

    @Override
    public void proposeCommands(Round round) {
        candidateIds.removeIf(id -> !awaitsSlot(round, queue.findPendingChange(id)));
    }

    /** Returns whether {@code check} runs on a worker that repeats a failure of its pending trigger. */
    boolean isAwaited(AttributionCheck check) {
        PendingChange change = queue.findPendingChange(check.trigger());
        BuildFailure first = change == null || check.purpose() != Purpose.BASELINE ? null : findFirstFailure(change);
        return first != null
                && getLimit() > 0
                && streamRepetitions(first)
                        .anyMatch(build -> build.getSpec().workerName().equals(check.workerName()));
    }

    /** Proposes the check that {@code change} needs, if any, and returns whether it found no slot for it. */
    private boolean awaitsSlot(Round round, @Nullable PendingChange change) {
        BuildFailure first = change == null || getLimit() == 0 ? null : findFirstFailure(change);
        if (first == null || assessor.expectsQuorum() || !needsCheck(first) || countRunningChecks() >= getLimit()) {
            return false;
        }
        Set<String> workerNames = streamRepetitions(first)
                .flatMap(build -> Stream.ofNullable(
                        queue.getLedger().findSession(build.getSpec().session())))
                .filter(session -> acceptsCheck(session, first.getJob()))
                .map(WorkerSession::workerName)
                .collect(Collectors.toSet());
        if (workerNames.isEmpty()) {
            return false;
        }
        SessionId session = round.reserveSlot(first.getJob(), List.of(workerNames::contains));
        if (session != null) {
            round.commands.add(new AttributionCommand.FundCheck(
                    Purpose.BASELINE,
                    first.getTargets(),
                    first.build().getSpec().head(),
                    session,
                    first.getJob()));
        }
        return session == null;
    }

    /** A worker with one slot would keep the check waiting for a whole build. */
    private boolean acceptsCheck(WorkerSession session, @Nullable String job) {
        return !session.id().isJobSession()
                && queue.getLedger().acceptsJob(session, job)
                && !workers.hasFailedCheck(WorkerSession.createWorkerKey(session.workerName(), job))
                && (session.slotCount() > 1 || queue.getLedger().getCluster().countFreeSlots(session) > 0);
    }

    private boolean needsCheck(BuildFailure first) {
        PendingChange change = first.build().getHead();
        return VerdictRules.findEligiblePass(change) == null
                && first.getTargets().size() <= sizeLimit.getTargetCount()
                && !queue.getAttribution().hasMainlineFaultOn(first.getTargets())
                && streamRepetitions(first).noneMatch(build -> mayPassAfter(build, first));
    }

    /** Returns whether the worker of {@code repetition} has passed or still runs another build that was funded after {@code first}. */
    private boolean mayPassAfter(Build repetition, BuildFailure first) {
        BuildSpec spec = repetition.getSpec();
        if (queue.getAttribution()
                .hasPassedSince(WorkerSession.createWorkerKey(spec.workerName(), first.getJob()), first.getId())) {
            return true;
        }
        WorkerSession session = queue.getLedger().findSession(spec.session());
        boolean hasSeveralSlots = session != null && session.slotCount() > 1;
        // The one next build of a worker with one slot is cancelled or fails in half of the cases.
        return queue.getLedger().getCluster().getSessionRuns(spec.session()).stream()
                .flatMap(run -> Stream.ofNullable(
                        queue.getLedger().findChargedBuild(run.getSpec().build())))
                .anyMatch(other -> other.getId().isAfter(first.getId())
                        && other.getRecord().state() == BuildState.RUNNING
                        && (other.isCheck()
                                || (hasSeveralSlots && !other.getSpec().head().equals(spec.head()))));
    }

    private static @Nullable BuildFailure findFirstFailure(PendingChange change) {
        return Failures.listFailures(change).stream()
                .filter(failure -> BuildFailure.hasFailedCommand(failure.build()))
                .findFirst()
                .orElse(null);
    }

    /** Returns the change's failed and running builds on other workers than that of {@code first}. */
    private static Stream<Build> streamRepetitions(BuildFailure first) {
        PendingChange change = first.build().getHead();
        return Stream.concat(
                        Failures.listFailures(change).stream().map(BuildFailure::build),
                        change.getRunningBuilds().stream())
                .filter(build -> !build.getSpec().workerName().equals(first.getWorkerName()));
    }

    private long countRunningChecks() {
        return queue.getAttribution().getRunningChecks().stream()
                .filter(this::isAwaited)
                .count();
    }

    private int getLimit() {
        return queue.getLedger().getBudget() / SLOTS_PER_CHECK;
    }
}
