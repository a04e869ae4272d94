package io.mergeq.git.submission;

import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.ChangeId;

/** The answer to a {@link BranchRequest}. */
public sealed interface SubmissionResult {
    /** The branch is change {@code id}: the requested id, or that of the pending change of the same branch and commit. */
    record Accepted(ChangeId id) implements SubmissionResult {}

    record Rejected(Rejection rejection) implements SubmissionResult {}
}
