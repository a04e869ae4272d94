package io.mergeq.core.state;

import io.mergeq.core.model.DeferredFailure;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.QueueMode;
import io.mergeq.core.model.Verdict;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A failed build whose assumptions held.
 *
 * @param target the head's failed target, when only the assumptions about dependencies that affect it had to hold;
 *     null when the build named none of the head's targets and every assumption held
 */
public record MatchingFailure(Build build, @Nullable String target) {
    /** Returns the verdict that names this failure, and the conflicts that {@code proposal} names. */
    @Internal
    public Verdict.Failed createVerdict(QueueMode mode, DeferredFailure proposal) {
        String job = build.getSpec().job();
        String message = (job == null ? "" : "job " + job + " of ") + "build " + build.getId() + " failed"
                + (target == null ? "" : " on target " + target);
        String details =
                Objects.requireNonNull(build.getRecord().completion()).report().message();
        if (mode == QueueMode.GIT && !details.isEmpty()) {
            message += ": " + details;
        }
        return new Verdict.Failed(
                FailureReason.BUILD_FAILED,
                message,
                build.getId(),
                target,
                proposal.conflictsWith(),
                proposal.conflictCandidates());
    }
}
