package io.mergeq.core.ledger;

import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What is fixed when a build is funded.
 *
 * @param ordinal the number of builds funded for {@code head} before this one
 * @param assumesLanded the dependencies in the build's tree, in queue order; for a probe, the pending stack ancestors
 * @param assumesNotLanded the other unresolved dependencies, in queue order; empty for a probe
 * @param mainlineLength the number of changes that had landed at funding
 * @param mainlineCommit the mainline's tip at funding, or null without a repository
 * @param job the {@link RequiredJob} that {@code session} runs. A build with jobs has the job, session and worker of its first
 *     run, and once it has finished, those of the run that decided its result
 * @param parent the build to which this run of a job belongs
 */
public record BuildSpec(
        BuildId id,
        ChangeId head,
        BuildKind kind,
        int ordinal,
        ChangeList assumesLanded,
        ChangeList assumesNotLanded,
        long mainlineLength,
        SessionId session,
        String workerName,
        long fundedAtMs,
        @Nullable String mainlineCommit,
        @Nullable String job,
        @Nullable BuildId parent) {

    /** Creates a build of a queue without a repository. */
    public BuildSpec(
            BuildId id,
            ChangeId head,
            BuildKind kind,
            int ordinal,
            List<ChangeId> assumesLanded,
            List<ChangeId> assumesNotLanded,
            long mainlineLength,
            SessionId session,
            String workerName,
            long fundedAtMs) {
        this(
                id,
                head,
                kind,
                ordinal,
                new ChangeList.Ids(assumesLanded),
                new ChangeList.Ids(assumesNotLanded),
                mainlineLength,
                session,
                workerName,
                fundedAtMs,
                null,
                null,
                null);
    }

    /** See {@link WorkerSession#createWorkerKey}. */
    public String getWorkerKey() {
        return WorkerSession.createWorkerKey(workerName, job);
    }

    BuildSpec createRun(BuildId runId, String runJob, WorkerSession runSession, long nowMs) {
        ChangeList none = new ChangeList.Ids(List.of());
        return new BuildSpec(
                runId,
                head,
                kind,
                ordinal,
                none,
                none,
                mainlineLength,
                runSession.id(),
                runSession.workerName(),
                nowMs,
                mainlineCommit,
                runJob,
                id);
    }

    BuildSpec withWorkerOf(BuildSpec run) {
        return new BuildSpec(
                id,
                head,
                kind,
                ordinal,
                assumesLanded,
                assumesNotLanded,
                mainlineLength,
                run.session,
                run.workerName,
                fundedAtMs,
                mainlineCommit,
                run.job,
                parent);
    }
}
