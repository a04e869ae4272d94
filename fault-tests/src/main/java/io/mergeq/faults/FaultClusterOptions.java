package io.mergeq.faults;

import io.mergeq.cli.Converters;
import io.mergeq.cli.OptionChecks;
import io.mergeq.cli.cluster.ClusterDirectory;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.HostPort;
import io.mergeq.config.LoopbackPorts;
import io.mergeq.config.Timings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that locate the cluster of a fault test. */
final class FaultClusterOptions {
    private static final int WORKER_COUNT = 4;

    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            description =
                    "A new directory that keeps the cluster's files and the records. Default: a temporary one, which is kept only after a failure.")
    private @Nullable Path dataDirectory;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            converter = Converters.PositiveInt.class,
            description =
                    "The first of 24 consecutive loopback ports, or 50 with five coordinators. Default: free ports.")
    private Optional<Integer> basePort = Optional.empty();

    @Option(names = "--coordinators", paramLabel = "N", description = "From 3 to 5. Default: ${DEFAULT-VALUE}.")
    private int coordinatorCount = 3;

    Path createDirectory() throws IOException {
        return dataDirectory == null
                ? Files.createTempDirectory("mergeq-faults-")
                : RecordDirectory.createEmptyDirectory(dataDirectory);
    }

    void deleteIfTemporary(Path root) throws IOException {
        if (dataDirectory == null) {
            Directories.deleteDirectory(root);
        }
    }

    FaultCluster startCluster(Path root, int budget, Timings timings, UnaryOperator<ClusterDefinition> customizer)
            throws IOException {
        OptionChecks.checkRange("--coordinators", coordinatorCount, 3, 5);
        ClusterDirectory directory = new ClusterDirectory(root);
        int nodePortCount = coordinatorCount * ClusterDefinition.PORTS_PER_COORDINATOR;
        int portCount = nodePortCount + FaultCluster.countProxyPorts(coordinatorCount, WORKER_COUNT);
        int firstPort = basePort.orElseGet(() -> LoopbackPorts.findFreeRange(portCount));
        OptionChecks.checkRange("--base-port", firstPort, 1, HostPort.MAX_PORT + 1 - portCount);
        directory.writeLocalCluster(
                customizer.apply(ClusterDefinition.create(
                        Collections.nCopies(coordinatorCount, HostPort.LOOPBACK_HOST),
                        firstPort,
                        budget,
                        Optional.empty())),
                WORKER_COUNT);
        directory.writeTimings(timings);
        return FaultCluster.start(directory, firstPort + nodePortCount);
    }
}
