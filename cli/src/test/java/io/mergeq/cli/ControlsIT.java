package io.mergeq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergeq.api.ApiJson;
import io.mergeq.api.BuildDetail;
import io.mergeq.api.ChangeState;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.testing.Changes;
import io.mergeq.cli.testing.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Operates one cluster of real processes through the command line. */
class ControlsIT {
    private static final int BUDGET = 12;
    private static final List<String> WORKERS = List.of("worker-1", "worker-2");

    @AutoClose
    private static ProcessCluster cluster;

    private static QueueClient client;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster =
                ProcessCluster.start(directory, "--workers", WORKERS.size(), "--budget", BUDGET, "--max-group-size", 1);
        client = cluster.createClient();
    }

    @Test
    void quarantineIsListedAndEndsByCommandOrAtItsEndTime() {
        assertThat(runCommand("quarantine", "Cart#adds an item", "--until", "7d", "--reason", "slow disk"))
                .contains("Cart#adds an item", "admin", "slow disk");
        assertThat(runCommand("tests")).contains("No flaky test", "Cart#adds an item");
        assertThat(runCommand("quarantine", "Cart#adds an item", "--end")).contains("No test is quarantined");

        ProcessCluster.waitUntil(
                "an accepted short quarantine",
                () -> cluster.runCommand("quarantine", "short", "--until", "5s").exitStatus() == 0);
        ProcessCluster.waitUntil(
                "its end", () -> client.getTestStatistics().quarantines().isEmpty());
        assertThat(runCommand("controls", "--limit", 1)).contains("expiry", "test_quarantine_ended", "short");
    }

    @Test
    void workersStayWithinABudgetThatIsLoweredBeforeAFailover() throws IOException {
        for (int index = 0; index < BUDGET; index++) {
            Changes.submitChange(client, "long" + index, "long" + index, 3_600);
        }
        ProcessCluster.waitUntil(
                "a full budget",
                () -> readBuildRecords().stream()
                                .mapToInt(ControlsIT::getCountDelta)
                                .sum()
                        == BUDGET);
        assertThat(runCommand("budget", 3)).contains("budget 3 requested, 12 effective");
        for (int index = 0; index < 20; index++) {
            Changes.submitChange(client, "short" + index, "short" + index, 0.2);
        }
        cluster.killNode(cluster.findLeader());
        for (int index = 0; index < BUDGET; index++) {
            client.cancelChange("long" + index);
        }
        for (int index = 0; index < 20; index++) {
            assertThat(Changes.waitForFinalState(client, "short" + index)).isEqualTo(ChangeState.LANDED);
        }

        int runningCount = 0;
        List<Integer> countsAtLaterStarts = new ArrayList<>();
        for (JsonNode record : readBuildRecords()) {
            runningCount += getCountDelta(record);
            assertThat(runningCount).isLessThanOrEqualTo(BUDGET);
            if (record.path("head").asText().startsWith("short")) {
                countsAtLaterStarts.add(runningCount);
            }
        }
        assertThat(countsAtLaterStarts).hasSizeGreaterThanOrEqualTo(20).allMatch(count -> count <= 3);
        assertThat(client.getQueueSummary().effectiveBudget()).isEqualTo(3);
        cluster.restartStoppedNodes();
        client.getControls().setBudget(BUDGET);
    }

    @Test
    void pausesDrainsAndPrioritizesAndListsWhoDid() {
        runCommand("pause", "--reason", "release freeze");
        runCommand("drain", "worker-1", "--wait");
        Changes.submitChange(client, "fix", "app", 0.01);
        runCommand("urgent", "fix");
        ProcessCluster.waitUntil(
                "a passed build",
                () -> client.getChange("fix").builds().stream()
                        .anyMatch(build -> build.result() == BuildDetail.Result.PASSED));

        assertThat(runCommand("status")).contains("by admin: release freeze", "pending, urgent");
        assertThat(runCommand("workers")).containsPattern("worker-1 +drained").containsPattern("worker-2 +active");
        assertThat(client.getChange("fix").builds())
                .extracting(BuildDetail::worker)
                .containsOnly("worker-2");

        runCommand("urgent", "--clear", "fix");
        runCommand("undrain", "worker-1");
        runCommand("resume");

        assertThat(Changes.waitForFinalState(client, "fix")).isEqualTo(ChangeState.LANDED);
        assertThat(runCommand("controls", "--limit", 6))
                .containsSubsequence(
                        "admin",
                        "landing_resumed",
                        "drained=false",
                        "urgent=false",
                        "urgent=true",
                        "drained=true",
                        "release freeze");
        assertThat(runCommand("events", "--cursor", 0))
                .startsWith("1 ")
                .containsSubsequence("landing_resumed", "change_landed change=\"fix\"");
    }

    private static String runCommand(Object... arguments) {
        return cluster.runCommand(arguments).assertSuccess().standardOutput();
    }

    /** Returns the workers' records of build starts and stops by time. Within one millisecond, stops come first. */
    private static List<JsonNode> readBuildRecords() throws IOException {
        List<JsonNode> records = new ArrayList<>();
        for (String worker : WORKERS) {
            String log = Files.readString(cluster.getDataDirectory(worker).resolve("activity.jsonl"));
            for (String line :
                    log.substring(0, log.lastIndexOf('\n') + 1).lines().toList()) {
                records.add(ApiJson.MAPPER.readTree(line));
            }
        }
        records.removeIf(record -> getCountDelta(record) == 0);
        records.sort(Comparator.<JsonNode>comparingLong(
                        record -> record.get("time_ms").longValue())
                .thenComparingInt(ControlsIT::getCountDelta));
        return records;
    }

    private static int getCountDelta(JsonNode record) {
        return switch (record.get("type").asText()) {
            case "build_started" -> 1;
            case "build_stopped" -> -1;
            default -> 0;
        };
    }
}
