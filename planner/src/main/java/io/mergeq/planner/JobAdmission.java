package io.mergeq.planner;

import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.state.JobLedger;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.VerdictRules;
import io.mergeq.planner.verdict.LostBuilds;
import java.util.Collections;
import java.util.List;

/**
 * The changes for whose required jobs the workers have room. A policy skips the others, whose builds would be rejected, so that
 * a busy or absent platform does not delay the changes that do not need it.
 *
 * @param lostChanges the changes that keep losing builds. One of them may kill the workers, so their dependents are skipped too
 */
public record JobAdmission(
        List<RequiredJob> jobs,
        List<RequiredJob> startableJobs,
        List<RequiredJob> blockedJobs,
        List<PendingChange> lostChanges) {
    /** Any build can fill a platform, after which the further builds of the round are rejected. */
    private static final int MAX_BUILDS_PER_ROUND = 16;

    private static final int MAX_SEARCHED_CHANGES = 1_000;

    /**
     * A waiting job takes its platform's next slot without a planning round. So no job may begin to wait where that would starve
     * a check, a confirmation, or a change that needs only busy platforms.
     *
     * @param isSlotAwaited see {@link Planner#setSlotAwaited}
     */
    public static JobAdmission readQueue(QueueView queue, boolean isSlotAwaited) {
        JobLedger ledger = queue.getLedger().getJobs();
        List<RequiredJob> jobs = ledger.getRequiredJobs();
        List<RequiredJob> startable = jobs.stream().filter(ledger::hasFreeSlot).toList();
        List<RequiredJob> reserved =
                isSlotAwaited || startable.equals(jobs) ? jobs : findStarvingJobs(queue, startable);
        return new JobAdmission(
                jobs,
                startable,
                jobs.stream()
                        .filter(job -> ledger.isBlocked(job) || (reserved.contains(job) && !startable.contains(job)))
                        .toList(),
                queue.getPendingChanges().stream()
                        .limit(MAX_SEARCHED_CHANGES)
                        .filter(change -> LostBuilds.isRepeatedlyLost(change, queue))
                        .toList());
    }

    /** Returns the jobs of the oldest change that needs nothing but a build, if all their workers are busy. */
    private static List<RequiredJob> findStarvingJobs(QueueView queue, List<RequiredJob> startable) {
        JobLedger ledger = queue.getLedger().getJobs();
        List<RequiredJob> jobsWithWorker =
                ledger.getRequiredJobs().stream().filter(ledger::hasWorker).toList();
        return queue.getPendingChanges().stream()
                .limit(MAX_SEARCHED_CHANGES)
                .filter(change -> change.getRunningBuilds().isEmpty()
                        && !change.hasDependencies()
                        && !change.isFailureDeferred()
                        && VerdictRules.findEligiblePass(change) == null)
                .map(change -> ledger.selectJobs(change.getSpec().targets()))
                .filter(jobsWithWorker::containsAll)
                .findFirst()
                .filter(jobs -> Collections.disjoint(jobs, startable))
                .orElse(List.of());
    }

    /** A change that keeps losing builds waits for its dependencies, one of which may be the cause. */
    public boolean admitsChange(PendingChange change, QueueView queue) {
        return !(LostBuilds.isRepeatedlyLost(change, queue) && change.hasDependencies())
                && (lostChanges.isEmpty() || lostChanges.stream().noneMatch(change::dependsOn))
                && (jobs.isEmpty()
                        || JobLedger.admitsBuild(
                                RequiredJob.selectJobs(jobs, change.getSpec().targets()),
                                startableJobs::contains,
                                blockedJobs::contains));
    }

    public int getMaxBuildCount() {
        return jobs.stream().allMatch(RequiredJob::runsOnTeamCi) ? Integer.MAX_VALUE : MAX_BUILDS_PER_ROUND;
    }
}
