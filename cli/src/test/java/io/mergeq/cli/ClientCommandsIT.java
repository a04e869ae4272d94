package io.mergeq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergeq.api.ApiJson;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.ChangeState;
import io.mergeq.api.events.LogEntry;
import io.mergeq.cli.testing.InProcessCommands;
import io.mergeq.cli.testing.ProcessCluster;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadFile;
import io.mergeq.verification.log.HistoryChecker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientCommandsIT {
    @TempDir
    static Path root;

    private static ProcessCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = ProcessCluster.start(root, "--workers=2");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void reportsVerdictInExitStatus() {
        cluster.runCommand("submit", "--id=good", "--targets=app", "--duration-s=0.1", "--wait")
                .assertSuccess();
        cluster.runCommand(
                        "submit", "--id=bad", "--targets=app", "--duration-s=0.1", "--failure-probability=1", "--wait")
                .assertExitStatus(ExitStatus.NEGATIVE_RESULT);

        assertThat(getState("good")).isEqualTo(ChangeState.LANDED);
        assertThat(getState("bad")).isEqualTo(ChangeState.FAILED);
    }

    @Test
    void listsPendingChangeAndLetsOnlyItsSubmitterCancelIt() {
        String submitter = addUser("mei");
        String otherUser = addUser("jun");
        cluster.runCommand("submit", submitter, "--id=slow", "--targets=library", "--duration-s=3600")
                .assertSuccess();
        cluster.runCommand("submit", submitter, "--id=slow", "--targets=other")
                .assertExitStatus(ExitStatus.USAGE_ERROR);
        assertThat(cluster.runCommand("list").assertSuccess().standardOutput()).containsPattern("slow +pending");

        cluster.runCommand("cancel", otherUser, "slow").assertExitStatus(ExitStatus.NEGATIVE_RESULT);
        assertThat(getState("slow")).isEqualTo(ChangeState.PENDING);

        cluster.runCommand("cancel", submitter, "slow").assertSuccess();
        assertThat(getState("slow")).isEqualTo(ChangeState.CANCELLED);
    }

    @Test
    void replaysWorkloadAndChecksItsLog() throws IOException {
        Path workloadFile = root.resolve("workload.jsonl");
        Path eventsFile = root.resolve("events.jsonl");
        InProcessCommands.runCommand(
                        "workload",
                        "generate",
                        "peak",
                        "--hours=0.1",
                        "--min-duration-s=60",
                        "--max-duration-s=120",
                        "--output",
                        workloadFile)
                .assertSuccess();

        JsonNode result = cluster.runCommand("replay", workloadFile, "--speedup=120", "--events", eventsFile, "--json")
                .assertSuccess()
                .parseJson();

        List<LogEntry> entries = ApiJson.MAPPER
                .readerFor(LogEntry.class)
                .<LogEntry>readValues(eventsFile.toFile())
                .readAll();
        Workload workload = WorkloadFile.readWorkload(workloadFile);
        assertThat(HistoryChecker.forReplay(workload, 30).checkLog(entries).violation())
                .isNull();
        assertThat(result.get("landed").asInt())
                .isGreaterThan(workload.changes().size() / 2);
    }

    private static ChangeState getState(String id) {
        return cluster.runCommand("status", id, "--json")
                .parseJson(ChangeDetail.class)
                .state();
    }

    /** Returns the flag that selects the new user's configuration. */
    private static String addUser(String name) {
        return "--config="
                + InProcessCommands.runCommand("cluster", "add-user", name, "--data-dir", root, "--json")
                        .assertSuccess()
                        .parseJson()
                        .get("client_config")
                        .asText();
    }
}
