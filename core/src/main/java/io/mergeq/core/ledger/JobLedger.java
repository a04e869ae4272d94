package io.mergeq.core.ledger;

import io.mergeq.core.Internal;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The {@link RequiredJob}s, the free slots for each, and the builds that wait for one. Only the state machine mutates it. */
public final class JobLedger {
    private final SlotLedger ledger;
    private final Map<List<String>, NavigableSet<SessionSlots>> availableSessionsByLabels = new HashMap<>();

    /** The running builds of which a job waits for a slot. {@link #admitsBuild} keeps them few. */
    private final Set<Build> waitingBuilds =
            new TreeSet<>(Comparator.comparingLong(build -> build.getId().value()));

    private List<RequiredJob> requiredJobs = List.of();

    JobLedger(SlotLedger ledger) {
        this.ledger = ledger;
    }

    /** Returns an empty list if each build runs its worker's own command. */
    public List<RequiredJob> getRequiredJobs() {
        return requiredJobs;
    }

    public List<RequiredJob> selectJobs(List<String> targets) {
        return requiredJobs.isEmpty() ? requiredJobs : RequiredJob.selectJobs(requiredJobs, targets);
    }

    public @Nullable RequiredJob findJob(@Nullable String name) {
        return requiredJobs.stream()
                .filter(job -> job.name().equals(name))
                .findFirst()
                .orElse(null);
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
    }

    /** Like {@link SlotLedger#chooseSession}, but returns null if no worker of {@code job} has a free slot. */
    @Nullable
    WorkerSession chooseSession(RequiredJob job, Set<String> avoidedWorkers) {
        WorkerSession preferred = findSession(job, avoidedWorkers);
        return preferred != null ? preferred : findSession(job, Set.of());
    }

    List<Build> listWaitingBuilds() {
        return waitingBuilds.isEmpty() ? List.of() : List.copyOf(waitingBuilds);
    }

    /** Must follow each modification of the state or the jobs of {@code build}. */
    void updateBuild(Build build) {
        BuildRecord record = build.getRecord();
        if (record.state() == BuildState.RUNNING && record.jobs().stream().anyMatch(JobStatus::isWaiting)) {
            waitingBuilds.add(build);
        } else {
            waitingBuilds.remove(build);
        }
    }

    void addAvailableSession(SessionSlots slots) {
        availableSessionsByLabels
                .computeIfAbsent(slots.session.labels(), unused -> new TreeSet<>(SessionSlots.MOST_FREE_FIRST))
                .add(slots);
    }

    void removeAvailableSession(SessionSlots slots) {
        Set<SessionSlots> sessions = Objects.requireNonNull(availableSessionsByLabels.get(slots.session.labels()));
        sessions.remove(slots);
        if (sessions.isEmpty()) {
            availableSessionsByLabels.remove(slots.session.labels());
        }
    }

    private @Nullable WorkerSession findSession(RequiredJob job, Set<String> excludedWorkers) {
        return availableSessionsByLabels.entrySet().stream()
                .filter(entry -> job.acceptsWorker(entry.getKey()))
                .flatMap(entry -> entry.getValue().stream()
                        .filter(slots -> !excludedWorkers.contains(slots.session.workerName())
                                && ledger.acceptsJob(slots.session, job.name()))
                        .findFirst()
                        .stream())
                .min(SessionSlots.MOST_FREE_FIRST)
                .map(slots -> slots.session)
                .orElse(null);
    }
}
