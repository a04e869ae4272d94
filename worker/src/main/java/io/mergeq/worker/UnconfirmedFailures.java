package io.mergeq.worker;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.FailedTest;
import io.mergeq.protocol.session.WorkerMessage;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The failures of running builds, which every heartbeat repeats until a grant answers one that had them. A change of the leader can still
 * lose them, which only delays the evidence until the build's report.
 */
final class UnconfirmedFailures {
    private final Map<BuildId, Integer> failureCounts = new HashMap<>();
    private final Map<BuildId, Update> updates = new LinkedHashMap<>();

    private record Update(WorkerMessage.RunFailures failures, long firstSentAtMs) {}

    void updateBuild(BuildId build, List<FailedTest> tests, long nowMs) {
        if (tests.size() > failureCounts.getOrDefault(build, 0)) {
            failureCounts.put(build, tests.size());
            updates.put(build, new Update(new WorkerMessage.RunFailures(build, tests), nowMs));
        }
    }

    /** An earlier heartbeat of the same millisecond may have lacked the failures, so only a later one confirms them. */
    void confirmHeartbeat(long sentAtMs) {
        updates.values().removeIf(update -> update.firstSentAtMs() < sentAtMs);
    }

    void removeBuild(BuildId build) {
        failureCounts.remove(build);
        updates.remove(build);
    }

    List<WorkerMessage.RunFailures> listFailures() {
        return updates.values().stream().map(Update::failures).toList();
    }
}
