package io.mergeq.benchmarks.cluster;

import com.google.common.collect.Lists;
import io.mergeq.api.QueueSummary;
import io.mergeq.api.SubmitRequest;
import io.mergeq.api.client.QueueClient;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.cli.cluster.NodeReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures a cluster whose pending changes all share one target.  */
@Command(name = "cluster-shared-target", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class SharedTargetClusterBenchmark implements Callable<Integer> {
    private static final int WORKER_COUNT = 4;
    private static final int BUDGET = 800;
    private static final int BATCH_SIZE = 100;
    private static final long READ_INTERVAL_MS = 20;

    @Mixin
    private LaunchOptions launchOptions = new LaunchOptions();

    @Option(names = "--pending", split = ",", description = "The queue lengths to measure, ascending.")
    private List<Integer> pendingCounts = List.of(1_000, 4_000, 10_000);

    @Option(names = "--seconds", description = "How long to measure each length.")
    private int durationS = 15;

    @Option(names = "--build-seconds", description = "The duration of a build.")
    private int buildDurationS = 5;

    private int submittedCount;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SharedTargetClusterBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (BenchmarkCluster cluster = BenchmarkCluster.start(launchOptions, WORKER_COUNT, BUDGET)) {
            List<QueueClient> clients = cluster.createClients();
            QueueClient client = clients.get(0);

            for (int pendingCount : pendingCounts) {
                submitChanges(client, pendingCount);
                measureReads(clients, "change-" + (submittedCount - 1));
                for (NodeReport node : cluster.listNodes()) {
                    if (node.leader()) {
                        HistoryBenchmark.printLiveHeap(
                                node.name(),
                                ProcessHandle.of(Objects.requireNonNull(node.pid()))
                                        .orElseThrow());
                    }
                }
            }
        }
        return 0;
    }

    private void submitChanges(QueueClient client, int pendingCount) {
        SimulationSpec simulation = SimulationSpec.of(buildDurationS, 0, List.of());
        int firstIndex = submittedCount;
        submittedCount += pendingCount - client.getQueueSummary().pendingCount();
        List<SubmitRequest> requests = IntStream.range(firstIndex, submittedCount)
                .mapToObj(index -> new SubmitRequest(
                        "change-" + index, "author-" + index, null, List.of("shared"), 50, null, simulation))
                .toList();
        Latencies latencies = new Latencies();
        for (List<SubmitRequest> batch : Lists.partition(requests, BATCH_SIZE)) {
            measureCall(latencies, () -> client.submitChanges(batch));
        }
        System.out.printf(
                "%d pending, batch submission: %s%n", client.getQueueSummary().pendingCount(), latencies);
    }

    private void measureReads(List<QueueClient> clients, String lastId) throws InterruptedException {
        long previousLandedCount = clients.get(0).getQueueSummary().landedCount();
        Latencies latencies = new Latencies();
        long endNs = System.nanoTime() + Duration.ofSeconds(durationS).toNanos();
        while (System.nanoTime() < endNs) {
            for (QueueClient client : clients) {
                measureCall(latencies, () -> client.getChange(lastId));
                Thread.sleep(READ_INTERVAL_MS);
            }
        }
        QueueSummary queue = clients.get(0).getQueueSummary();
        System.out.printf(
                "read of the last change: %s%n%d landed, %d builds running%n",
                latencies, queue.landedCount() - previousLandedCount, queue.runningBuildCount());
    }

    private static void measureCall(Latencies latencies, Runnable call) {
        long startNs = System.nanoTime();
        call.run();
        latencies.addSample((System.nanoTime() - startNs) / 1e6);
    }
}
