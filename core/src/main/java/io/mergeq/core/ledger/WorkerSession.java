package io.mergeq.core.ledger;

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
        long silentMs) {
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
        this(id, workerName, slotCount, leaseMs, suspected, claim, labels, false, 0);
    }

    public WorkerSession(SessionId id, String workerName, int slotCount, long leaseMs, boolean suspected) {
        this(id, workerName, slotCount, leaseMs, suspected, null, List.of());
    }

    /** Returns whether the session waits for a CI job. It has no worker yet, so it needs no lease. */
    public boolean isUnclaimed() {
        return claim == null && id.isJobSession();
    }

    public WorkerSession withClaim(JobClaim newClaim) {
        return new WorkerSession(id, workerName, slotCount, leaseMs, suspected, newClaim, labels, preferred, silentMs);
    }

    WorkerSession withPreference(boolean isPreferred) {
        return new WorkerSession(id, workerName, slotCount, leaseMs, suspected, claim, labels, isPreferred, silentMs);
    }

    WorkerSession withSilence(boolean isSuspected, long newSilentMs) {
        return new WorkerSession(
                id, workerName, slotCount, leaseMs, isSuspected, claim, labels, preferred, newSilentMs);
    }

    WorkerSession withLabels(List<String> newLabels) {
        return new WorkerSession(id, workerName, slotCount, leaseMs, suspected, claim, newLabels, preferred, silentMs);
    }

    /** Returns the key of a worker's health and quarantine, which are separate for each required job. */
    public static String createWorkerKey(String workerName, @Nullable String job) {
        return job == null ? workerName : workerName + "/" + job;
    }
}
