package io.mergeq.core;

import org.jspecify.annotations.Nullable;

/** Read access to submissions, with their payloads. It is valid only on the thread that applies commands. */
public interface SubmissionView {
    /** Returns the submission of a pending or final change. */
    @Nullable
    Submission findSubmission(ChangeId id);

    UndecidedChanges getUndecidedChanges();
}
