package io.mergeq.core.state;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildSource;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.WorkerSession;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Charges and releases the slots of all queues. A slot is charged only within the budget, and except on the team's CI only on a session
 * that has one free, is not suspected and is not drained. A quarantined worker gets only checks of the mainline. Only the state machine mutates the ledger.
 */
public final class ClusterLedger {
    private final Map<BuildId, Run> runs = new LinkedHashMap<>();
    private final RunCounts runCounts = new RunCounts();
    private final Map<SessionId, SessionSlots> sessions = new LinkedHashMap<>();
    private final NavigableSet<SessionSlots> availableSessions = new TreeSet<>(SessionSlots.MOST_FREE_FIRST);
    private final Map<List<String>, NavigableSet<SessionSlots>> availableSessionsByLabels = new HashMap<>();
    private final NavigableSet<String> drainedWorkers = new TreeSet<>();

    private final Quarantines quarantines = new Quarantines();

    /** The builds of which a job waits for a slot, and their queues. */
    private final NavigableMap<Build, QueueName> waitingBuilds = new TreeMap<>(Build.FUNDING_ORDER);

    /** The queues whose branches on the team's CI may hold no slot. */
    private final Set<QueueName> queuesAwaitingAdoption = new HashSet<>();

    private final AvailableSlots availableSlots = new AvailableSlots();
    private int legacySessionCount;
    private int budget;

    @Internal
    public ClusterLedger() {}

    /** Returns the budget that the operator requested. */
    public int getBudget() {
        return budget;
    }

    /** Returns the bound on charged slots, which exceeds {@link #getBudget} while a lowered budget drains. */
    public int getEffectiveBudget() {
        return Math.max(budget, countChargedSlots());
    }

    /** Returns the number of slots that the budget still allows, whether or not a worker has them. */
    public int countUnusedBudget() {
        return sessions.containsKey(SessionId.PREVIOUS_EPOCH) || !queuesAwaitingAdoption.isEmpty()
                ? 0
                : getEffectiveBudget() - countChargedSlots();
    }

    /** Returns the number of free slots on the sessions that accept builds of {@code source}, whatever the budget. */
    long countAvailableSlots(BuildSource source) {
        return availableSlots.countSlots(source);
    }

    /** Returns whether an open session {@linkplain SessionLimits#lacksQueueSupport lacks queue support}. */
    boolean hasLegacySession() {
        return legacySessionCount > 0;
    }

    public int countChargedSlots() {
        return runCounts.getTotalCount();
    }

    /** Returns the number of runs of {@code kind} in {@code state}, in constant time. */
    public int countRuns(BuildKind kind, BuildState state) {
        return runCounts.countRuns(kind, state);
    }

    public int countRuns(BuildState state) {
        return runCounts.countRuns(state);
    }

    /** Returns the runs that hold slots, in order of their start. */
    public Collection<Run> getRuns() {
        return Collections.unmodifiableCollection(runs.values());
    }

    /** Returns the run {@code id} while it holds its slot. */
    public @Nullable Run findRun(BuildId id) {
        return runs.get(id);
    }

    /** Returns the runs that hold the slots of one session, in order of their start. */
    public List<Run> getSessionRuns(SessionId id) {
        SessionSlots slots = sessions.get(id);
        return slots == null ? List.of() : List.copyOf(slots.runs);
    }

    public List<WorkerSession> getSessions() {
        return streamSessions().toList();
    }

    public Stream<WorkerSession> streamSessions() {
        return sessions.values().stream().map(slots -> slots.session);
    }

    /** Returns the sessions that get new builds when they have a free slot. */
    public Stream<WorkerSession> streamActiveSessions() {
        return streamSessions().filter(this::acceptsBuilds);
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
        return acceptsChecks(session) && !isQuarantined(session.workerName());
    }

    /** Like {@link #acceptsBuilds}, also for a quarantined worker. */
    public boolean acceptsChecks(WorkerSession session) {
        return !session.suspected() && !drainedWorkers.contains(session.workerName());
    }

    /** Returns the sessions on which a check can test the quarantined worker {@code workerName} now. */
    public Stream<WorkerSession> streamTestSessions(String workerName) {
        return streamSessions()
                .filter(session -> session.workerName().equals(workerName)
                        && acceptsChecks(session)
                        && countFreeSlots(session) > 0);
    }

    public int countFreeSlots(WorkerSession session) {
        return getSessionSlots(session.id()).getFreeCount();
    }

    @Internal
    public void setBudget(int budget) {
        this.budget = budget;
    }

    /** Opens {@code session} or replaces its description. */
    @Internal
    public void putSession(WorkerSession session) {
        legacySessionCount += countLegacySession(session) - countLegacySession(findSession(session.id()));
        SessionSlots slots = sessions.computeIfAbsent(session.id(), unused -> new SessionSlots(session));
        updateSession(slots, () -> slots.session = session);
    }

    @Internal
    public void removeSession(SessionId id) {
        legacySessionCount -= countLegacySession(findSession(id));
        removeFromAvailable(Objects.requireNonNull(sessions.remove(id)));
    }

