package io.mergeq.cli.cluster;

import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.config.BuildConfig;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.LauncherConfig;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.config.WorkerConfig;
import io.mergeq.planner.Policy;
import java.nio.file.Path;
import java.util.Optional;

/** Compares the flags of {@code mergeq cluster up} with the configuration of the existing cluster in {@code root}. */
record StoredSettingsCheck(LocalCluster cluster, Path root) {
    void rejectContradictingFlags(
            ClusterOptions options, Optional<Integer> coordinatorCount, Optional<Integer> workerCount) {
        CoordinatorConfig stored =
                cluster.listNodes(NodeRole.COORDINATOR).get(0).coordinator().orElseThrow();
        requireStoredValue("--coordinators", coordinatorCount, stored.peers().size());
        requireStoredValue(
                "--workers", workerCount, cluster.listNodes(NodeRole.WORKER).size());
        requireStoredValue("--budget", options.budget, stored.budget());
        requireStoredValue(
                "--max-group-size", options.maxGroupSize, stored.maxGroupSize().orElse(1));
        requireStoredValue("--policy", options.policy, stored.policy().orElse(Policy.DEFAULT.toString()));
        requireStoredValue(
                "--base-port",
                options.basePort,
                stored.peers().get(0).httpAddress().port());
        Path coordinatorFile = NodeRole.COORDINATOR.getConfigFile(
                cluster.listNodes(NodeRole.COORDINATOR).get(0).directory());
        requireStoredSetting(
                "--launcher",
                options.launcherFile.map(LauncherConfig::load),
                LauncherConfig.findForCoordinator(coordinatorFile));
        RepositoryOptions flags = options.repository;
        Optional<RepositoryConfig> repository = stored.repository();
        requireStoredSetting("--repository", flags.url, repository.map(RepositoryConfig::url));
        requireStoredSetting(
                "--target-command", flags.targetCommand, repository.flatMap(RepositoryConfig::targetCommand));
        requireStoredSetting("--target-timeout", flags.targetTimeout, repository.map(RepositoryConfig::targetTimeout));
        for (LocalNode worker : cluster.listNodes(NodeRole.WORKER)) {
            Optional<BuildConfig> build = WorkerConfig.load(NodeRole.WORKER.getConfigFile(worker.directory()))
                    .build();
            if (build.isPresent() && !flags.sandbox.isSatisfiedBy(build.get().sandbox())) {
                throw createDifferenceError("a --sandbox option");
            }
            requireStoredSetting("--worker-repository", flags.workerUrl, build.map(BuildConfig::repositoryUrl));
            requireStoredSetting("--build-command", flags.buildCommand, build.flatMap(BuildConfig::command));
            requireStoredSetting("--build-timeout", flags.buildTimeout, build.map(BuildConfig::timeout));
        }
    }

    /** Like {@link #requireStoredValue}, for a value that may be absent or hold credentials. */
    private <T> void requireStoredSetting(String flag, Optional<T> requested, Optional<T> stored) {
        if (requested.isPresent() && !requested.equals(stored)) {
            throw createDifferenceError(flag);
        }
    }

    private CommandException createDifferenceError(String flag) {
        return new CommandException(
                ExitStatus.USAGE_ERROR,
                flag + " differs from the configuration of the cluster in " + root
                        + "; edit the files of its nodes, or use another --data-dir");
    }

    private <T> void requireStoredValue(String flag, Optional<T> requested, T stored) {
        if (requested.isPresent() && !requested.get().equals(stored)) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR,
                    "%s is %s, but the cluster in %s has %s; omit the flag, or use another --data-dir"
                            .formatted(flag, requested.get(), root, stored));
        }
    }
}
