package io.mergeq.cli.cluster;

import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.HostPort;
import io.mergeq.config.LoopbackPorts;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.Collections;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code mergeq cluster up}. */
@Command(name = "up", description = "Start a local cluster, or restart its nodes that are down.")
final class ClusterUpCommand implements Callable<Integer> {
    private static final int DEFAULT_COORDINATOR_COUNT = 3;
    private static final int DEFAULT_WORKER_COUNT = 4;
    private static final int DEFAULT_REPOSITORY_WORKER_COUNT = 2;
    private static final int MAX_WORKER_COUNT = 1_000;

    @Mixin
    private ClusterDirectoryOption directoryOption = new ClusterDirectoryOption();

    @Mixin
    private ClusterOptions options = new ClusterOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Option(
            names = "--coordinators",
            paramLabel = "N",
            description = "1, 3 or 5. Default: " + DEFAULT_COORDINATOR_COUNT + ".")
    private Optional<Integer> coordinatorCount = Optional.empty();

    @Option(
            names = "--workers",
            paramLabel = "N",
            description = "Worker processes; their slots cover the budget. Default: " + DEFAULT_WORKER_COUNT + ", but "
                    + DEFAULT_REPOSITORY_WORKER_COUNT + " with --repository and 0 with --launcher.")
    private Optional<Integer> workerCount = Optional.empty();

    @Override
    public Integer call() throws IOException {
        validateCounts();
        ClusterDirectory directory = directoryOption.getDirectory();
        boolean isNew;
        try (FileChannel unused = directory.acquireLock()) {
            isNew = !directory.containsCluster();
            if (isNew) {
                createCluster(directory);
            }
            LocalCluster cluster = LocalCluster.load(directoryOption.requireCluster());
            new StoredSettingsCheck(cluster, directory.root())
                    .rejectContradictingFlags(options, coordinatorCount, workerCount);
            cluster.startNodes(NodeLifetime.DETACHED).printReport(output);
        }
        if (!output.isJson() && !directoryOption.isDefault()) {
            output.getWriter()
                    .printf(
                            "%nFor client commands, set --config or MERGEQ_CONFIG to %s%n",
                            directory.getClientConfigFile());
        }
        if (!output.isJson()
                && isNew
                && options.repository.url.isPresent()
                && options.repository.buildCommand.isEmpty()) {
            output.getWriter().printf("%nTo build on the team's CI, run 'mergeq connect' with --ci-check.%n");
        }
        if (!output.isJson()) {
            output.getWriter().printf("%nFor the web page, open the URL that 'mergeq web' prints.%n");
        }
        return ExitStatus.SUCCESS;
    }

    private void validateCounts() {
        coordinatorCount.ifPresent(count -> ClusterOptions.requireClusterSize("--coordinators", count));
        if (workerCount.isPresent() && (workerCount.get() < 0 || workerCount.get() > MAX_WORKER_COUNT)) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR,
                    "--workers must be from 0 to " + MAX_WORKER_COUNT + ", but was " + workerCount.get());
        }
    }

    private void createCluster(ClusterDirectory directory) throws IOException {
        int count = coordinatorCount.orElse(DEFAULT_COORDINATOR_COUNT);
        int portCount = count * ClusterDefinition.PORTS_PER_COORDINATOR;
        int basePort = options.basePort.orElseGet(() -> directoryOption.isDefault()
                ? ClusterOptions.DEFAULT_BASE_PORT
                : LoopbackPorts.findFreeRange(portCount));
        boolean hasRepository = options.repository.url.isPresent();
        boolean hasBuildCommand = options.repository.buildCommand.isPresent();
        if (hasRepository && !hasBuildCommand && !workerCount.equals(Optional.of(0))) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR,
                    "--repository requires --build-command, or --workers 0 if the team's CI runs the builds");
        }
        if (hasRepository && (hasBuildCommand || options.repository.targetCommand.isPresent())) {
            options.repository.sandbox.requireAvailableSandbox();
        }
        ClusterDefinition definition = options.createDefinition(
                Collections.nCopies(count, HostPort.LOOPBACK_HOST),
                basePort,
                hasRepository ? ClusterOptions.DEFAULT_LOCAL_REPOSITORY_BUDGET : CoordinatorConfig.DEFAULT_BUDGET);
        for (int port = basePort; port < basePort + portCount; port++) {
            ClusterStarter.requireFreePort(port, "choose another --base-port");
        }
        int defaultWorkerCount = hasRepository ? DEFAULT_REPOSITORY_WORKER_COUNT : DEFAULT_WORKER_COUNT;
        directory.beginCreation();
        directory.writeLocalCluster(
                definition, workerCount.orElse(options.launcherFile.isPresent() ? 0 : defaultWorkerCount));
        options.copyLauncherFile(directory);
        directory.finishCreation();
    }
}