    @Internal
    public void setWorkerDrained(String workerName, boolean drained) {
        if (drained) {
            drainedWorkers.add(workerName);
        } else {
            drainedWorkers.remove(workerName);
        }
        updateAvailableSessions();
    }

    void setAdoptionAwaited(QueueName queue, boolean isAwaited) {
        if (isAwaited) {
            queuesAwaitingAdoption.add(queue);
        } else {
            queuesAwaitingAdoption.remove(queue);
        }
    }

    /** Returns whether {@code workerKey} is quarantined for all queues. */
    boolean isQuarantined(String workerKey) {
        return quarantines.isClusterWide(workerKey);
    }

    void setQueueCount(int count) {
        quarantines.setQueueCount(count);
        if (!quarantines.isEmpty()) {
            updateAvailableSessions();
        }
    }

    void setWorkerQuarantined(QueueName queue, String repository, String workerKey, boolean quarantined) {
        if (quarantined) {
            quarantines.addQuarantine(workerKey, queue, repository);
        } else {
            quarantines.removeQuarantine(workerKey, queue);
        }
        updateAvailableSessions();
    }

    public int countSessions() {
        return sessions.size();
    }

    /** Returns the sessions that accept builds and have a free slot, those with the most first. */
    NavigableSet<SessionSlots> getAvailableSessions() {
        return availableSessions;
    }

    /** Chooses among the {@link #getAvailableSessions} that have the labels of {@code job} and match {@code filter}. */
    @Nullable
    WorkerSession findAvailableSession(BuildSource source, RequiredJob job, Predicate<WorkerSession> filter) {
        return RepositoryAffinity.chooseSession(
                source,
                availableSessionsByLabels.entrySet().stream()
                        .filter(entry -> job.acceptsWorker(entry.getKey()))
                        .map(entry -> RepositoryAffinity.chooseSession(
                                source,
                                entry.getValue().stream()
                                        .map(slots -> slots.session)
                                        .filter(filter)))
                        .filter(Objects::nonNull)
                        .sorted(Comparator.comparing(
                                session -> getSessionSlots(session.id()), SessionSlots.MOST_FREE_FIRST)));
    }

    /** Returns the builds of all queues of which a job waits for a slot, oldest first, with their queues. */
    @Internal
    public List<Map.Entry<Build, QueueName>> listWaitingBuilds() {
        return waitingBuilds.isEmpty()
                ? List.of()
                : waitingBuilds.entrySet().stream().map(Map.Entry::copyOf).toList();
    }

    void setBuildWaiting(Build build, QueueName queue, boolean isWaiting) {
        if (isWaiting) {
            waitingBuilds.put(build, queue);
        } else {
            waitingBuilds.remove(build);
        }
    }

    void chargeSlot(Run run) {
        runs.put(run.getId(), run);
        runCounts.addRun(run, 1);
        if (run.getSpec().hasSession()) {
            SessionSlots slots = getSessionSlots(run.getSpec().session());
            run.recordClaim(slots.session);
            updateSession(slots, () -> slots.runs.add(run));
        }
    }

    /** Makes the running {@code run} cancelling. It keeps its slot. */
    @Internal
    public void cancelRun(Run run, CancelReason reason) {
        runCounts.addRun(run, -1);
        run.recordCancelRequest(reason);
        runCounts.addRun(run, 1);
    }

    void releaseSlot(Run run) {
        runs.remove(run.getId());
        runCounts.addRun(run, -1);
        if (run.getSpec().hasSession()) {
            SessionSlots slots = getSessionSlots(run.getSpec().session());
            updateSession(slots, () -> slots.runs.remove(run));
        }
    }

    private static int countLegacySession(@Nullable WorkerSession session) {
        return session != null && session.getLimits().lacksQueueSupport() ? 1 : 0;
    }

    private SessionSlots getSessionSlots(SessionId id) {
        return Objects.requireNonNull(sessions.get(id));
    }

    private void updateAvailableSessions() {
        sessions.values().forEach(slots -> updateSession(slots, () -> {}));
    }

    private void updateSession(SessionSlots slots, Runnable mutation) {
        removeFromAvailable(slots);
        mutation.run();
        if (slots.getFreeCount() > 0 && acceptsBuilds(slots.session)) {
            availableSessions.add(slots);
            availableSlots.addSlots(slots.session.getLimits(), slots.getFreeCount());
            availableSessionsByLabels
                    .computeIfAbsent(slots.session.labels(), unused -> new TreeSet<>(SessionSlots.MOST_FREE_FIRST))
                    .add(slots);
        }
    }

    private void removeFromAvailable(SessionSlots slots) {
        if (availableSessions.remove(slots)) {
            availableSlots.addSlots(slots.session.getLimits(), -slots.getFreeCount());
            Set<SessionSlots> sameLabels =
                    Objects.requireNonNull(availableSessionsByLabels.get(slots.session.labels()));
            sameLabels.remove(slots);
            if (sameLabels.isEmpty()) {
                availableSessionsByLabels.remove(slots.session.labels());
            }
        }
    }
}
