package io.mergeq.core.ledger;

import static io.mergeq.core.command.Rejection.Reason.DUPLICATE_BUILD;
import static io.mergeq.core.command.Rejection.Reason.INVALID_PATH;
import static io.mergeq.core.command.Rejection.Reason.NO_FREE_SLOT;
import static io.mergeq.core.command.Rejection.Reason.UNKNOWN_BUILD;

import io.mergeq.core.Internal;
import io.mergeq.core.QueueState;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.attribution.BuildFailure;
import io.mergeq.core.attribution.LostBuilds;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.event.AttributionEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeList;
import io.mergeq.core.queue.FinalState;
import io.mergeq.core.queue.PendingChange;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Funds, cancels and finishes builds. */
@Internal
public final class BuildManager {
    private final QueueState state;
    private final JobManager runs;

    public BuildManager(QueueState state) {
        this.state = state;
        this.runs = new JobManager(state);
    }

    public void fundBuild(Command.FundBuild command) throws CommandRejectedException {
        PendingChange head = state.requirePendingChange(command.head());
        if (command.kind() == BuildKind.MAINLINE_CHECK) {
            throw new CommandRejectedException(INVALID_PATH, "a check of the mainline has no head");
        }
        if (state.ledger.getFreeSlotCount() == 0) {
            throw new CommandRejectedException(NO_FREE_SLOT, "no free slot for a build of " + head);
        }
        requirePlannedChange(head);
        BuildPath path = BuildPath.resolveCommand(state, head, command);
        Set<String> avoidedWorkers = getAvoidedWorkers(head, findSamePathBuilds(head, path));
        JobLedger jobLedger = state.ledger.getJobs();
        List<RequiredJob> jobs = jobLedger.selectJobs(head.getSpec().targets());
        if (jobs.isEmpty()) {
            chargeBuild(head, path, state.ledger.chooseSession(avoidedWorkers), null, jobs);
        } else if (JobLedger.admitsBuild(jobs, jobLedger::hasFreeSlot, jobLedger::isBlocked)) {
            RequiredJob first =
                    jobs.stream().filter(jobLedger::hasFreeSlot).findFirst().orElseThrow();
            chargeBuild(
                    head,
                    path,
                    Objects.requireNonNull(jobLedger.chooseSession(first, avoidedWorkers)),
                    first.name(),
                    jobs);
        } else {
            throw new CommandRejectedException(NO_FREE_SLOT, "no free slot for a required job of " + head);
        }
    }

    /** Funds a build that repeats a matching failure of {@code head}, unless one runs. {@code session} runs {@code job}. */
    public void fundConfirmation(PendingChange head, WorkerSession session, @Nullable String job) {
        fundPathOnSession(head, BuildPath.createConfirmation(head), session, job);
    }

    /** Like {@link #fundConfirmation}, for the path that includes no dependencies but {@code prerequisites}. */
    public void fundTrial(PendingChange head, List<ChangeId> prerequisites, WorkerSession session, @Nullable String job)
            throws CommandRejectedException {
        requirePlannedChange(head);
        List<ChangeId> omittedIds = head.getDependencies().stream()
                .map(PendingChange::getId)
                .filter(id -> !prerequisites.contains(id))
                .toList();
        Command.FundBuild command = new Command.FundBuild(head.getId(), BuildKind.SPECULATIVE, omittedIds);
        fundPathOnSession(head, BuildPath.resolveCommand(state, head, command), session, job);
    }

    private void fundPathOnSession(PendingChange head, BuildPath path, WorkerSession session, @Nullable String job) {
        if (head.runningBuilds.stream().noneMatch(path::matchesBuild)) {
            List<RequiredJob> jobs =
                    state.ledger.getJobs().selectJobs(head.getSpec().targets());
            runs.deferWaitingJobs(chargeBuild(head, path, session, job, jobs));
        }
    }

    public Build fundMainlineCheck(List<String> targets, WorkerSession session) {
        return fundMainlineCheck(targets, session, List.of());
    }

    /** Funds a check that consists of {@code jobs}, the first of which runs on {@code session}. */
    public Build fundMainlineCheck(List<String> targets, WorkerSession session, List<RequiredJob> jobs) {
        String firstJob = jobs.isEmpty() ? null : jobs.get(0).name();
        return chargeBuild(
                PendingChange.createMainlineHead(targets), BuildPath.MAINLINE_CHECK, session, firstJob, jobs);
    }

