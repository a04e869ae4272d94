package io.mergeq.coordinator.simulation;

import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.SessionId;
import java.util.List;

/** A build as a worker really ran it. */
final class Execution {
    final SessionId session;
    final BuildRequest request;

    /** The real time at which it stopped, or else its lease deadline. */
    long endAtMs;

    BuildResult result = BuildResult.LOST;

    Execution(SessionId session, BuildRequest request, long endAtMs) {
        this.session = session;
        this.request = request;
        this.endAtMs = endAtMs;
    }

    List<ChangeId> getTree() {
        return request.changes().stream().map(BuildRequest.TreeChange::id).toList();
    }

    List<ChangeId> getMembers() {
        return request.listMembers().stream().map(BuildRequest.Member::id).toList();
    }

    @Override
    public String toString() {
        return request.id() + " on " + session;
    }
}
