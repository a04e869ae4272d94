package io.mergeq.planner.attribution;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.AttributionCheck.Purpose;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.JobStatus;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.TargetSet;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.JobLedger;
import io.mergeq.core.state.QueueView;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Proposes checks of the mainline within a limit for each purpose, on workers without recent failures. */
final class CheckFunder {
    static final long MIN_BACKOFF_MS = 1_000;
    private static final long MAX_BACKOFF_MS = 60_000;

    /** The backoff prolongs a fault by at most the inverse of this share of its duration. */
    private static final int DURATION_PER_BACKOFF = 16;

    /** Baseline checks take at most one slot in this many of a large budget. */
    private static final int SLOTS_PER_CHECK = 64;

    private static final int SMALL_BUDGET_SLOTS_PER_CHECK = 4;
    private static final int SMALL_BUDGET_MAX_CHECKS = 12;

    /** The ratio of the limit on baseline checks to the limit on recovery checks and on tests of workers. */
    private static final int BASELINES_PER_OTHER_CHECK = 3;

    private final QueueView queue;
    private final CheckSizeLimit sizeLimit;
    private final WorkerMonitor workers;
    private final RepetitionChecks repetitionChecks;

    CheckFunder(QueueView queue, CheckSizeLimit sizeLimit, WorkerMonitor workers, RepetitionChecks repetitionChecks) {
        this.sizeLimit = sizeLimit;
        this.queue = queue;
        this.workers = workers;
        this.repetitionChecks = repetitionChecks;
    }

    /** Returns when the next check is due of a fault that began at {@code sinceMs} and last failed one at {@code failedAtMs}. */
    static long computeRetryAtMs(long sinceMs, long failedAtMs) {
        long backoffMs = (failedAtMs - sinceMs) / DURATION_PER_BACKOFF;
        return failedAtMs + Math.max(MIN_BACKOFF_MS, Math.min(MAX_BACKOFF_MS, backoffMs));
    }

    int getLimit(Purpose purpose) {
        int budget = queue.getLedger().getBudget();
        int baselineLimit = Math.max(
                budget / SLOTS_PER_CHECK, Math.min(budget / SMALL_BUDGET_SLOTS_PER_CHECK, SMALL_BUDGET_MAX_CHECKS));
        return Math.max(1, purpose == Purpose.BASELINE ? baselineLimit : baselineLimit / BASELINES_PER_OTHER_CHECK);
    }

    /** Omits a check that waits for a job without a worker, so that it delays no other, and those with a limit of their own. */
    List<AttributionCheck> listRunningChecks(Purpose purpose) {
        return queue.getAttribution().getRunningChecks().stream()
                .filter(check -> check.purpose() == purpose && !isStalled(check) && !repetitionChecks.isAwaited(check))
                .toList();
    }

    /** Returns the first of {@code targets} that one check of {@code job} can build, or with null one check of all their jobs. */
    List<String> selectTargets(Collection<String> targets, @Nullable String job) {

        JobLedger jobs = queue.getLedger().getJobs();
        List<RequiredJob> blockedJobs = jobs.getRequiredJobs().stream()
                .filter(required -> job == null && !jobs.hasWorker(required))
                .toList();
        return TargetSet.of(targets.stream()
                        .filter(target -> blockedJobs.isEmpty()
                                || Collections.disjoint(jobs.selectJobs(List.of(target)), blockedJobs))
                        .limit(sizeLimit.getTargetCount())
                        .toList())
                .toList();
    }

    boolean fitsIntoOneCheck(List<String> targets) {
        return targets.size() <= sizeLimit.getTargetCount();
    }

    boolean isBelowLimit(Purpose purpose) {
        return listRunningChecks(purpose).size() < getLimit(purpose);
    }

    /** Proposes a check of {@link #selectTargets}, unless no suitable worker has a free slot. A failing worker is the first to have one. */
    void fundCheck(
            Round round,
            Purpose purpose,
            Collection<String> targets,
            ChangeId trigger,
            @Nullable String job,
            Set<String> avoidedWorkers) {
        fundUnsplitCheck(round, purpose, selectTargets(targets, job), trigger, job, avoidedWorkers);
    }

    /** Like {@link #fundCheck}, for exactly {@code listedTargets}. */
    void fundUnsplitCheck(
            Round round,
            Purpose purpose,
            List<String> listedTargets,
            ChangeId trigger,
            @Nullable String job,
            Set<String> avoidedWorkers) {
        Predicate<String> isOtherWorker = name -> !avoidedWorkers.contains(name);
        if (listedTargets.isEmpty()) {
            return;
        }
        List<RequiredJob> jobs = queue.getLedger().getJobs().selectJobs(listedTargets);
        String firstJob = job != null || jobs.isEmpty() ? job : jobs.get(0).name();
        Predicate<String> isPassing = name -> !workers.hasRecentFailure(WorkerSession.createWorkerKey(name, firstJob));
        Predicate<String> passesChecks = name -> !workers.hasFailedCheck(WorkerSession.createWorkerKey(name, firstJob));
        // During a fault the healthy workers have recent failures too, and a failing one may have none on record.
        SessionId session = round.reserveSlot(
                firstJob,
                purpose == Purpose.RECOVERY
                        ? List.of(isOtherWorker.and(isPassing), isOtherWorker)
                        : List.of(
                                isOtherWorker.and(isPassing),
                                isPassing,
                                isOtherWorker.and(passesChecks),
                                passesChecks,
                                isOtherWorker));
        if (session != null) {
            round.commands.add(new AttributionCommand.FundCheck(purpose, listedTargets, trigger, session, job));
        }
    }

    private boolean isStalled(AttributionCheck check) {
        JobLedger jobs = queue.getLedger().getJobs();
        List<JobStatus> statuses = Objects.requireNonNull(queue.getLedger().findChargedBuild(check.build()))
                .getRecord()
                .jobs();
        return statuses.stream().noneMatch(JobStatus::isRunning)
                && statuses.stream()
                        .filter(JobStatus::isWaiting)
                        .flatMap(status -> Stream.ofNullable(jobs.findJob(status.name())))
                        .anyMatch(job -> !jobs.hasWorker(job));
    }
}
