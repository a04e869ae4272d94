package io.mergeq.coordinator.queues;

import io.mergeq.codehost.CodeHosts;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.health.ClusterHealth;
import io.mergeq.coordinator.landing.ReplacementCheck;
import io.mergeq.coordinator.landing.StaleStateCheck;
import io.mergeq.coordinator.lease.RunInputs;
import io.mergeq.coordinator.logs.BuildLogReader;
import io.mergeq.coordinator.tasks.SharedThreads;
import io.mergeq.git.targets.CommandScheduler;

/**
 * What the services of all queues of one coordinator share.
 *
 * @param cluster the service that addresses no queue
 * @param defaultStateCheck that of the default queue. It applies to all queues, so it outlasts that queue's services
 */
public record NodeContext(
        CoordinatorConfig config,
        boolean hasLauncher,
        QueueService cluster,
        RunInputs runInputs,
        BuildLogReader logs,
        ClusterHealth health,
        SharedThreads threads,
        CommandScheduler targetCommands,
        NodeDirectories directories,
        CodeHosts codeHosts,
        StaleStateCheck defaultStateCheck,
        ReplacementCheck replacements) {
    String getClusterLineage() {
        return CoordinatorConfig.getLineage(config.clusterId());
    }
}
