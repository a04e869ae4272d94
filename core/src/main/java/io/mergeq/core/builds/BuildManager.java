package io.mergeq.core.builds;

import static io.mergeq.core.command.Rejection.Reason.DUPLICATE_BUILD;
import static io.mergeq.core.command.Rejection.Reason.INVALID_PATH;
import static io.mergeq.core.command.Rejection.Reason.NO_FREE_SLOT;
import static io.mergeq.core.command.Rejection.Reason.UNKNOWN_BUILD;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.event.AttributionEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildCompletion;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeList;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.JobStatus;
import io.mergeq.core.model.PassRecord;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildPath;
import io.mergeq.core.state.BuildSubject;
import io.mergeq.core.state.JobLedger;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import io.mergeq.core.state.Run;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Funds, cancels and finishes builds. */
@Internal
public final class BuildManager {
    private final QueueState state;
    private final RunManager runs;
    private final GroupManager groups;
    private final PassManager passes;
    private final TestQuarantineManager testQuarantines;

    /** {@code jobPassRecorder} receives the job and the start time of each run of a job that passes. */
    public BuildManager(QueueState state, ObjLongConsumer<String> jobPassRecorder) {
        this.state = state;
        this.runs = new RunManager(state, jobPassRecorder);
        this.groups = new GroupManager(state, this);
        this.passes = new PassManager(state, this);
        this.testQuarantines = new TestQuarantineManager(state, this);
    }

    public PassManager getPasses() {
        return passes;
    }

    public TestQuarantineManager getTestQuarantines() {
        return testQuarantines;
    }

    public GroupManager getGroups() {
        return groups;
    }

    public void fundBuild(Command.FundBuild command) throws CommandRejectedException {
        PendingChange head = state.requirePendingChange(command.head());
        if (command.kind() == BuildKind.MAINLINE_CHECK) {
            throw new CommandRejectedException(INVALID_PATH, "a check of the mainline has no head");
        }
        requireFreeSlot(head);
        requirePlannedChange(head);
        BuildPath path = BuildPath.resolveCommand(state, head, command);
        fundPath(
                new BuildSubject.Changes(List.of(head)),
                path,
                head.runningBuilds.stream().filter(path::matchesBuild).toList(),
                /* isGroup= */ false);
    }

    /** Funds a build of {@code path} on the workers that the ledger chooses. {@code samePathBuilds} are already running it. */
    void fundPath(BuildSubject.Changes subject, BuildPath path, List<Build> samePathBuilds, boolean isGroup)
            throws CommandRejectedException {
        PendingChange head = subject.members().get(subject.members().size() - 1);
        requireFreeSlot(head);
        requireAdditionalBuild(head, path.kind(), samePathBuilds);
        Set<String> avoidedWorkers = getAvoidedWorkers(head, samePathBuilds);
        JobLedger jobLedger = state.ledger.getJobs();
        List<RequiredJob> jobs = jobLedger.selectMemberJobs(subject.members());
        if (jobs.isEmpty()) {
            WorkerSession session = state.ledger.chooseSession(
                    avoidedWorkers, state.getRules().buildRules().spreadsBuilds(state.ledger));
            chargeBuild(subject, path, session, null, jobs, isGroup);
        } else if (JobLedger.admitsBuild(jobs, jobLedger::hasFreeSlot, jobLedger::isBlocked)) {
            RequiredJob first =
                    jobs.stream().filter(jobLedger::hasFreeSlot).findFirst().orElseThrow();
            chargeBuild(
                    subject,
                    path,
                    Objects.requireNonNull(jobLedger.chooseSession(first, avoidedWorkers)),
                    first.name(),
                    jobs,
                    isGroup);
        } else {
            throw new CommandRejectedException(NO_FREE_SLOT, "no free slot for a required job of " + head);
        }
    }

    private void requireFreeSlot(PendingChange head) throws CommandRejectedException {
        if (state.ledger.getFreeSlotCount() == 0) {
            throw new CommandRejectedException(NO_FREE_SLOT, "no free slot for a build of " + head);
        }
    }

    /** Funds a build that repeats a matching failure of {@code head}, unless one runs. {@code session} runs {@code job}. */
    public void fundConfirmation(PendingChange head, WorkerSession session, @Nullable String job) {
        fundPathOnSession(head, BuildPath.createConfirmation(head), session, job);
    }

