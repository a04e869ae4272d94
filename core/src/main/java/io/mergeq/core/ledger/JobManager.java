package io.mergeq.core.ledger;

import io.mergeq.core.QueueState;
import io.mergeq.core.event.QueueEvent;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Starts and stops the runs of required jobs. A build with jobs holds no slot itself. Each of its jobs has a <i>run</i>: a
 * {@link Build} with its own id and slot, which workers treat like any build, but which no change lists and no planner sees.
 */
final class JobManager {
    private final QueueState state;
    private final SlotLedger ledger;

    JobManager(QueueState state) {
        this.state = state;
        this.ledger = state.ledger;
    }

    /** Gives the free slots to the waiting jobs, those of the oldest build first. */
    void startWaitingJobs(Function<Build, Set<String>> avoidedWorkers) {
        JobLedger jobs = ledger.getJobs();
        for (Build build : jobs.listWaitingBuilds()) {
            for (JobStatus status : build.getRecord().jobs()) {
                if (status.isWaiting() && ledger.countUnusedBudget() > 0) {
                    WorkerSession session = jobs.chooseSession(
                            Objects.requireNonNull(jobs.findJob(status.name())), avoidedWorkers.apply(build));
                    if (session != null) {
                        startRun(build, status.name(), session);
                    }
                }
            }
        }
    }

    void startRun(Build build, String job, WorkerSession session) {
        BuildSpec spec = build.getSpec().createRun(new BuildId(state.nextBuildId++), job, session, state.timeMs);
        Build run = Build.createJobRun(new BuildRecord(spec, null, null, List.of()));
        ledger.chargeSlot(run);
        setStatus(build, JobStatus.of(run.getRecord()));
        state.events.add(new QueueEvent.JobUpdated(run.getRecord()));
    }

    /** Lets the running job of {@code build} finish before the others start, so that none of them can cancel it. */
    void deferWaitingJobs(Build build) {
        build.getRecord().jobs().stream()
                .filter(JobStatus::isWaiting)
                .forEach(job -> setStatus(build, JobStatus.createDeferred(job.name())));
    }

    /** Requests that the running jobs of {@code build} stop. */
    void cancelRuns(Build build, CancelReason reason) {
        for (JobStatus status : build.getRecord().jobs()) {
            if (status.isRunning()) {
                cancelRun(
                        Objects.requireNonNull(ledger.findChargedBuild(Objects.requireNonNull(status.run()))), reason);
            }
        }
    }

    /** Stops {@code run} if it is running, ignores its result, and lets its job wait for another slot. */
    void repeatRun(Build run) {
        if (run.getRecord().state() == BuildState.RUNNING) {
            setStatus(
                    Objects.requireNonNull(findAwaitingBuild(run)),
                    JobStatus.createWaiting(Objects.requireNonNull(run.getSpec().job())));
            cancelRun(run, CancelReason.PREEMPTED);
        }
    }

    /**
     * Records the result of the finished {@code run}. Returns its build if that result is the build's: a failure, a loss, or the
     * last result of a build that is cancelling or whose jobs have all passed.
     */
    @Nullable
    Build recordResult(Build run) {
        state.events.add(new QueueEvent.JobUpdated(run.getRecord()));
        BuildResult result = run.getRecord().result();
        if (result == BuildResult.PASSED) {
            state.attribution.recordWorkerPass(
                    run.getSpec().getWorkerKey(),
                    Objects.requireNonNull(run.getSpec().parent()));
            state.attribution.recordJobPass(
                    Objects.requireNonNull(run.getSpec().job()), run.getSpec().fundedAtMs());
        }
        Build build = findAwaitingBuild(run);
        if (build == null) {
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
        build.recordDecidingRun(run.getRecord());
        return build;
    }

    /** Returns the unfinished build that waits for the result of {@code run}. A running run always has one. */
    @Nullable
    Build findAwaitingBuild(Build run) {
        Build build =
                ledger.findChargedBuild(Objects.requireNonNull(run.getSpec().parent()));
        return build != null
                        && build.getRecord().jobs().stream()
                                .anyMatch(job -> run.getId().equals(job.run()))
                ? build
                : null;
    }

    private void cancelRun(Build run, CancelReason reason) {
        if (run.getRecord().state() == BuildState.RUNNING) {
            run.recordCancelRequest(reason);
            ledger.recordCancelRequest(run);
            state.events.add(new QueueEvent.JobUpdated(run.getRecord()));
        }
    }

    private void setStatus(Build build, JobStatus status) {
        build.recordJobStatus(status);
        ledger.getJobs().updateBuild(build);
    }
}