    /** Must end each transition, so that a waiting job gets a free slot before any new build. */
    public void startWaitingJobs() {
        runs.startWaitingJobs(build -> getAvoidedWorkers(build.getHead(), List.of()));
    }

    public void preemptBuild(BuildId id) throws CommandRejectedException {
        Build build = requireChargedBuild(id);
        if (build.isJobRun()) {
            runs.repeatRun(build);
            return;
        }
        if (build.hasJobs() && state.ledger.findSession(SessionId.PREVIOUS_EPOCH) != null) {
            // A new epoch cancels every build. This one has no slot of its own, so no closed session would end it.
            requestCancel(build, CancelReason.PREEMPTED);
            return;
        }
        boolean isCheck = build.getKind() == BuildKind.MAINLINE_CHECK;
        if (isCheck && state.rulesVersion < RulesVersion.V3) {
            throw new CommandRejectedException(INVALID_PATH, "build " + id + " checks the mainline");
        }
        requirePlannedChange(build.getHead());
        if (state.ledger.isFundingPaused() && !isCheck) {
            throw new CommandRejectedException(NO_FREE_SLOT, "no build can replace build " + id + " during an outage");
        }
        requestCancel(build, CancelReason.PREEMPTED);
    }

    /** Makes the finished {@code failedBuilds} of {@code head} count for nothing. */
    public void discardFailures(PendingChange head, List<Build> failedBuilds) {
        if (failedBuilds.isEmpty()) {
            return;
        }
        for (Build build : failedBuilds) {
            head.removeBuild(build);
            build.recordCancelRequest(CancelReason.INVALIDATED);
            head.addBuild(build);
        }
        head.deferredFailure = null;
        state.events.add(new AttributionEvent.FailuresDiscarded(
                head.getId(), failedBuilds.stream().map(Build::getId).toList()));
    }

    /** Cancels the running builds of {@code head}, and discards the results of all its builds. */
    public void invalidateBuilds(PendingChange head) {
        head.deferredFailure = null;
        for (Build build : List.copyOf(head.runningBuilds)) {
            requestCancel(build, CancelReason.INVALIDATED);
        }
        head.getBuilds().forEach(build -> build.recordCancelRequest(CancelReason.INVALIDATED));
        List<Build> finishedBuilds = List.copyOf(head.conclusiveBuilds);
        head.conclusiveBuilds.clear();
        finishedBuilds.forEach(head::addBuild);
    }

    /** Cancels the unfinished {@code check}, and discards its result even if it was cancelling already. */
    public void invalidateCheck(Build check) {
        requestCancel(check, CancelReason.INVALIDATED);
        check.recordCancelRequest(CancelReason.INVALIDATED);
    }

    private Build chargeBuild(
            PendingChange head,
            BuildPath path,
            WorkerSession session,
            @Nullable String firstJob,
            List<RequiredJob> jobs) {

        BuildSpec spec = new BuildSpec(
                new BuildId(state.nextBuildId++),
                head.getId(),
                path.kind(),
                head.fundedBuildCount++,
                createChangeList(path.included()),
                createChangeList(path.omitted()),
                state.getFinalCount(FinalState.LANDED),
                session.id(),
                session.workerName(),
                state.timeMs,
                state.mainline.commit,
                firstJob,
                null);
        List<JobStatus> statuses =
                jobs.stream().map(job -> JobStatus.createWaiting(job.name())).toList();
        Build build = new Build(
                head,
                state.graph.findSequences(spec.assumesLanded()),
                state.graph.findSequences(spec.assumesNotLanded()),
                new BuildRecord(spec, null, null, List.of(), null, statuses));
        head.addBuild(build);
        state.graph.omissions.addBuild(build);
        state.ledger.chargeSlot(build);
        boolean listsTargets = path.kind() == BuildKind.MAINLINE_CHECK && state.rulesVersion >= RulesVersion.V2;
        state.events.add(
                new QueueEvent.BuildFunded(spec, listsTargets ? head.getSpec().targets() : List.of()));
        if (firstJob != null) {
            runs.startRun(build, firstJob, session);
        }
        return build;
    }

