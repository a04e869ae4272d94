package io.mergeq.core.ledger;

import io.mergeq.core.Internal;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Charges and releases slots. A slot is charged only within the budget and only on a session that has one free, is not
 * suspected and is not drained. A quarantined worker gets only checks of the mainline. Only the state machine mutates the ledger.
 */
public final class SlotLedger {

    private final Map<BuildId, Build> chargedBuilds = new LinkedHashMap<>();
    private final Map<BuildId, Build> jobRuns = new LinkedHashMap<>();
    private final JobLedger jobs = new JobLedger(this);
    private final Map<SessionId, SessionSlots> sessions = new LinkedHashMap<>();
    private final NavigableSet<SessionSlots> availableSessions = new TreeSet<>(SessionSlots.MOST_FREE_FIRST);
    private final NavigableSet<String> drainedWorkers = new TreeSet<>();
    private final Map<BuildKind, Integer> runningCountsByKind = new EnumMap<>(BuildKind.class);
    private final Map<BuildKind, Integer> cancellingCountsByKind = new EnumMap<>(BuildKind.class);
    private final Set<String> quarantinedWorkers = new HashSet<>();
    private boolean fundingPaused;
    private long availableSlotCount;
    private int chargedSlotCount;
    private int budget;

    @Internal
    public SlotLedger() {}

    /** Returns the budget that the operator requested. */
    public int getBudget() {
        return budget;
    }

    /** Returns the bound on charged slots, which exceeds {@link #getBudget} while a lowered budget drains. */
    public int getEffectiveBudget() {
        return Math.max(budget, chargedSlotCount);
    }

    /** Returns the number of builds that can be funded now, given the budget and the workers. */
    public int getFreeSlotCount() {
        return fundingPaused ? 0 : (int) Math.min(countUnusedBudget(), availableSlotCount);
    }

    /** Returns whether an outage suspends the funding and preemption of the builds of changes. */
    public boolean isFundingPaused() {
        return fundingPaused;
    }

    /** Returns the number of slots that the budget still allows, whether or not a worker has them. */
    public int countUnusedBudget() {
        return sessions.containsKey(SessionId.PREVIOUS_EPOCH) ? 0 : getEffectiveBudget() - chargedSlotCount;
    }

    /** Returns the number of slots in use. A build with required jobs uses one for each of its runs. */
    public int countChargedSlots() {
        return chargedSlotCount;
    }

    /** Returns what uses the slots: the builds without jobs, and the runs of jobs. */
    public Stream<Build> streamSlotHolders() {
        return sessions.values().stream().flatMap(slots -> slots.builds.stream());
    }

    public JobLedger getJobs() {
        return jobs;
    }

    /** Returns the running and cancelling runs of required jobs, which can outlast their builds. */
    public Collection<Build> getJobRuns() {
        return Collections.unmodifiableCollection(jobRuns.values());
    }

    /** Returns the running and cancelling builds in funding order, without {@link #getJobRuns}. */
    public Collection<Build> getChargedBuilds() {
        return Collections.unmodifiableCollection(chargedBuilds.values());
    }

    /** Returns the number of slots in use by builds and runs of {@code kind} in {@code state}, in constant time. */
    public int countBuilds(BuildKind kind, BuildState state) {
        return switch (state) {
            case RUNNING -> runningCountsByKind.getOrDefault(kind, 0);
            case CANCELLING -> cancellingCountsByKind.getOrDefault(kind, 0);
            case FINISHED -> 0;
        };
    }

    public int countRunningBuilds() {
        return runningCountsByKind.values().stream().mapToInt(Integer::intValue).sum();
    }

    /** Returns an unfinished build or run. */
    public @Nullable Build findChargedBuild(BuildId id) {
        Build build = chargedBuilds.get(id);
        return build != null ? build : jobRuns.get(id);
    }