    /** Funds a hedge of the running confirmation of {@code head}. {@code session} runs {@code job}. */
    public void hedgeConfirmation(PendingChange head, WorkerSession session, @Nullable String job)
            throws CommandRejectedException {
        if (head.hasDependencies()) {
            throw new CommandRejectedException(
                    INVALID_PATH, "the confirmation of " + head + " is a probe, which has no hedges");
        }
        BuildPath path = new BuildPath(BuildKind.HEDGE, List.of(), List.of());
        requireAdditionalBuild(
                head,
                BuildKind.HEDGE,
                head.runningBuilds.stream().filter(path::matchesBuild).toList());
        chargeBuildOnSession(head, path, session, job);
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
            chargeBuildOnSession(head, path, session, job);
        }
    }

    private void chargeBuildOnSession(PendingChange head, BuildPath path, WorkerSession session, @Nullable String job) {
        List<RequiredJob> jobs =
                state.ledger.getJobs().selectJobs(head.getSpec().targets());
        runs.deferWaitingJobs(
                chargeBuild(new BuildSubject.Changes(List.of(head)), path, session, job, jobs, /* isGroup= */ false));
    }

    public Build fundMainlineCheck(List<String> targets, WorkerSession session) {
        return fundMainlineCheck(targets, session, List.of());
    }

    /** Funds a check that consists of {@code jobs}, the first of which runs on {@code session}. */
    public Build fundMainlineCheck(List<String> targets, WorkerSession session, List<RequiredJob> jobs) {
        String firstJob = jobs.isEmpty() ? null : jobs.get(0).name();
        return chargeBuild(
                new BuildSubject.Mainline(targets),
                BuildPath.MAINLINE_CHECK,
                session,
                firstJob,
                jobs,
                /* isGroup= */ false);
    }

    /** Gives free slots to the waiting jobs of {@code build}. */
    public void startWaitingJobs(Build build) {
        runs.startWaitingJobs(build, () -> build.isCheck() ? Set.of() : getAvoidedWorkers(build.getHead(), List.of()));
    }

    public void preemptBuild(BuildId id) throws CommandRejectedException {
        Run run = state.ledger.getCluster().findRun(id);
        if (run != null && run.hasJob() && run.getLedger() == state.ledger) {
            runs.repeatRun(run);
            return;
        }
        Build build = state.ledger.findChargedBuild(id);
        if (build == null) {
            throw new CommandRejectedException(UNKNOWN_BUILD, "build " + id + " holds no slot");
        }
        if (build.hasJobs() && state.ledger.findSession(SessionId.PREVIOUS_EPOCH) != null) {
            // A new epoch cancels every build. This one has no slot of its own, so no closed session would end it.
            requestCancel(build, CancelReason.PREEMPTED);
            return;
        }

        if (build.isCheck() && !state.getRules().buildRules().preemptsChecks()) {
            throw new CommandRejectedException(INVALID_PATH, "build " + id + " checks the mainline");
        }
        for (PendingChange member : build.getMembers()) {
            requirePlannedChange(member);
        }
        if (state.ledger.isFundingPaused() && !build.isCheck()) {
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
            build.updateState(() -> build.recordCancelRequest(CancelReason.INVALIDATED));
        }
        if (head.findDeferredRejection() == null) {
            head.deferredFailure = null;
        }
        state.events.add(new AttributionEvent.FailuresDiscarded(
                head.getId(), failedBuilds.stream().map(Build::getId).toList()));
        passes.voidPasses(head, failedBuilds::contains);
    }

    /** Cancels the running builds of {@code head}, and discards the results of all its builds. */
    public void invalidateBuilds(PendingChange head) {
        head.deferredFailure = null;
        head.passRecord = PassRecord.EMPTY;
        groups.invalidateGroups(head);
        for (Build build : List.copyOf(head.runningBuilds)) {
            requestCancel(build, CancelReason.INVALIDATED);
        }
        head.getBuilds().forEach(build -> build.recordCancelRequest(CancelReason.INVALIDATED));
        List<Build> finishedBuilds = List.copyOf(head.conclusiveBuilds);
        head.conclusiveBuilds.clear();
        finishedBuilds.forEach(head::addBuild);
    }

    /** Cancels the unfinished {@code build}, and discards its result even if it was cancelling already. */
    public void invalidateUnfinishedBuild(Build build) {
        requestCancel(build, CancelReason.INVALIDATED);
        build.recordCancelRequest(CancelReason.INVALIDATED);
    }

    private Build chargeBuild(
            BuildSubject subject,
            BuildPath path,
            WorkerSession session,
            @Nullable String firstJob,
            List<RequiredJob> jobs,
            boolean isGroup) {

        List<PendingChange> members = subject.members();
        PendingChange head = members.isEmpty() ? null : members.get(members.size() - 1);
        BuildSpec spec = new BuildSpec(
                new BuildId(state.cluster.nextBuildId++),
                head == null ? ChangeId.MAINLINE : head.getId(),
                path.kind(),
                head == null ? 0 : head.fundedBuildCount,
                isGroup && path.kind() == BuildKind.PROBE
                        ? new ChangeList.Ids(path.included().stream()
                                .map(PendingChange::getId)
                                .toList())
                        : state.getRules().buildRules().createChangeList(path.included()),
                state.getRules().buildRules().createChangeList(path.omitted()),
                state.getFinalCount(FinalState.LANDED),
                session.id(),
                session.workerName(),
                state.getTimeMs(),
                state.mainline.commit,
                firstJob,
                isGroup
                        ? members.stream()
                                .map(member -> new BuildSpec.Member(member.getId(), member.fundedBuildCount))
                                .toList()
                        : List.of(),
                head == null || isGroup ? List.of() : passes.selectPasses(head, path));
        List<JobStatus> statuses =
                jobs.stream().map(job -> JobStatus.createWaiting(job.name())).toList();
        Build build = new Build(
                subject,
                state.graph.findSequences(spec.assumesLanded()),
                state.graph.findSequences(spec.assumesNotLanded()),
                new BuildRecord(spec, null, null, List.of(), null, statuses, List.of()));
        members.forEach(state.graph::recordFunding);
        if (isGroup) {
            state.groups.addGroup(build);
        } else if (head != null) {
            head.addBuild(build);
            state.graph.omissions.addBuild(build);
            passes.recordFunding(build, path);
        }
        state.ledger.addBuild(build);
        boolean listsTargets = build.isCheck() && state.getRules().buildRules().logsCheckTargets();
        state.events.add(new QueueEvent.BuildFunded(spec, listsTargets ? build.getTargets() : List.of()));
        runs.startRun(build, firstJob, session);
        return build;
    }

    /** Makes {@code build} and its runs cancelling if it is running. */
    public void requestCancel(Build build, CancelReason reason) {
        if (build.getRecord().state() != BuildState.RUNNING) {
            return;
        }
        build.updateState(() -> build.recordCancelRequest(reason));
        state.events.add(new QueueEvent.BuildCancelRequested(build.getSpec(), reason));
        runs.cancelRuns(build, reason);
        if (build.hasJobs() && !build.getRecord().awaitsJob()) {
            // Its remaining jobs were waiting, so no worker will report.
            finishBuild(build, BuildReport.of(BuildResult.CANCELLED), /* mayBeCausedByBuild= */ false);
            state.attribution.runningChecks.remove(build.getId());
        }
    }

    /** See {@link Command.ReportFailures}. */
    public void recordFailures(Run run, List<FailedTest> tests) {
        runs.recordFailures(run, tests);
    }

    /** If {@code run} is the running run of a job, lets that job wait for another slot. */
    public void repeatRun(Run run) {
        runs.repeatRun(run);
    }

    /**
     * Releases the slot of {@code run}.
     *
     * @param mayBeCausedByBuild false if the worker shut down, or was already silent at funding
     * @return the run's build if that has finished with it, or null
     */
    @Nullable
    public Build finishRun(Run run, BuildReport workerReport, boolean mayBeCausedByBuild) {
        Build build = run.findBuild();
        if (build != null && build.isCurrentRun(run)) {
            testQuarantines.checkReport(build, workerReport);
        }
        state.ledger.releaseSlot(run);
        if (build != null && workerReport.result() == BuildResult.PASSED) {
            build.removeReportedFailures(run.getSpec().job());
        }
        if (build != null && build.isCurrentRun(run)) {
            passes.recordReport(build, run.getSpec(), workerReport);
        }
        if (run.hasJob()) {
            run.recordCompletion(createCompletion(
                    workerReport,
                    run.getRecord().cancelReason(),
                    run.getSpec().startedAtMs(),
                    /* lacksJob= */ false,
                    mayBeCausedByBuild));
            build = runs.recordJobResult(run);
        }
        if (build != null) {
            finishBuild(build, workerReport, mayBeCausedByBuild);
        }
        return build;
    }

    private void finishBuild(Build build, BuildReport workerReport, boolean mayBeCausedByBuild) {
        BuildRecord record = build.getRecord();
        boolean lacksJob = record.jobs().stream().anyMatch(job -> job.result() != BuildResult.PASSED);
        BuildCompletion completion = createCompletion(
                workerReport, record.cancelReason(), record.spec().fundedAtMs(), lacksJob, mayBeCausedByBuild);
        build.updateState(() -> build.recordCompletion(completion));
        state.ledger.removeBuild(build);
        passes.recordCompletion(build);
        state.events.add(new QueueEvent.BuildFinished(build.getSpec(), completion.report()));
        if (build.isGroup()) {
            groups.recordResult(build, completion.report());
        }
    }

    /** A build or run that was cancelled without a request is lost. A result that must not count is a cancellation. */
    private BuildCompletion createCompletion(
            BuildReport workerReport,
            @Nullable CancelReason cancelReason,
            long startedAtMs,
            boolean lacksJob,
            boolean mayBeCausedByBuild) {
        boolean cancelledWithoutRequest = workerReport.result() == BuildResult.CANCELLED && cancelReason == null;
        BuildReport report = cancelledWithoutRequest ? workerReport.toLoss() : workerReport;
        if ((lacksJob && report.result() == BuildResult.PASSED)
                || (cancelReason == CancelReason.INVALIDATED && report.result().isConclusive())) {
            report = BuildReport.of(BuildResult.CANCELLED);
        }
        // A worker gives a build up for causes outside the change, such as a remote that is down.
        boolean attributable = mayBeCausedByBuild
                && !cancelledWithoutRequest
                && state.getRules().buildRules().isAttributableLoss(startedAtMs, state.lastConclusiveResultAtMs);
        if (report.result().isConclusive()) {
            state.lastConclusiveResultAtMs = state.getTimeMs();
        }
        return new BuildCompletion(report, state.getTimeMs(), attributable);
    }

    /** Marks the builds of {@code head} that assumed the opposite outcome of {@code dependency}, and cancels them. */
    public void refuteBuilds(PendingChange head, PendingChange dependency, boolean landed) {
        refuteBuilds(head, dependency, landed, build -> true);
    }

    /** Like {@link #refuteBuilds(PendingChange, PendingChange, boolean)}, for the builds that {@code filter} selects. */
    public void refuteBuilds(PendingChange head, PendingChange dependency, boolean landed, Predicate<Build> filter) {
        state.graph.countSteps(1);
        // Most builds of a head are contradicted on the same targets, and share one list of them.
        List<String> previousTargets = null;
        List<String> contradictedTargets = List.of();
        for (Build build : head.getBuilds()) {
            if (build.includesDependency(dependency) != landed
                    && filter.test(build)
                    && build.getRecord().cancelReason() != CancelReason.INVALIDATED) {
                if (!build.getRecord().contradictedTargets().equals(previousTargets)) {
                    previousTargets = build.getRecord().contradictedTargets();
                    contradictedTargets = build.computeContradictedTargets(dependency);
                }
                build.recordContradiction(contradictedTargets);
                if (!landed) {
                    passes.recordAbsentChange(build);
                }
                if (build.getKind() != BuildKind.PROBE
                        || (!landed && state.getRules().buildRules().refutesProbes())) {
                    requestCancel(build, CancelReason.REFUTED);
                }
            }
        }
    }

    /** Rejects a build of {@code kind} that may not join {@code builds}, which are running its path. */
    private void requireAdditionalBuild(PendingChange head, BuildKind kind, List<Build> builds)
            throws CommandRejectedException {
        List<Build> sameKindBuilds =
                builds.stream().filter(build -> build.getKind() == kind).toList();
        if (sameKindBuilds.size() >= (kind == BuildKind.HEDGE ? state.getMaxHedgeCount() : 1)) {
            throw new CommandRejectedException(
                    DUPLICATE_BUILD, "build " + sameKindBuilds.get(0).getId() + " already runs this path of " + head);
        }
        if (kind == BuildKind.HEDGE && builds.isEmpty()) {
            throw new CommandRejectedException(INVALID_PATH, "hedged path of " + head + " is not running");
        }
    }

    static void requirePlannedChange(PendingChange head) throws CommandRejectedException {
        if (head.isFailureDeferred()) {
            throw new CommandRejectedException(INVALID_PATH, "the failure of change " + head + " is being confirmed");
        }
    }

    /** Returns the workers that run the same path, or on which a build of {@code head} was lost or has failed. */
    private Set<String> getAvoidedWorkers(PendingChange head, List<Build> samePathBuilds) {
        Set<String> workerNames = new HashSet<>();
        samePathBuilds.forEach(build -> workerNames.add(build.getSpec().workerName()));
        state.getRules().buildRules().addAvoidedWorkers(state.ledger, head, workerNames);
        return workerNames;
    }
}