    private ChangeList createChangeList(List<PendingChange> changes) {
        return state.rulesVersion >= RulesVersion.V2
                ? ChangeList.ofSequences(
                        changes.stream().mapToLong(PendingChange::getSequence).toArray())
                : new ChangeList.Ids(changes.stream().map(PendingChange::getId).toList());
    }

    Build requireChargedBuild(BuildId id) throws CommandRejectedException {
        Build build = state.ledger.findChargedBuild(id);
        if (build == null) {
            throw new CommandRejectedException(UNKNOWN_BUILD, "build " + id + " holds no slot");
        }
        return build;
    }

    /** Makes {@code build} cancelling if it is running. For the run of a job, it cancels the whole build. */
    public void requestCancel(Build build, CancelReason reason) {
        if (build.getRecord().state() != BuildState.RUNNING) {
            return;
        }
        if (build.isJobRun()) {
            requestCancel(Objects.requireNonNull(runs.findAwaitingBuild(build)), reason);
            return;
        }
        build.getHead().removeBuild(build);
        build.recordCancelRequest(reason);
        state.ledger.recordCancelRequest(build);
        build.getHead().addBuild(build);
        state.events.add(new QueueEvent.BuildCancelRequested(build.getSpec(), reason));
        runs.cancelRuns(build, reason);
        if (build.hasJobs() && !build.getRecord().awaitsJob()) {
            // Its remaining jobs were waiting, so no worker will report.
            finishBuild(build, BuildReport.of(BuildResult.CANCELLED), /* mayBeCausedByBuild= */ false);
            state.attribution.runningChecks.remove(build.getId());
        }
    }

    /** Lets the jobs that run on {@code session} and match {@code filter} wait for another slot. */
    void repeatRuns(SessionId session, Predicate<Build> filter) {
        state.ledger.getSessionBuilds(session).stream()
                .filter(Build::isJobRun)
                .filter(filter)
                .forEach(runs::repeatRun);
    }

    /**
     * Releases the slot of {@code build}. A build that was cancelled without a request is recorded as lost.
     *
     * @param mayBeCausedByBuild false if the worker shut down, or was already silent at funding
     * @return {@code build}, or for the run of a job its build if that has finished with it, or null
     */
    @Nullable
    Build finishBuild(Build build, BuildReport workerReport, boolean mayBeCausedByBuild) {
        boolean cancelledWithoutRequest = workerReport.result() == BuildResult.CANCELLED
                && build.getRecord().state() == BuildState.RUNNING;
        BuildReport report = cancelledWithoutRequest
                ? new BuildReport(BuildResult.LOST, List.of(), workerReport.message())
                : workerReport;
        boolean lacksJob = report.result() == BuildResult.PASSED
                && build.getRecord().jobs().stream().anyMatch(job -> job.result() != BuildResult.PASSED);
        if (lacksJob
                || (build.getRecord().cancelReason() == CancelReason.INVALIDATED
                        && report.result().isConclusive())) {
            report = BuildReport.of(BuildResult.CANCELLED);
        }
        // A worker gives a build up for causes outside the change, such as a remote that is down.
        boolean attributable = mayBeCausedByBuild
                && !cancelledWithoutRequest
                && (state.rulesVersion >= RulesVersion.V4
                        || state.lastConclusiveResultAtMs > build.getSpec().fundedAtMs());
        if (report.result().isConclusive()) {
            state.lastConclusiveResultAtMs = state.timeMs;
        }
        BuildCompletion completion = new BuildCompletion(report, state.timeMs, attributable);
        if (build.isJobRun()) {
            build.recordCompletion(completion);
            state.ledger.releaseSlot(build);
            Build decided = runs.recordResult(build);
            return decided == null ? null : finishBuild(decided, workerReport, mayBeCausedByBuild);
        }
        build.getHead().removeBuild(build);
        build.recordCompletion(completion);
        build.getHead().addBuild(build);
        state.ledger.releaseSlot(build);
        state.events.add(new QueueEvent.BuildFinished(build.getSpec(), report));
        return build;
    }

    /** Marks the builds of {@code head} that assumed the opposite outcome of {@code dependency}, and cancels them. */
    public void refuteBuilds(PendingChange head, PendingChange dependency, boolean landed) {
        refuteBuilds(head, dependency, landed, build -> true);
    }

