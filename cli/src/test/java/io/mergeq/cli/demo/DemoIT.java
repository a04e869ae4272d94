package io.mergeq.cli.demo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.mergeq.cli.testing.CommandProcess;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {
    private static final int NODE_COUNT = 7;

    @TempDir
    Path temporaryDirectory;

    @Test
    void reportsLatencyAndPromisesAndLeavesNothingBehind() {
        try (CommandProcess demo = startDemo("demo", "--minutes=2", "--speedup=300")) {
            List<ProcessHandle> nodes = waitForNodes(demo);

            assertThat(demo.waitForResult().assertSuccess().standardOutput())
                    .containsPattern("p50 [\\d.]+, p95 [\\d.]+, p99 [\\d.]+")
                    .contains("P1", "P2", "P3");
            assertCleanedUp(nodes);
        }
    }

    @Test
    void stopsItsNodesWhenTerminated() {
        try (CommandProcess demo = startDemo("demo")) {
            List<ProcessHandle> nodes = waitForNodes(demo);

            CommandProcess.sendSignal("TERM", demo.getHandle().pid());

            assertThat(demo.waitForResult().exitStatus()).isNotZero();
            assertCleanedUp(nodes);
        }
    }

    private CommandProcess startDemo(Object... arguments) {
        return CommandProcess.startMergeq(
                Map.of("MERGEQ_JAVA_OPTS", "-Djava.io.tmpdir=" + temporaryDirectory), arguments);
    }

    private static List<ProcessHandle> waitForNodes(CommandProcess demo) {
        return await("the demo's nodes")
                .atMost(CommandProcess.TIMEOUT)
                .until(() -> demo.getHandle().children().toList(), children -> children.size() == NODE_COUNT);
    }

    private void assertCleanedUp(List<ProcessHandle> nodes) {
        assertThat(nodes).noneMatch(ProcessHandle::isAlive);
        assertThat(temporaryDirectory).isEmptyDirectory();
    }
}
