package io.mergeq.core.state;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildSource;
import io.mergeq.core.model.CiLedger;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.RunRecord;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.WorkerSession;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One queue's account in the {@link ClusterLedger}: its unfinished builds, their runs, and the slots and workers that it may use. Only
 * the state machine mutates it.
 */
public final class SlotLedger {
    private final ClusterLedger cluster;
    private final Map<BuildId, Build> chargedBuilds = new LinkedHashMap<>();
    private final Set<Run> runs = new LinkedHashSet<>();
    private final JobLedger jobs = new JobLedger(this);
    private final QueueName queue;

    /** The worker keys that this queue quarantines, whether or not the cluster does. */
    private final Set<String> quarantinedKeys = new HashSet<>();

    private int maxSlotCount = Integer.MAX_VALUE;
    private BuildSource source;
    private boolean fundingPaused;
    private CiLedger ci = CiLedger.INITIAL;

    @Internal
    public SlotLedger(ClusterLedger cluster, QueueName queue) {
        this.cluster = cluster;
        this.queue = queue;
        this.source = BuildSource.fromSettings(queue, QueueSettings.INITIAL);
    }

    public BuildSource getSource() {
        return source;
    }

    /** Returns whether a worker of release 0.5 or earlier may get this queue's builds. */
    public boolean hasLegacyWorker() {
        return source.isDefault() && cluster.hasLegacySession();
    }

    public QueueName getQueue() {
        return queue;
    }

    public ClusterLedger getCluster() {
        return cluster;
    }

    /** Returns the most slots that the operator lets this queue use. */
    public int getBudget() {
        return Math.min(cluster.getBudget(), maxSlotCount);
    }

    /** Returns the number of builds that can be funded now, given the budget and the workers. */
    public int getFreeSlotCount() {
        return getFreeSlotCount(0);
    }

    /** Like {@link #getFreeSlotCount()}, once other queues have taken {@code reservedCount} more slots. */
    public int getFreeSlotCount(int reservedCount) {
        return fundingPaused ? 0 : Math.max(0, Math.min(countUnusedBudget(), countSharedFreeSlots() - reservedCount));
    }

    /** Returns the number of the cluster's free slots that this queue could use without its own limit or outage. */
    public int countSharedFreeSlots() {
        long executorSlotCount = jobs.usesTeamCi() ? Long.MAX_VALUE : countWorkerSlots();
        return (int) Math.min(cluster.countUnusedBudget(), executorSlotCount);
    }

    /** Returns whether this queue, which must have no required job, could use any slot that {@code other} releases. */
    public boolean canTakeSlotOf(SlotLedger other) {
        return countWorkerSlots() > 0
                || (!other.jobs.usesTeamCi()
                        && hasExecutor()
                        && cluster.streamActiveSessions().allMatch(this::acceptsBuilds));
    }

    /** Returns the sessions that get this queue's builds when they have a free slot. */
    public Stream<WorkerSession> streamActiveSessions() {
        return cluster.streamActiveSessions().filter(this::acceptsBuilds);
    }

    /** Returns the number of free slots of the workers that accept this queue's builds, whatever the budget. */
    public long countWorkerSlots() {
        return quarantinedKeys.isEmpty()
                ? cluster.countAvailableSlots(source)
                : cluster.getAvailableSessions().stream()
                        .filter(slots -> acceptsBuilds(slots.session))
                        .mapToLong(SessionSlots::getFreeCount)
                        .sum();
    }

    /** Returns whether {@code session}, which accepts the cluster's builds, accepts this queue's. */
    private boolean acceptsBuilds(WorkerSession session) {
        return session.getLimits().acceptsSource(source) && !quarantinedKeys.contains(session.workerName());
    }

    /** Returns whether an outage suspends the funding and preemption of the builds of this queue's changes. */
    public boolean isFundingPaused() {
        return fundingPaused;
    }

    /** Returns the number of slots that the budget still allows this queue, whether or not a worker has them. */
    public int countUnusedBudget() {
        return Math.min(cluster.countUnusedBudget(), Math.max(0, maxSlotCount - runs.size()));
    }

    /** Returns the number of slots that this queue uses. */
    public int countChargedSlots() {
        return runs.size();
    }

    public JobLedger getJobs() {
        return jobs;
    }

    /** Returns the runs of this queue that hold slots, in order of their start. */
    public Collection<Run> getRuns() {
        return Collections.unmodifiableCollection(runs);
    }

    /** Returns those of {@link #getRuns} that are on the team's CI. */
    public List<Run> listCiRuns() {
        return runs.stream().filter(run -> !run.getSpec().hasSession()).toList();
    }

    public CiLedger getCi() {
        return ci;
    }

    @Internal
    public void setCi(CiLedger newCi) {
        ci = newCi;
        cluster.setAdoptionAwaited(queue, newCi.adoption() == CiLedger.Adoption.BLOCKING);
    }

    /** Returns the running and cancelling builds in funding order. */
    public Collection<Build> getChargedBuilds() {
        return Collections.unmodifiableCollection(chargedBuilds.values());
    }

    /** Returns the build {@code id} of this queue until it has finished. */
    public @Nullable Build findChargedBuild(BuildId id) {
        return chargedBuilds.get(id);
    }

    public List<WorkerSession> getSessions() {
        return cluster.getSessions();
    }

    public @Nullable WorkerSession findSession(SessionId id) {
        return cluster.findSession(id);
    }

    /** Like {@link ClusterLedger#acceptsBuilds}, for the required job {@code job}, or with null for the worker's own command. */
    public boolean acceptsJob(WorkerSession session, @Nullable String job) {
        String key = WorkerSession.createWorkerKey(session.workerName(), job);
        return cluster.acceptsChecks(session)
                && canRunJob(session, job)
                && !quarantinedKeys.contains(key)
                && !cluster.isQuarantined(key);
    }

