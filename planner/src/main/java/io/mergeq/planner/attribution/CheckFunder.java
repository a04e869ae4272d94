package io.mergeq.planner.attribution;

import io.mergeq.core.QueueView;
import io.mergeq.core.attribution.AttributionCheck;
import io.mergeq.core.attribution.AttributionCheck.Purpose;
import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.ledger.RequiredJob;
import io.mergeq.core.ledger.SessionId;
import io.mergeq.core.ledger.WorkerSession;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeSpec;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Proposes checks of the mainline within a limit for each purpose, on workers without recent failures. */
final class CheckFunder {
    private static final long MIN_BACKOFF_MS = 1_000;
    private static final long MAX_BACKOFF_MS = 60_000;

    /** The backoff prolongs a fault by at most the inverse of this share of its duration. */
    private static final int DURATION_PER_BACKOFF = 16;

    /** Baseline checks take at most one slot in this many of a large budget. */
    private static final int SLOTS_PER_CHECK = 64;

    private static final int SMALL_BUDGET_SLOTS_PER_CHECK = 4;
    private static final int SMALL_BUDGET_MAX_CHECKS = 12;

    /** The ratio of the limit on baseline checks to the limit on recovery checks and on tests of workers. */
    private static final int BASELINES_PER_OTHER_CHECK = 3;

    /** A check of more targets builds all of them, which bounds the size of its command. */
    private static final int MAX_LISTED_TARGETS = 10_000;

    private final QueueView queue;
    private final Predicate<String> failingWorkers;

    CheckFunder(QueueView queue, Predicate<String> failingWorkers) {
        this.queue = queue;
        this.failingWorkers = failingWorkers;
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

    List<AttributionCheck> listRunningChecks(Purpose purpose) {
        return queue.getAttribution().getRunningChecks().stream()
                .filter(check -> check.purpose() == purpose)
                .toList();
    }

    boolean isBelowLimit(Purpose purpose) {
        return listRunningChecks(purpose).size() < getLimit(purpose);
    }

    /** Proposes a check, unless no suitable worker has a free slot. A failing worker is the first to have one. */
    void fundCheck(
            Round round,
            Purpose purpose,
            List<String> targets,
            ChangeId trigger,
            @Nullable String job,
            Set<String> avoidedWorkers) {
        Predicate<String> isOtherWorker = name -> !avoidedWorkers.contains(name);

        List<String> listedTargets = targets.size() > MAX_LISTED_TARGETS ? List.of(ChangeSpec.ALL_TARGETS) : targets;
        List<RequiredJob> jobs = queue.getLedger().getJobs().selectJobs(listedTargets);
        String firstJob = job != null || jobs.isEmpty() ? job : jobs.get(0).name();
        Predicate<String> isPassing = name -> !failingWorkers.test(WorkerSession.createWorkerKey(name, firstJob));
        SessionId session =
                round.reserveSlot(firstJob, List.of(isOtherWorker.and(isPassing), isPassing, isOtherWorker));
        if (session != null) {
            round.commands.add(new AttributionCommand.FundCheck(purpose, listedTargets, trigger, session, job));
        }
    }
}
