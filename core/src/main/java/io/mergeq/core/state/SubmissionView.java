package io.mergeq.core.state;

import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Submission;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Read access to submissions, with their payloads. It is valid only on the thread that applies commands. */
public interface SubmissionView {
    /** Returns the submission of a pending or final change. */
    @Nullable
    Submission findSubmission(ChangeId id);

    /** Takes constant time if {@code knownEntry} comes from an earlier call. */
    SubmissionLog.Read readSubmissionLog(SubmissionLog.@Nullable Entry knownEntry);

    /** Returns the requests of the running builds of change {@code id}. Each is created when the stream reaches it. */
    Stream<BuildRequest> streamBuildRequests(ChangeId id);
}