    /** Returns the sessions that {@linkplain #acceptsJob accept} {@code job}. The team's CI counts as the only worker of its jobs. */
    public Stream<WorkerSession> streamJobSessions(@Nullable String job) {
        return jobs.runsOnTeamCi(job)
                ? Stream.ofNullable(findCiSession())
                : cluster.streamSessions().filter(session -> acceptsJob(session, job));
    }

    /** Returns the session of runs on the team's CI, or null while no branch can be pushed. */
    public @Nullable WorkerSession findCiSession() {
        return getCi().hasOutage() ? null : WorkerSession.TEAM_CI;
    }

    /** Returns whether a worker or the team's CI gets new builds when a slot is free. */
    public boolean hasExecutor() {
        return jobs.usesTeamCi() || streamActiveSessions().findAny().isPresent();
    }

    /** Returns whether {@code session} has the labels that {@code job} needs, and can build this queue's source now. */
    public boolean canRunJob(WorkerSession session, @Nullable String job) {
        return session.getLimits().acceptsSource(source) && hasLabels(session, job);
    }

    /** Returns whether {@code session} has the labels that {@code job} needs. */
    public boolean hasLabels(WorkerSession session, @Nullable String job) {
        if (job == null) {
            return true;
        }
        RequiredJob requiredJob = jobs.findJob(job);
        return requiredJob != null && requiredJob.acceptsWorker(session.labels());
    }

    /** Returns whether a session that {@linkplain ClusterLedger#acceptsBuilds accepts builds} has one of {@code workerNames}. */
    public boolean hasActiveWorker(Predicate<String> workerNames) {
        return hasActiveWorker(null, workerNames);
    }

    /** Returns whether a session that {@linkplain #acceptsJob accepts} {@code job} has one of {@code workerNames}. */
    public boolean hasActiveWorker(@Nullable String job, Predicate<String> workerNames) {
        return streamJobSessions(job).anyMatch(session -> workerNames.test(session.workerName()));
    }

    /**
     * Returns an available session of the first of {@code preferredWorkers} that has an active worker, or else of any worker.
     * Returns null while those workers are busy, or {@code filter} rejects their sessions.
     */
    public @Nullable WorkerSession findPreferredSession(
            @Nullable String job, List<Predicate<String>> preferredWorkers, Predicate<WorkerSession> filter) {
        if (jobs.runsOnTeamCi(job)) {
            return findCiSession();
        }
        Predicate<String> workerNames = preferredWorkers.stream()
                .filter(names -> hasActiveWorker(job, names))
                .findFirst()
                .orElse(name -> true);
        return chooseAvailableSession(
                session -> acceptsJob(session, job) && workerNames.test(session.workerName()) && filter.test(session));
    }

    /** Returns an available session for this queue, outside {@code avoidedWorkers} if there is one. See {@link BuildRules#spreadsBuilds}. */
    @Internal
    public WorkerSession chooseSession(Set<String> avoidedWorkers, boolean spreadsBuilds) {
        Predicate<WorkerSession> isPreferred = session -> !avoidedWorkers.contains(session.workerName());
        WorkerSession preferred = chooseAvailableSession(isPreferred);
        if (spreadsBuilds
                && preferred != null
                && queue.equals(QueueName.DEFAULT)
                && !preferred.id().isJobSession()) {
            int freeCount = cluster.countFreeSlots(preferred);
            preferred = RepositoryAffinity.chooseByRank(
                    source,
                    cluster.getAvailableSessions().stream()
                            .takeWhile(slots -> slots.getFreeCount() >= freeCount)
                            .map(slots -> slots.session)
                            .filter(session -> !session.id().isJobSession()
                                    && acceptsBuilds(session)
                                    && isPreferred.test(session)));
        }
        return preferred != null ? preferred : Objects.requireNonNull(chooseAvailableSession(session -> true));
    }

    private @Nullable WorkerSession chooseAvailableSession(Predicate<WorkerSession> filter) {
        return RepositoryAffinity.chooseSession(
                source,
                cluster.getAvailableSessions().stream()
                        .map(slots -> slots.session)
                        .filter(session -> acceptsBuilds(session) && filter.test(session)));
    }

    @Internal
    public void setSettings(QueueSettings settings) {
        maxSlotCount = settings.maxSlots();
        source = BuildSource.fromSettings(queue, settings);
    }

    @Internal
    public void setFundingPaused(boolean paused) {
        fundingPaused = paused;
    }

    @Internal
    public void setWorkerQuarantined(String workerKey, boolean quarantined) {
        if (quarantined) {
            quarantinedKeys.add(workerKey);
        } else {
            quarantinedKeys.remove(workerKey);
        }
        cluster.setWorkerQuarantined(queue, source.repository(), workerKey, quarantined);
    }

    /** Adds the unfinished {@code build}, which holds no slot itself. */
    @Internal
    public void addBuild(Build build) {
        chargedBuilds.put(build.getId(), build);
        jobs.updateBuild(build);
    }

    @Internal
    public void removeBuild(Build build) {
        chargedBuilds.remove(build.getId());
        build.runs.clear();
        jobs.updateBuild(build);
    }

    /** Charges a slot for a run in the state of {@code record}. */
    @Internal
    public Run chargeSlot(RunRecord record) {
        Run run = new Run(this, record);
        runs.add(run);
        Build build = run.findBuild();
        if (build != null) {
            build.runs.add(run);
        }
        cluster.chargeSlot(run);
        return run;
    }

    @Internal
    public void releaseSlot(Run run) {
        runs.remove(run);
        Build build = run.findBuild();
        if (build != null) {
            build.runs.remove(run);
        }
        cluster.releaseSlot(run);
    }
}
