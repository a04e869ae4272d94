package io.mergeq.core.model;

import org.jspecify.annotations.Nullable;

/**
 * What is fixed when a {@link Run} takes its slot.
 *
 * @param id names the run to its worker and in the log store. The only run of a build without jobs has the build's id
 * @param head the head of its build
 * @param job the {@link RequiredJob}, or null for the worker's own command
 * @param session {@link SessionId#NONE} on the team's CI
 */
public record RunSpec(
        BuildId id,
        BuildId build,
        ChangeId head,
        BuildKind kind,
        @Nullable String job,
        SessionId session,
        String workerName,
        long startedAtMs) {

    public boolean hasSession() {
        return !session.equals(SessionId.NONE);
    }

    /** Returns whether the run stands for a branch on the team's CI that lost entries or another cluster had pushed. It has no build. */
    public boolean isAdopted() {
        return !hasSession() && id.equals(build);
    }

    /** See {@link WorkerSession#createWorkerKey}. */
    public String getWorkerKey() {
        return WorkerSession.createWorkerKey(workerName, job);
    }
}