    /** Returns the builds and runs that hold the slots of one session, in funding order. */
    public List<Build> getSessionBuilds(SessionId id) {
        SessionSlots slots = sessions.get(id);
        return slots == null ? List.of() : List.copyOf(slots.builds);
    }

    public List<WorkerSession> getSessions() {
        return sessions.values().stream().map(slots -> slots.session).toList();
    }

    /** Returns the sessions that get new builds when they have a free slot. */
    public Stream<WorkerSession> streamActiveSessions() {
        return sessions.values().stream().map(slots -> slots.session).filter(this::acceptsBuilds);
    }

    public @Nullable WorkerSession findSession(SessionId id) {
        SessionSlots slots = sessions.get(id);
        return slots == null ? null : slots.session;
    }

    public Set<String> getDrainedWorkers() {
        return Collections.unmodifiableSet(drainedWorkers);
    }

    /** Returns whether {@code session} gets new builds when it has a free slot. */
    public boolean acceptsBuilds(WorkerSession session) {
        return acceptsChecks(session) && !quarantinedWorkers.contains(session.workerName());
    }

    /** Like {@link #acceptsBuilds}, for the required job {@code job}, or with null for the worker's own command. */
    public boolean acceptsJob(WorkerSession session, @Nullable String job) {
        return acceptsChecks(session)
                && hasLabels(session, job)
                && !quarantinedWorkers.contains(WorkerSession.createWorkerKey(session.workerName(), job));
    }

    /** Returns whether {@code session} has the labels that {@code job} needs. */
    public boolean hasLabels(WorkerSession session, @Nullable String job) {
        if (job == null) {
            return true;
        }
        RequiredJob requiredJob = jobs.findJob(job);
        return requiredJob != null && requiredJob.acceptsWorker(session.labels());
    }

    /** Like {@link #acceptsBuilds}, also for a quarantined worker. */
    public boolean acceptsChecks(WorkerSession session) {
        return !session.suspected() && !drainedWorkers.contains(session.workerName());
    }

    /** Returns whether a session that {@linkplain #acceptsBuilds accepts builds} has one of {@code workerNames}. */
    public boolean hasActiveWorker(Predicate<String> workerNames) {
        return hasActiveWorker(null, workerNames);
    }

    /** Returns whether a session that {@linkplain #acceptsJob accepts} {@code job} has one of {@code workerNames}. */
    public boolean hasActiveWorker(@Nullable String job, Predicate<String> workerNames) {
        return sessions.values().stream()
                .anyMatch(slots -> acceptsJob(slots.session, job) && workerNames.test(slots.session.workerName()));
    }

    @Internal
    public void setFundingPaused(boolean paused) {
        fundingPaused = paused;
    }

    @Internal
    public void setBudget(int budget) {
        this.budget = budget;
    }

    /** Opens {@code session} or replaces its description. */
    @Internal
    public void putSession(WorkerSession session) {
        SessionSlots slots = sessions.computeIfAbsent(session.id(), unused -> new SessionSlots(session));
        updateSession(slots, () -> slots.session = session);
    }

    void removeSession(SessionId id) {
        removeFromAvailable(Objects.requireNonNull(sessions.remove(id)));
    }

    @Internal
    public void setWorkerDrained(String workerName, boolean drained) {
        updateWorkerSet(drainedWorkers, workerName, drained);
    }

    @Internal
    public void setWorkerQuarantined(String workerKey, boolean quarantined) {
        updateWorkerSet(quarantinedWorkers, workerKey, quarantined);
    }

    private void updateWorkerSet(Set<String> workerNames, String workerName, boolean isMember) {
        if (isMember) {
            workerNames.add(workerName);
        } else {
            workerNames.remove(workerName);
        }
        for (SessionSlots slots : sessions.values()) {
            removeFromAvailable(slots);
            addIfAvailable(slots);
        }
    }

