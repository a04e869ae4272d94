package io.mergeq.coordinator.lease;

import io.mergeq.coordinator.ControlSettings;
import io.mergeq.coordinator.clock.QueueClock;
import io.mergeq.coordinator.routing.CommandExecutor;
import io.mergeq.core.command.Command;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.SlotLedger;
import io.mergeq.loop.EventLoop;
import io.mergeq.protocol.peer.RenewalResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Grants leases, and suspects and expires silent sessions, for one leader term.
 *
 * <p>Silence is counted in ticks, which are at least {@link #TICK_MS} apart. A tick counts only if a quorum has confirmed
 * the leader since the last counted one, so neither a pause of the leader nor a loss of quorum counts against a worker.
 * A suspected session also expires by its {@linkplain SuspicionTimers timer}, which may have started in an earlier term.
 * A restart loses those timers, so a new leader also logs the silence that it measures, and its successor continues from that.
 */
public final class LeaseManager {
    public static final long TICK_MS = 250;

    /** Twice the workers' heartbeat interval: a worker that is alive renews again within this time. */
    private static final long MAX_RENEWAL_GAP_MS = 1_000;

    /** Silence is logged this many times per suspicion timeout. */
    private static final int RECORDS_PER_SUSPICION_TIMEOUT = 4;

    private static final Logger LOGGER = LoggerFactory.getLogger(LeaseManager.class);

    private final EventLoop loop;
    private final QueueClock clock;
    private final ControlSettings settings;
    private final SlotLedger ledger;
    private final Supplier<CompletableFuture<Void>> leadershipCheck;
    private final ToLongFunction<WorkerSession> suspectedDurationMs;
    private final BooleanSupplier mayEndPreviousEpoch;

    private final CommandExecutor commands;
    /** The tick of each session's last renewal. A session leaves this map when its expiry is decided. */
    private final Map<SessionId, Long> renewalTicks = new LinkedHashMap<>();

    /** The queue's time at each open session's last renewal in this term. */
    private final Map<SessionId, Long> renewalTimesMs = new HashMap<>();

    /** The logged silence of each session that, in this term, has neither renewed nor changed its suspicion. */
    private final Map<SessionId, Long> inheritedSilenceMs = new HashMap<>();

    /** The sessions that were opened in this term and have no lease yet. */
    private final Set<SessionId> openingSessions = new HashSet<>();

    private final Set<SessionId> expiredSessions = new LinkedHashSet<>();
    private final Set<SessionId> sessionsWithProposal = new HashSet<>();
    private final DuplicateNameDetector duplicateNames = new DuplicateNameDetector();

    /** The only session that is renewed for each name that several running workers have. */
    private final Map<String, SessionId> ownersByName = new HashMap<>();

    private long tickCount;
    private boolean leadershipConfirmed;

    /** Starts the lease timer of every session in {@code ledger}, which must reflect all earlier terms. */
    public LeaseManager(
            EventLoop loop,
            QueueClock clock,
            ControlSettings settings,
            SlotLedger ledger,
            Supplier<CompletableFuture<Void>> leadershipCheck,
            ToLongFunction<WorkerSession> suspectedDurationMs,
            BooleanSupplier mayEndPreviousEpoch,
            CommandExecutor commands) {
        this.loop = loop;
        this.clock = clock;
        this.settings = settings;
        this.ledger = ledger;
        this.leadershipCheck = leadershipCheck;
        this.suspectedDurationMs = suspectedDurationMs;
        this.mayEndPreviousEpoch = mayEndPreviousEpoch;

        this.commands = commands;
        ledger.getSessions().forEach(session -> renewalTicks.put(session.id(), 0L));
        ledger.getSessions().stream()
                .filter(session -> !session.isUnclaimed())
                .forEach(session -> inheritedSilenceMs.put(session.id(), session.silentMs()));
    }

    public void observeEvent(QueueEvent event) {
        if (event instanceof QueueEvent.SessionOpened opened) {
            renewalTicks.put(opened.session().id(), tickCount);
            openingSessions.add(opened.session().id());
        } else if (event instanceof QueueEvent.SessionSuspicionChanged changed) {
            inheritedSilenceMs.remove(changed.session().id());
        } else if (event instanceof QueueEvent.SessionClosed closed) {
            inheritedSilenceMs.remove(closed.session().id());
            openingSessions.remove(closed.session().id());
            renewalTicks.remove(closed.session().id());
            renewalTimesMs.remove(closed.session().id());
            expiredSessions.remove(closed.session().id());
            ownersByName.remove(closed.session().workerName(), closed.session().id());
            duplicateNames.recordClosing(closed.session());
        }
    }

    /**
     * Renews {@code sessions}. The caller must have confirmed leadership after it received their heartbeats. The result waits
     * until the end of each one's suspicion has committed, on which {@link SuspicionTimers} relies.
     */
    public CompletableFuture<RenewalResult> grantLeases(List<SessionId> sessions) {
        List<CompletableFuture<?>> commits = new ArrayList<>();
        Set<SessionId> refusedSessions = new HashSet<>();
        for (SessionId id : sessions) {
            if (!renewalTicks.containsKey(id)) {
                continue;
            }
            if (isDuplicate(getSession(id))) {
                refusedSessions.add(id);
                // A session with a lease stays open until its worker has stopped its builds.
                if (openingSessions.contains(id)) {
                    expireSession(id);
                }
                continue;
            }
            renewalTicks.put(id, tickCount);
            inheritedSilenceMs.remove(id);
            openingSessions.remove(id);
            renewalTimesMs.put(id, clock.getNowMs());
            WorkerSession session = getSession(id);
            if (duplicateNames.recordRenewal(session)) {
                reserveName(session.workerName());
            }
            if (session.suspected()) {
                LOGGER.info("Ending the suspicion of session {}", id);
                commits.add(commands.executeCommand(new Command.SetSessionSuspected(id, false)));
            }
        }
        return CompletableFuture.allOf(commits.toArray(CompletableFuture<?>[]::new))
                .thenApply(unused -> new RenewalResult(sessions.stream()
                        .filter(id -> !renewalTicks.containsKey(id) || refusedSessions.contains(id))
                        .collect(Collectors.toSet())));
    }

    /** Returns the command that closes session {@code id}. One that never renewed in this term was silent throughout. */
    public Command createCloseCommand(SessionId id) {
        Long renewalTimeMs = renewalTimesMs.get(id);
        return new Command.CloseSession(id, renewalTimeMs == null ? 0 : renewalTimeMs + MAX_RENEWAL_GAP_MS);
    }

    /** Must be called at intervals of at least {@link #TICK_MS}. */
    public void handleTick() {
        if (leadershipConfirmed) {
            leadershipConfirmed = false;
            tickCount++;
            checkSilentSessions();
        }
        loop.handleCompletion(leadershipCheck.get(), unused -> leadershipConfirmed = true, error -> {});
    }

    private void checkSilentSessions() {
        for (Map.Entry<SessionId, Long> entry : renewalTicks.entrySet()) {
            SessionId id = entry.getKey();
            if (getSession(id).isUnclaimed()) {
                entry.setValue(tickCount);
            }
            // The renewal may have arrived just before the tick that followed it.
            long silenceMs = (tickCount - entry.getValue() - 1) * TICK_MS;
            long totalSilenceMs = silenceMs + inheritedSilenceMs.getOrDefault(id, 0L);
            long timerMs = suspectedDurationMs.applyAsLong(getSession(id));
            // Only a suspicion proves that no earlier leader has renewed the session since it logged the silence.
            long leaseAgeMs = Math.max(getSession(id).suspected() ? totalSilenceMs : silenceMs, timerMs);
            if (leaseAgeMs >= getSession(id).leaseMs() + settings.leaseMarginMs()) {
                // A lease bounds only the builds of workers.
                if (!id.equals(SessionId.PREVIOUS_EPOCH) || mayEndPreviousEpoch.getAsBoolean()) {
                    expiredSessions.add(id);
                }
            } else if (totalSilenceMs >= settings.suspicionTimeoutMs()
                    && !getSession(id).suspected()) {
                proposeCommand(id, new Command.SetSessionSuspected(id, true));
            } else {
                // Without an inherited value, the count of ticks may have begun before the suspicion.
                boolean countsTicks =
                        inheritedSilenceMs.containsKey(id) || !getSession(id).suspected();
                recordSilence(getSession(id), Math.max(countsTicks ? totalSilenceMs : 0, timerMs));
            }
        }
        List.copyOf(expiredSessions).forEach(this::expireSession);
    }

    private void expireSession(SessionId id) {
        expiredSessions.add(id);
        renewalTicks.remove(id);
        proposeCommand(id, createCloseCommand(id));
    }

    /** Logs silence only early in a term, because a leader that outlasts a lease expires every session that it inherits. */
    private void recordSilence(WorkerSession session, long silentMs) {
        boolean hasGrown = tickCount * TICK_MS < session.leaseMs() + settings.leaseMarginMs()
                && silentMs - session.silentMs()
                        >= Math.max(MAX_RENEWAL_GAP_MS, settings.suspicionTimeoutMs() / RECORDS_PER_SUSPICION_TIMEOUT);
        boolean hasRenewed = !session.suspected()
                && !inheritedSilenceMs.containsKey(session.id())
                && Math.max(0, silentMs) < session.silentMs();
        if (hasGrown || hasRenewed) {
            proposeCommand(
                    session.id(),
                    new Command.RecordSilence(session.id(), session.suspected(), hasGrown ? silentMs : 0));
        }
    }

    /** Returns whether another running worker has had the name of {@code session} first. */
    private boolean isDuplicate(WorkerSession session) {
        SessionId owner = ownersByName.get(session.workerName());
        return owner != null
                && !owner.equals(session.id())
                && !getSession(owner).suspected();
    }

    /** Reserves {@code workerName} for its oldest session that is being renewed. */
    private void reserveName(String workerName) {
        LOGGER.warn(
                "Several running workers have the name {}, so all but the first are refused; give each its own with --name",
                workerName);
        renewalTicks.entrySet().stream()
                .filter(entry -> (tickCount - entry.getValue()) * TICK_MS <= MAX_RENEWAL_GAP_MS)
                .map(Map.Entry::getKey)
                .filter(id -> getSession(id).workerName().equals(workerName))
                .findFirst()
                .ifPresent(id -> ownersByName.put(workerName, id));
    }

    private WorkerSession getSession(SessionId id) {
        return Objects.requireNonNull(ledger.findSession(id));
    }

    /** Proposes one command per session at a time. A later tick repeats one that is skipped or fails. */
    private void proposeCommand(SessionId id, Command command) {
        if (sessionsWithProposal.add(id)) {
            LOGGER.atLevel(command instanceof Command.RecordSilence ? Level.DEBUG : Level.INFO)
                    .log("Proposing {}", command);
            loop.handleCompletion(
                    commands.executeCommand(command),
                    rejection -> sessionsWithProposal.remove(id),
                    error -> sessionsWithProposal.remove(id));
        }
    }
}
