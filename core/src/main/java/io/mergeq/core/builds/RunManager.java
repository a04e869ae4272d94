package io.mergeq.core.builds;

import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.JobStatus;
import io.mergeq.core.model.ReportedFailure;
import io.mergeq.core.model.RunRecord;
import io.mergeq.core.model.RunSpec;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.JobLedger;
import io.mergeq.core.state.QueueState;
import io.mergeq.core.state.Run;
import io.mergeq.core.state.SlotLedger;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Starts and stops the {@link Run}s of one queue's builds. Only the runs of required jobs have events of their own. */
final class RunManager {
    private final QueueState state;
    private final SlotLedger ledger;
    private final ObjLongConsumer<String> jobPassRecorder;

    RunManager(QueueState state, ObjLongConsumer<String> jobPassRecorder) {
        this.jobPassRecorder = jobPassRecorder;
        this.state = state;
        this.ledger = state.ledger;
    }

    /** Gives free slots to the waiting jobs of {@code build}. */
    void startWaitingJobs(Build build, Supplier<Set<String>> avoidedWorkers) {
        JobLedger jobs = ledger.getJobs();
        for (JobStatus status : build.getRecord().jobs()) {
            if (status.isWaiting() && ledger.countUnusedBudget() > 0) {
                WorkerSession session =
                        jobs.chooseSession(Objects.requireNonNull(jobs.findJob(status.name())), avoidedWorkers.get());
                if (session != null) {
                    startRun(build, status.name(), session);
                }
            }
        }
    }

    /** Starts {@code job} of {@code build}, or with null the worker's own command. */
    void startRun(Build build, @Nullable String job, WorkerSession session) {
        RunSpec spec = new RunSpec(
                job == null ? build.getId() : new BuildId(state.cluster.nextBuildId++),
                build.getId(),
                build.getSpec().head(),
                build.getKind(),
                job,
                session.id(),
                session.workerName(),
                state.getTimeMs());
        Run run = ledger.chargeSlot(new RunRecord(spec, null, null, null));
        if (run.hasJob()) {
            setStatus(build, JobStatus.of(run.getRecord()));
            state.events.add(new QueueEvent.JobUpdated(run.getRecord()));
        }
    }

    /** Lets the running job of {@code build} finish before the others start, so that none of them can cancel it. */
    void deferWaitingJobs(Build build) {
        build.getRecord().jobs().stream()
                .filter(JobStatus::isWaiting)
                .forEach(job -> setStatus(build, JobStatus.createDeferred(job.name())));
    }

    /** Requests that the runs of {@code build} stop, in the order of its jobs. */
    void cancelRuns(Build build, CancelReason reason) {
        if (!build.hasJobs()) {
            cancelRun(build.runs.get(0), reason);
        }
        for (JobStatus status : build.getRecord().jobs()) {
            if (status.isRunning()) {
                cancelRun(
                        Objects.requireNonNull(ledger.getCluster().findRun(Objects.requireNonNull(status.run()))),
                        reason);
            }
        }
        ledger.getJobs().updateBuild(build);
    }

    /** Stops {@code run} if it is the running run of a job, ignores its result, and lets that job wait for another slot. */
    void repeatRun(Run run) {
        String job = run.getSpec().job();
        if (job != null && run.isRunning()) {
            setStatus(Objects.requireNonNull(run.findBuild()), JobStatus.createWaiting(job));
            cancelRun(run, CancelReason.PREEMPTED);
        }
    }

    /**
     * Records the result of the finished {@code run} of a job. Returns its build if that result is the build's: a failure, a loss, or
     * the last result of a build that is cancelling or whose jobs have all passed.
     */
    @Nullable
    Build recordJobResult(Run run) {
        state.events.add(new QueueEvent.JobUpdated(run.getRecord()));
        BuildResult result = run.getRecord().result();
        if (result == BuildResult.PASSED) {
            state.attribution.recordWorkerPass(
                    run.getSpec().getWorkerKey(), run.getSpec().build());
            jobPassRecorder.accept(
                    Objects.requireNonNull(run.getSpec().job()), run.getSpec().startedAtMs());
        }
        Build build = run.findBuild();
        if (build == null || !build.isCurrentRun(run)) {
            return null;
        }
        setStatus(build, JobStatus.of(run.getRecord()));
        build.getRecord().jobs().stream()
                .filter(JobStatus::deferred)
                .forEach(job -> setStatus(build, JobStatus.createWaiting(job.name())));
        if (result == BuildResult.FAILED || result == BuildResult.LOST) {
            cancelRuns(build, CancelReason.OTHER_JOB_FAILED);
        } else if (build.getRecord().awaitsJob()) {
            return null;
        }
        build.recordExecutor(run.getRecord());
        return build;
    }

    /** Adds the new ones of {@code tests} to the build of {@code run}, with one event for each of their targets. */
    void recordFailures(Run run, List<FailedTest> tests) {
        Build build = run.findBuild();
        if (build == null || !run.isRunning()) {
            return;
        }
        Map<String, List<String>> namesByTarget = new LinkedHashMap<>();
        for (FailedTest test : tests) {
            if (build.addReportedFailure(new ReportedFailure(test, run.getSpec().job(), state.getTimeMs()))) {
                List<String> names = namesByTarget.computeIfAbsent(test.target(), target -> new ArrayList<>());
                if (!test.name().isEmpty()) {
                    names.add(test.name());
                }
            }
        }
        namesByTarget.forEach(
                (target, names) -> state.events.add(new QueueEvent.TargetFailed(build.getSpec(), target, names)));
    }

    private void cancelRun(Run run, CancelReason reason) {
        if (run.isRunning()) {
            ledger.getCluster().cancelRun(run, reason);
            if (run.hasJob()) {
                state.events.add(new QueueEvent.JobUpdated(run.getRecord()));
            }
        }
    }

    private void setStatus(Build build, JobStatus status) {
        build.recordJobStatus(status);
        ledger.getJobs().updateBuild(build);
    }
}
