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
        @Nullable String mainlineCommit) {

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
                null);
    }
}