    /** Like {@link #refuteBuilds(PendingChange, PendingChange, boolean)}, for the builds that {@code filter} selects. */
    public void refuteBuilds(PendingChange head, PendingChange dependency, boolean landed, Predicate<Build> filter) {
        List<String> sharedTargets = null;
        for (Build build : head.getBuilds()) {
            if (build.includesDependency(dependency) != landed
                    && filter.test(build)
                    && build.getRecord().cancelReason() != CancelReason.INVALIDATED) {
                if (sharedTargets == null) {
                    sharedTargets = head.getSpec().getSharedTargets(dependency.getSpec());
                }
                build.recordContradiction(sharedTargets);
                if (build.getKind() != BuildKind.PROBE || (!landed && state.rulesVersion >= RulesVersion.V2)) {
                    requestCancel(build, CancelReason.REFUTED);
                }
            }
        }
    }

    /** Returns the running builds of {@code path}, and rejects a build that may not join them. */
    private List<Build> findSamePathBuilds(PendingChange head, BuildPath path) throws CommandRejectedException {
        BuildKind kind = path.kind();
        List<Build> builds =
                head.runningBuilds.stream().filter(path::matchesBuild).toList();
        List<Build> sameKindBuilds =
                builds.stream().filter(build -> build.getKind() == kind).toList();
        if (sameKindBuilds.size() >= (kind == BuildKind.HEDGE ? state.getMaxHedgeCount() : 1)) {
            throw new CommandRejectedException(
                    DUPLICATE_BUILD, "build " + sameKindBuilds.get(0).getId() + " already runs this path of " + head);
        }
        if (kind == BuildKind.HEDGE && builds.isEmpty()) {
            throw new CommandRejectedException(INVALID_PATH, "hedged path of " + head + " is not running");
        }
        return builds;
    }

    private static void requirePlannedChange(PendingChange head) throws CommandRejectedException {
        if (head.isFailureDeferred()) {
            throw new CommandRejectedException(INVALID_PATH, "the failure of change " + head + " is being confirmed");
        }
    }

    /** Returns the workers that run the same path, or on which a build of {@code head} was lost or has failed. */
    private Set<String> getAvoidedWorkers(PendingChange head, List<Build> samePathBuilds) {
        Set<String> workerNames = new HashSet<>();
        samePathBuilds.forEach(build -> workerNames.add(build.getSpec().workerName()));
        if (state.rulesVersion >= RulesVersion.V4) {
            addLatestFailingWorkers(head, workerNames);
            return workerNames;
        }
        workerNames.addAll(getLosingWorkers(head));
        for (Build build : head.conclusiveBuilds) {
            if (state.rulesVersion >= RulesVersion.V2 && BuildFailure.hasFailedCommand(build)) {
                workerNames.add(build.getSpec().workerName());
            }
        }
        return workerNames;
    }

    /** Leaves out the worker whose failure or loss is the oldest if no other remains, so that repeated builds visit every worker. */
    private void addLatestFailingWorkers(PendingChange head, Set<String> workerNames) {
        List<BuildSpec> failures = head.getBuilds().stream()
                .filter(build -> build.getRecord().result() == BuildResult.LOST || BuildFailure.hasFailedCommand(build))
                .map(Build::getSpec)
                .sorted(Comparator.comparingLong(build -> -build.id().value()))
                .toList();
        for (BuildSpec failure : failures) {
            if (workerNames.add(failure.workerName())
                    && !state.ledger.hasActiveWorker(failure.job(), name -> !workerNames.contains(name))) {
                workerNames.remove(failure.workerName());
            }
        }
    }

    /** Once every worker of a job has lost a build of {@code head}, omits those that the limit on losses still needs. */
    private Set<String> getLosingWorkers(PendingChange head) {
        Set<String> losingWorkers = new HashSet<>();
        Set<String> countedWorkers = new HashSet<>();
        String latestJob = null;
        for (Build build : head.inconclusiveBuilds) {
            if (build.getRecord().result() == BuildResult.LOST) {
                losingWorkers.add(build.getSpec().workerName());
                latestJob = build.getSpec().job();
            }
            if (LostBuilds.isAttributable(build)) {
                countedWorkers.add(build.getSpec().workerName());
            }
        }
        return state.rulesVersion < RulesVersion.V3
                        || countedWorkers.isEmpty()
                        || state.ledger.hasActiveWorker(latestJob, name -> !losingWorkers.contains(name))
                ? losingWorkers
                : countedWorkers;
    }
}
