package io.mergeq.benchmarks.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.mergeq.cli.cluster.NodeReport;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.coordinator.CoordinatorStorage;
import io.mergeq.coordinator.storage.QueueStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures three coordinators that hold a long history: reads, heap, restart, snapshot transfer, backup and restore. */
@Command(name = "cluster-history", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class HistoryBenchmark implements Callable<Integer> {
    @Mixin
    private LaunchOptions launchOptions = new LaunchOptions();

    @Option(
            names = "--history-dir",
            required = true,
            description = "Keeps the generated history for later runs. Must be on the cluster's file system.")
    private Path historyDirectory = Path.of("");

    @Option(names = "--final-changes", description = "The number of final changes.")
    private int finalCount = 10_000_000;

    @Option(names = "--requests", description = "Requests of each kind, before and again after warm-up.")
    private int requestCount = 1_000;

    private interface Step {
        void run() throws IOException;
    }

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new HistoryBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        try (BenchmarkCluster cluster = BenchmarkCluster.start(launchOptions, 0, 1)) {
            String directoryOption = "--data-dir=" + cluster.getDirectory();
            Step startNodes = () -> cluster.runCommand("cluster", "up", directoryOption);
            cluster.runCommand("cluster", "down", directoryOption);
            installHistory(cluster);
            timeStep("start, with two empty coordinators that download the snapshot", startNodes);
            HistoryReads reads = new HistoryReads(finalCount);
            for (String phase : List.of("cold", "warm")) {
                reads.measureRequests(cluster.createClients(), requestCount)
                        .forEach((name, latencies) -> System.out.printf("%s, %s: %s%n", phase, name, latencies));
            }
            for (NodeReport node : cluster.listNodes()) {
                ProcessHandle process =
                        ProcessHandle.of(Objects.requireNonNull(node.pid())).orElseThrow();
                printLiveHeap(node.name(), process);
                process.destroyForcibly();
                timeStep("kill " + node.name() + " until it is ready", startNodes);
            }
            String backupFile = cluster.getDirectory().resolve("backup.zip").toString();
            timeStep(
                    "backup",
                    () -> cluster.runCommand(
                            "backup",
                            backupFile,
                            "--config=" + cluster.getDirectory().resolve("client.yaml")));
            cluster.runCommand("cluster", "down", directoryOption);
            timeStep("restore", () -> cluster.runCommand("restore", backupFile, directoryOption));
        }
        return 0;
    }

    private void installHistory(BenchmarkCluster cluster) throws IOException {
        Path snapshotDirectory = historyDirectory.resolve("snapshot-" + finalCount);
        try (QueueStore store = QueueStore.openOnDisk(historyDirectory.resolve("store"))) {
            if (Files.notExists(snapshotDirectory)) {
                timeStep("generate the history", () -> new HistoryGenerator().fillStore(store, finalCount));
                store.prepareSnapshot().writeTo(snapshotDirectory);
            }
            timeStep("load the snapshot into a store", () -> store.loadSnapshot(snapshotDirectory));
            List<CoordinatorConfig> coordinators = cluster.listNodes().stream()
                    .map(node -> CoordinatorConfig.load(
                            cluster.getDirectory().resolve(node.name()).resolve("coordinator.yaml")))
                    .toList();
            for (CoordinatorConfig coordinator : coordinators) {
                CoordinatorStorage.archiveStorage(coordinator, ".empty");
            }
            timeStep(
                    "save a first snapshot, with every checksum",
                    () -> CoordinatorStorage.createStorage(coordinators.get(0), store));
        }
    }

    /** The class histogram follows a full collection, and ends with the total bytes. */
    static void printLiveHeap(String name, ProcessHandle process) throws IOException {
        Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
        Process histogram =
                new ProcessBuilder(jcmd.toString(), Long.toString(process.pid()), "GC.class_histogram").start();
        String output = new String(histogram.getInputStream().readAllBytes(), UTF_8).strip();
        System.out.printf(
                "live heap of %s: %d MiB%n", name, Long.parseLong(output.substring(output.lastIndexOf(' ') + 1)) >> 20);
    }

    private static void timeStep(String name, Step step) throws IOException {
        long startNs = System.nanoTime();
        step.run();
        System.out.printf("%s: %.1f s%n", name, (System.nanoTime() - startNs) / 1e9);
    }
}
