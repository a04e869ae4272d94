package io.mergeq.worker;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.SessionId;

/** Receives what a worker really does, as evidence that is independent of the coordinators' log. */
public interface ActivityRecorder {
    /** Called before the build starts. It stops by {@code deadlineMs} on the event loop's clock, unless that is extended. */
    void recordBuildStart(SessionId session, BuildRequest request, long deadlineMs);

    /** Called after the build has stopped and before its report is sent. */
    void recordBuildStop(SessionId session, BuildId build, BuildReport report);

    /** Called when the lease of a session with running builds is extended. */
    void recordLeaseExtension(SessionId session, long deadlineMs);

    /** Called when a session stops accepting builds and aborts those that run. */
    void recordSessionEnd(SessionId session, String reason);
}
