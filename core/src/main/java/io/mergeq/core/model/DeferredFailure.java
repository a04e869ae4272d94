package io.mergeq.core.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A failure that waits for the leader's {@link FailureDecision}.
 *
 * @param rejection the verdict, if git and not a build's command has refused the change
 */
public record DeferredFailure(
        @Nullable ChangeId conflictsWith, List<ChangeId> conflictCandidates, Verdict.@Nullable Failed rejection) {
    public DeferredFailure(@Nullable ChangeId conflictsWith, List<ChangeId> conflictCandidates) {
        this(conflictsWith, conflictCandidates, null);
    }
}
