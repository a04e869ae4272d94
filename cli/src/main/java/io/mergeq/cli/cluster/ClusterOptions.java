package io.mergeq.cli.cluster;

import io.mergeq.cli.CommandException;
import io.mergeq.cli.Converters;
import io.mergeq.cli.ExitStatus;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.LauncherConfig;
import io.mergeq.config.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that define a new cluster, local or not. */
final class ClusterOptions {
    static final int DEFAULT_BASE_PORT = 7400;

    /** The default budget of a local cluster with a repository, whose builds share one machine. */
    static final int DEFAULT_LOCAL_REPOSITORY_BUDGET = 4;

    @Mixin
    RepositoryOptions repository = new RepositoryOptions();

    @Option(
            names = "--budget",
            paramLabel = "N",
            converter = Converters.PositiveInt.class,
            description = "Maximum builds at once. Default: " + CoordinatorConfig.DEFAULT_BUDGET + ", but "
                    + DEFAULT_LOCAL_REPOSITORY_BUDGET + " for 'up --repository'.")
    Optional<Integer> budget = Optional.empty();

    @Option(
            names = "--max-group-size",
            paramLabel = "N",
            converter = Converters.PositiveInt.class,
            description = "The most changes that one build may land; 1 turns groups off. Default: "
                    + ClusterDefinition.DEFAULT_MAX_GROUP_SIZE + ".")
    Optional<Integer> maxGroupSize = Optional.empty();

    @Option(
            names = "--policy",
            paramLabel = "NAME",
            converter = Converters.PolicyName.class,
            description = "A planning policy other than the default.")
    Optional<String> policy = Optional.empty();

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            converter = Converters.PositiveInt.class,
            description = "The first port; each coordinator uses two. Default: " + DEFAULT_BASE_PORT
                    + ", but free ports for 'up --data-dir'.")
    Optional<Integer> basePort = Optional.empty();

    @Option(
            names = "--launcher",
            paramLabel = "FILE",
            description = "A launcher's settings, to run builds in the jobs of a CI system.")
    Optional<Path> launcherFile = Optional.empty();

    ClusterDefinition createDefinition(List<String> hosts, int firstPort, int defaultBudget) throws IOException {
        launcherFile.ifPresent(LauncherConfig::load);
        try {
            return repository.addRepository(
                    ClusterDefinition.create(hosts, firstPort, budget.orElse(defaultBudget), policy)
                            .withMaxGroupSize(maxGroupSize.orElse(ClusterDefinition.DEFAULT_MAX_GROUP_SIZE)));
        } catch (IllegalArgumentException e) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR, "--base-port " + firstPort + " is too high: " + e.getMessage(), e);
        }
    }

    /** Gives each coordinator in {@code directory} a copy of the launcher's settings, if there are any. */
    void copyLauncherFile(ClusterDirectory directory) throws IOException {
        if (launcherFile.isPresent()) {
            for (Path nodeDirectory : directory.listNodeDirectories(NodeRole.COORDINATOR)) {
                PrivateFiles.replaceFile(
                        nodeDirectory.resolve(LauncherConfig.FILE_NAME), Files.readString(launcherFile.get()));
            }
        }
    }

    static void requireClusterSize(String subject, int coordinatorCount) {
        if (!CoordinatorConfig.CLUSTER_SIZES.contains(coordinatorCount)) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR,
                    subject + " must be one of " + CoordinatorConfig.CLUSTER_SIZES + ", but was " + coordinatorCount);
        }
    }
}