    /** Returns the available session with the most free slots, outside {@code avoidedWorkers} if there is one. */
    @Internal
    public WorkerSession chooseSession(Set<String> avoidedWorkers) {
        for (SessionSlots slots : availableSessions) {
            if (!avoidedWorkers.contains(slots.session.workerName())) {
                return slots.session;
            }
        }
        return availableSessions.first().session;
    }

    /**
     * Returns an available session of the first of {@code preferredWorkers} that has an active worker, or else of any worker.
     * Returns null while those workers are busy, or {@code filter} rejects their sessions.
     */
    public @Nullable WorkerSession findPreferredSession(
            @Nullable String job, List<Predicate<String>> preferredWorkers, Predicate<WorkerSession> filter) {
        Predicate<String> workerNames = preferredWorkers.stream()
                .filter(names -> hasActiveWorker(job, names))
                .findFirst()
                .orElse(name -> true);
        return availableSessions.stream()
                .map(slots -> slots.session)
                .filter(session ->
                        acceptsJob(session, job) && workerNames.test(session.workerName()) && filter.test(session))
                .findFirst()
                .orElse(null);
    }

    /** Returns the sessions on which a check can test the quarantined worker {@code workerName} now. */
    public Stream<WorkerSession> streamTestSessions(String workerName) {
        return sessions.values().stream()
                .filter(slots -> slots.getFreeCount() > 0)
                .map(slots -> slots.session)
                .filter(session -> session.workerName().equals(workerName) && acceptsChecks(session));
    }

    public int countFreeSlots(WorkerSession session) {
        return Objects.requireNonNull(sessions.get(session.id())).getFreeCount();
    }

    @Internal
    public void chargeSlot(Build build) {
        (build.isJobRun() ? jobRuns : chargedBuilds).put(build.getId(), build);
        if (build.hasJobs()) {
            jobs.updateBuild(build);
            return;
        }
        chargedSlotCount++;
        getCountsByKind(build).merge(build.getKind(), 1, Integer::sum);
        SessionSlots slots = getSessionSlots(build);
        build.recordJob(slots.session);
        updateSession(slots, () -> slots.builds.add(build));
    }

    /** Counts {@code build}, which was running, as cancelling. */
    void recordCancelRequest(Build build) {
        if (build.hasJobs()) {
            jobs.updateBuild(build);
            return;
        }
        runningCountsByKind.merge(build.getKind(), -1, Integer::sum);
        cancellingCountsByKind.merge(build.getKind(), 1, Integer::sum);
    }

    void releaseSlot(Build build) {
        (build.isJobRun() ? jobRuns : chargedBuilds).remove(build.getId());
        if (build.hasJobs()) {
            jobs.updateBuild(build);
            return;
        }
        chargedSlotCount--;
        getCountsByKind(build).merge(build.getKind(), -1, Integer::sum);
        SessionSlots slots = getSessionSlots(build);
        updateSession(slots, () -> slots.builds.remove(build));
    }

    private Map<BuildKind, Integer> getCountsByKind(Build build) {
        return build.getRecord().cancelReason() == null ? runningCountsByKind : cancellingCountsByKind;
    }

    private SessionSlots getSessionSlots(Build build) {
        return Objects.requireNonNull(sessions.get(build.getSpec().session()));
    }

    private void updateSession(SessionSlots slots, Runnable mutation) {
        removeFromAvailable(slots);
        mutation.run();
        addIfAvailable(slots);
    }

    private void removeFromAvailable(SessionSlots slots) {
        if (availableSessions.remove(slots)) {
            availableSlotCount -= slots.getFreeCount();
            jobs.removeAvailableSession(slots);
        }
    }

    private void addIfAvailable(SessionSlots slots) {
        if (slots.getFreeCount() > 0 && acceptsBuilds(slots.session)) {
            availableSessions.add(slots);
            availableSlotCount += slots.getFreeCount();
            jobs.addAvailableSession(slots);
        }
    }
}
