package io.mergeq.core.state;

import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.JobStatus;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.WorkerSession;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One queue's {@link RequiredJob}s, the free slots for each, and the builds that wait for one. Only the state machine mutates it. */
public final class JobLedger {
    private final SlotLedger ledger;

    /** The running builds of which a job waits for a slot. {@link #admitsBuild} keeps them few. */
    private final Set<Build> waitingBuilds = new TreeSet<>(Build.FUNDING_ORDER);

    private List<RequiredJob> requiredJobs = List.of();
    private boolean usesTeamCi;

    JobLedger(SlotLedger ledger) {
        this.ledger = ledger;
    }

    /** Returns an empty list if each build runs its worker's own command. */
    public List<RequiredJob> getRequiredJobs() {
        return requiredJobs;
    }

    public boolean usesTeamCi() {
        return usesTeamCi;
    }

    public List<RequiredJob> selectJobs(List<String> targets) {
        return requiredJobs.isEmpty() ? requiredJobs : RequiredJob.selectJobs(requiredJobs, targets);
    }

    /** Returns the jobs that any of {@code members} needs alone. The union of their targets hides a member to which no job applies. */
    public List<RequiredJob> selectMemberJobs(List<PendingChange> members) {
        Set<RequiredJob> selectedJobs = new HashSet<>();
        members.forEach(
                member -> selectedJobs.addAll(selectJobs(member.getSpec().targets())));
        return requiredJobs.stream().filter(selectedJobs::contains).toList();
    }

    public @Nullable RequiredJob findJob(@Nullable String name) {
        return requiredJobs.stream()
                .filter(job -> job.name().equals(name))
                .findFirst()
                .orElse(null);
    }

    public boolean runsOnTeamCi(@Nullable String name) {
        RequiredJob job = usesTeamCi ? findJob(name) : null;
        return job != null && job.runsOnTeamCi();
    }

    /** Returns whether some session gets runs of {@code job} when it has a free slot. */
    public boolean hasWorker(RequiredJob job) {
        return hasFreeSlot(job) || ledger.hasActiveWorker(job.name(), name -> true);
    }

    /** Returns whether a worker could start {@code job} now, whatever the budget. */
    public boolean hasFreeSlot(RequiredJob job) {
        return findSession(job, Set.of()) != null;
    }

    /** Returns whether {@code job} has no worker, or an earlier build already waits for its next slot. */
    public boolean isBlocked(RequiredJob job) {
        return waitingBuilds.stream()
                        .anyMatch(build -> build.getRecord().jobs().contains(JobStatus.createWaiting(job.name())))
                || !hasWorker(job);
    }

    /**
     * Returns whether a build of {@code jobs} may be funded, given a slot of the budget. One job must start at once, and each
     * other must be the next on its workers. A scarce platform thus gets the most valuable builds, and takes no slots of others.
     */
    public static boolean admitsBuild(
            List<RequiredJob> jobs, Predicate<RequiredJob> hasFreeSlot, Predicate<RequiredJob> isBlocked) {
        return jobs.stream().anyMatch(hasFreeSlot) && jobs.stream().noneMatch(isBlocked);
    }

    @Internal
    public void setRequiredJobs(List<RequiredJob> jobs) {
        requiredJobs = List.copyOf(jobs);
        usesTeamCi = jobs.stream().anyMatch(RequiredJob::runsOnTeamCi);
    }

    /** Like {@link SlotLedger#chooseSession}, but returns null if no worker of {@code job} has a free slot. */
    @Nullable
    @Internal
    public WorkerSession chooseSession(RequiredJob job, Set<String> avoidedWorkers) {
        WorkerSession preferred = findSession(job, avoidedWorkers);
        return preferred != null ? preferred : findSession(job, Set.of());
    }

    /** Must follow each modification of the state or the jobs of {@code build}. */
    @Internal
    public void updateBuild(Build build) {
        BuildRecord record = build.getRecord();
        boolean isWaiting =
                record.state() == BuildState.RUNNING && record.jobs().stream().anyMatch(JobStatus::isWaiting);
        ledger.getCluster().setBuildWaiting(build, ledger.getQueue(), isWaiting);
        if (isWaiting) {
            waitingBuilds.add(build);
        } else {
            waitingBuilds.remove(build);
        }
    }

    private @Nullable WorkerSession findSession(RequiredJob job, Set<String> excludedWorkers) {
        if (job.runsOnTeamCi()) {
            return ledger.findCiSession();
        }
        return ledger.getCluster()
                .findAvailableSession(
                        ledger.getSource(),
                        job,
                        session -> !excludedWorkers.contains(session.workerName())
                                && ledger.acceptsJob(session, job.name()));
    }
}
