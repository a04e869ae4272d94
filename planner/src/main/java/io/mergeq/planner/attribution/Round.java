package io.mergeq.planner.attribution;

import io.mergeq.core.command.Command;
import io.mergeq.core.model.Fault;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.SlotLedger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The commands of one planning round, the slots that they take, and the earliest time for which a monitor waits. */
final class Round {
    final long nowMs;
    final List<Command> commands = new ArrayList<>();

    /** Whether a monitor found the workers of a required job busy. */
    boolean isSlotAwaited;

    /** Whether a monitor needs a slot that it did not get. */
    boolean lacksSlot;

    private final SlotLedger ledger;
    private final List<SessionId> reservedSlots = new ArrayList<>();
    private long nextRoundAtMs = Long.MAX_VALUE;

    Round(SlotLedger ledger, long nowMs) {
        this.ledger = ledger;
        this.nowMs = nowMs;
    }

    long getNextRoundAtMs() {
        return nextRoundAtMs;
    }

    /** Returns whether {@code dueAtMs} has been reached, and otherwise requests a round for it. */
    boolean isDue(long dueAtMs) {
        if (dueAtMs > nowMs) {
            nextRoundAtMs = Math.min(nextRoundAtMs, dueAtMs);
        }
        return dueAtMs <= nowMs;
    }

    /** Returns whether a slot is free for a build that needs one. */
    boolean hasFreeSlot() {
        lacksSlot |= ledger.getFreeSlotCount() == 0;
        return ledger.getFreeSlotCount() > 0 && hasUnusedBudget();
    }

    /** Returns whether the budget allows a build that needs a slot. */
    boolean hasUnusedBudget() {
        boolean hasUnusedBudget = ledger.countUnusedBudget() > reservedSlots.size();
        lacksSlot |= !hasUnusedBudget;
        return hasUnusedBudget;
    }

    /** Reserves a slot as {@link SlotLedger#findPreferredSession} chooses it, or returns null. */
    @Nullable
    SessionId reserveSlot(@Nullable String job, List<Predicate<String>> preferredWorkers) {
        SessionId session = hasUnusedBudget()
                ? reserveSlotOf(ledger.findPreferredSession(job, preferredWorkers, this::hasFreeSlot))
                : null;

        isSlotAwaited |= session == null && job != null && ledger.hasActiveWorker(job, name -> true);
        return session;
    }

    /** Reserves a slot of the quarantined worker of {@code fault}, or returns null. */
    @Nullable
    SessionId reserveTestSlot(Fault fault) {
        return reserveSlotOf(ledger.getCluster()
                .streamTestSessions(fault.workerName())
                .filter(session -> hasUnusedBudget() && hasFreeSlot(session) && ledger.canRunJob(session, fault.job()))
                .findFirst()
                .orElse(null));
    }

    private boolean hasFreeSlot(WorkerSession session) {
        return ledger.getCluster().countFreeSlots(session) > Collections.frequency(reservedSlots, session.id());
    }

    private @Nullable SessionId reserveSlotOf(@Nullable WorkerSession session) {
        if (session == null) {
            lacksSlot = true;
            return null;
        }
        reservedSlots.add(session.id());
        return session.id();
    }
}
