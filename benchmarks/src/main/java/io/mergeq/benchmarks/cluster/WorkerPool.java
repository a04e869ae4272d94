package io.mergeq.benchmarks.cluster;

import io.mergeq.cli.ExitStatus;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.Token;
import io.mergeq.config.WorkerConfig;
import io.mergeq.config.WorkerCredential;
import io.mergeq.worker.WorkerNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code benchmarks/run worker-pool}. Each worker has its own thread, connection, session and activity log. */
@Command(name = "worker-pool", mixinStandardHelpOptions = true, description = "Run many workers in one process.")
public final class WorkerPool implements Callable<Integer> {
    @Option(names = "--cluster", paramLabel = "DIR", required = true, description = "The cluster's directory.")
    private Path clusterDirectory = Path.of("");

    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            required = true,
            description = "Holds each worker's data directory. Its name prefixes theirs.")
    private Path dataDirectory = Path.of("");

    @Option(names = "--count", paramLabel = "N", required = true, description = "The number of workers.")
    private int workerCount;

    @Option(names = "--slots", paramLabel = "N", required = true, description = "The slots of each worker.")
    private int slotCount;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new WorkerPool()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        Token peerToken = CoordinatorConfig.load(clusterDirectory.resolve("coordinator-1/coordinator.yaml"))
                .credentials()
                .peerToken();
        CompletableFuture<?>[] terminations = new CompletableFuture<?>[workerCount];
        for (int index = 0; index < workerCount; index++) {
            String name = dataDirectory.getFileName() + "-" + index;
            WorkerConfig config = WorkerConfig.load(clusterDirectory.resolve("worker/worker.yaml"))
                    .withIdentity(
                            name, new WorkerCredential(WorkerCredential.Kind.WORKER, name, 0).createToken(peerToken))
                    .withSlots(slotCount)
                    .withDataDirectory(dataDirectory.resolve(name));
            terminations[index] = WorkerNode.start(config).getTermination();
        }
        CompletableFuture.anyOf(terminations).join();
        return ExitStatus.SUCCESS;
    }
}
