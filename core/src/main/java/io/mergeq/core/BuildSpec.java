package io.mergeq.core;

import java.util.List;

/**
 * What is fixed when a build is funded.
 *
 * @param ordinal the number of builds funded for {@code head} before this one
 * @param assumesLanded the dependencies in the build's tree, in queue order; for a probe, the pending stack ancestors
 * @param assumesNotLanded the other unresolved dependencies, in queue order; empty for a probe
 * @param mainlineLength the number of changes that had landed at funding
 */
public record BuildSpec(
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
    public BuildSpec {
        assumesLanded = List.copyOf(assumesLanded);
        assumesNotLanded = List.copyOf(assumesNotLanded);
    }
}
