package io.mergeq.coordinator.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.HealthProblem;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.SessionLimits;
import io.mergeq.protocol.session.WorkerMessage;
import io.mergeq.protocol.session.WorkerMessageCodec;
import io.mergeq.protocol.session.WorkerProblem;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkerProblemCheckTest {
    private static final WorkerProblem FULL_DISK = new WorkerProblem(WorkerProblem.Kind.DISK_FULL, "has a full disk");

    private Instant now = Instant.EPOCH;
    private final ClusterHealth health = new ClusterHealth(() -> now);
    private final WorkerProblemCheck check = new WorkerProblemCheck(health, () -> now);

    @Test
    void problemLastsUntilEachWorkerOmitsItOrIsSilent() {
        sendHeartbeat("first", FULL_DISK);
        sendHeartbeat("second", FULL_DISK, new WorkerProblem(WorkerProblem.Kind.CANNOT_FETCH, "cannot fetch"));
        assertThat(listProblems())
                .containsExactly(
                        "WORKER_CANNOT_FETCH: second cannot fetch",
                        "WORKER_DISK_FULL: first has a full disk; at least 2 workers have such a problem");

        sendHeartbeat("second");
        assertThat(listProblems()).containsExactly("WORKER_DISK_FULL: first has a full disk");

        now = now.plusSeconds(31);
        assertThat(listProblems()).isEmpty();
    }

    private void sendHeartbeat(String workerName, WorkerProblem... problems) {
        WorkerMessage heartbeat = new WorkerMessage.Heartbeat(
                new SessionId(workerName),
                workerName,
                1,
                false,
                0,
                List.of(),
                List.of(),
                List.of(problems),
                SessionLimits.NONE,
                List.of());
        check.recordHeartbeat((WorkerMessage.Heartbeat)
                WorkerMessageCodec.decodeMessage(WorkerMessageCodec.encodeMessage(heartbeat)));
    }

    private List<String> listProblems() {
        health.runChecks();
        return health.listProblems().stream()
                .map((HealthProblem problem) -> problem.kind() + ": " + problem.message())
                .toList();
    }
}
