package io.mergeq.core.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An open worker session.
 *
 * @param leaseMs the duration of each of its leases, whichever coordinator grants or expires them
 * @param suspected whether the leader found it silent; a suspected session gets no builds
 * @param claim the CI job that has claimed the session, if any
 * @param labels decide which {@link RequiredJob}s the session gets. Stored from rules version 3 on
 * @param preferred whether the session gets builds before job sessions without this flag. From rules version 4 on, a claim sets it
 * @param silentMs a lower bound on the time without a renewal since {@code suspected} last changed
 * @param limits null if there are none, as before rules version 5
 */
public record WorkerSession(
        SessionId id,
        String workerName,
        int slotCount,
        long leaseMs,
        boolean suspected,
        @Nullable JobClaim claim,
        List<String> labels,
        boolean preferred,
        long silentMs,
        @Nullable SessionLimits limits) {
    /** Stands for the team's CI wherever a worker is chosen. It is never open, and only the budget limits its runs. */
    public static final WorkerSession TEAM_CI = new WorkerSession(SessionId.NONE, "(ci)", Integer.MAX_VALUE, 0, false);

    public WorkerSession {
        labels = List.copyOf(labels);
    }

    public WorkerSession(
            SessionId id,
            String workerName,
            int slotCount,
            long leaseMs,
            boolean suspected,
            @Nullable JobClaim claim,
            List<String> labels) {
        this(id, workerName, slotCount, leaseMs, suspected, claim, labels, false, 0, null);
    }

    public WorkerSession(SessionId id, String workerName, int slotCount, long leaseMs, boolean suspected) {
        this(id, workerName, slotCount, leaseMs, suspected, null, List.of());
    }

    /** Returns whether the session waits for a CI job. It has no worker yet, so it needs no lease. */
    public boolean isUnclaimed() {
        return claim == null && id.isJobSession();
    }

    public WorkerSession withClaim(JobClaim newClaim) {
        return new WorkerSession(
                id, workerName, slotCount, leaseMs, suspected, newClaim, labels, preferred, silentMs, limits);
    }

    public WorkerSession withPreference(boolean isPreferred) {
        return new WorkerSession(
                id, workerName, slotCount, leaseMs, suspected, claim, labels, isPreferred, silentMs, limits);
    }

    public WorkerSession withSilence(boolean isSuspected, long newSilentMs) {
        return new WorkerSession(
                id, workerName, slotCount, leaseMs, isSuspected, claim, labels, preferred, newSilentMs, limits);
    }

    public WorkerSession withLabels(List<String> newLabels) {
        return new WorkerSession(
                id, workerName, slotCount, leaseMs, suspected, claim, newLabels, preferred, silentMs, limits);
    }

    public SessionLimits getLimits() {
        return limits == null ? SessionLimits.NONE : limits;
    }

    public WorkerSession withLimits(SessionLimits newLimits) {
        return new WorkerSession(
                id,
                workerName,
                slotCount,
                leaseMs,
                suspected,
                claim,
                labels,
                preferred,
                silentMs,
                newLimits.equals(SessionLimits.NONE) ? null : newLimits);
    }

    /** Returns the key of a worker's health and quarantine, which are separate for each required job. */
    public static String createWorkerKey(String workerName, @Nullable String job) {
        return job == null ? workerName : workerName + "/" + job;
    }
}
